// Package strict reads what people type: YAML files of every kind, and flags.
//
// Each part of the input either takes effect as its writer meant, or causes an error that names its
// line or its flag. What the values mean is left to the caller.
package strict

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// ErrorAt reports a mistake on one line of a file.
func ErrorAt(line int, format string, args ...any) error {
	return fmt.Errorf("line %d: %s", line, fmt.Sprintf(format, args...))
}

// Read parses a YAML file, and passes its top-level value to read. Errors refer to the whole file
// as what.
func Read(file []byte, what string, read Reader) error {
	document, err := Parse(file)
	if err != nil {
		return err
	}
	return explainSpaces(file, read(what, document.Content[0]))
}

// Parse returns the only document of a file, with its comments. A file without any content
// holds an empty mapping.
func Parse(file []byte) (*yaml.Node, error) {
	var only *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(file)); ; {
		next := new(yaml.Node)
		switch err := decoder.Decode(next); {
		case errors.Is(err, io.EOF) && only == nil:
			return &yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{{Kind: yaml.MappingNode, Line: 1}}}, nil
		case errors.Is(err, io.EOF):
			return only, nil
		case err != nil:
			return nil, explainSpaces(file, syntaxError(file, err))
		case isNull(next.Content[0]):
		case only != nil:
			return nil, ErrorAt(next.Line, "--- begins a second YAML document, and the file may hold only one; remove the three dashes")
		default:
			only = next
		}
	}
}

var unknownAnchor = regexp.MustCompile(`unknown anchor '(.*)' referenced`)

// syntaxError rewords the library's only error that quotes the file, since the text may be a password.
func syntaxError(file []byte, err error) error {
	if anchor := unknownAnchor.FindStringSubmatch(err.Error()); anchor != nil {
		before, _, _ := bytes.Cut(file, []byte("*"+anchor[1]))
		return ErrorAt(1+bytes.Count(before, []byte("\n")), "a value begins with *, and names no anchor; put quotes around it")
	}
	return errors.New(strings.TrimPrefix(err.Error(), "yaml: "))
}

// ReadSecrets is Read for a file with passwords. Errors name keys, and YAML takes the rest of a password
// for a key if that follows a comma between braces. So such a key is refused first, by its line alone.
func ReadSecrets(file []byte, what string, read Reader) error {
	return Read(file, what, func(what string, n *yaml.Node) error {
		if err := checkKeysHaveValues(n); err != nil {
			return err
		}
		return read(what, n)
	})
}

func checkKeysHaveValues(n *yaml.Node) error {
	for i, child := range n.Content {
		if n.Kind == yaml.MappingNode && n.Style&yaml.FlowStyle != 0 && i%2 == 1 && isNull(child) && child.Value == "" {
			return ErrorAt(n.Content[i-1].Line, "a key has no value; put a space after its colon, or put quotes around a value that has a comma or begins with a brace")
		}
		if err := checkKeysHaveValues(child); err != nil {
			return err
		}
	}
	return nil
}

// explainSpaces adds to an error its likely cause, if the file has spacing that an editor does not show.
func explainSpaces(file []byte, err error) error {
	if err == nil {
		return nil
	}
	for i, line := range strings.Split(string(file), "\n") {
		line, _, _ = strings.Cut(line, "#")
		switch {
		case strings.ContainsFunc(line, func(r rune) bool { return r != ' ' && unicode.Is(unicode.Zs, r) }):
			return fmt.Errorf("%w (line %d has a no-break space or the like; replace it with an ordinary space)", err, i+1)
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t") && strings.TrimSpace(line) != "":
			return fmt.Errorf("%w (line %d is indented with a tab; YAML needs spaces)", err, i+1)
		}
	}
	return err
}
