package strict

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A Reader decodes one value of a YAML file, and stores the result. The YAML library's own decoding
// into structs would not do: it forgets the line once a value is read, and cannot tell a zero from
// a key that was left out.
type Reader func(key string, value *yaml.Node) error

// Keys is what one mapping may hold.
type Keys map[string]Reader

// Pairs reads a mapping with any keys, none of them twice. It passes on null values too.
func Pairs(read func(key, value *yaml.Node) error) Reader {
	return func(what string, n *yaml.Node) error {
		if n.Kind != yaml.MappingNode {
			return ErrorAt(n.Line, "%s must be a mapping, like {key: value}", what)
		}
		seen := map[string]bool{}
		for pair := range slices.Chunk(n.Content, 2) {
			key := resolve(pair[0])
			if seen[key.Value] {
				return ErrorAt(key.Line, "%s is given twice", key.Value)
			}
			seen[key.Value] = true
			if err := read(key, resolve(pair[1])); err != nil {
				return err
			}
		}
		return nil
	}
}

// Mapping reads a mapping that holds only known keys, and all the required ones. A key whose value
// is null counts as left out.
func Mapping(known Keys, required ...string) Reader {
	return func(what string, n *yaml.Node) error {
		err := Pairs(func(key, value *yaml.Node) error {
			read, ok := known[key.Value]
			if !ok {
				return ErrorAt(key.Line, "unknown key %q in %s, which takes: %s",
					key.Value, what, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
			}
			if isNull(value) {
				return nil
			}
			return read(key.Value, value)
		})(what, n)
		if err != nil {
			return err
		}
		for _, key := range required {
			if Lookup(n, key) == nil {
				return ErrorAt(n.Line, "%s needs the key %q", what, key)
			}
		}
		return nil
	}
}

// Lookup finds a key's value ahead of reading the mapping. It returns nil if the key is left out.
func Lookup(n *yaml.Node, key string) *yaml.Node {
	if n.Kind != yaml.MappingNode {
		return nil
	}
	for pair := range slices.Chunk(n.Content, 2) {
		if value := resolve(pair[1]); resolve(pair[0]).Value == key && !isNull(value) {
			return value
		}
	}
	return nil
}

func isNull(n *yaml.Node) bool { return n.Tag == "!!null" }

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// List reads a sequence. A single item needs no brackets.
func List[T any](into *[]T, item func(*T) Reader) Reader {
	return func(key string, n *yaml.Node) error {
		items := n.Content
		if n.Kind != yaml.SequenceNode {
			items = []*yaml.Node{n}
		}
		*into = make([]T, len(items))
		for i, n := range items {
			if isNull(resolve(n)) {
				return ErrorAt(n.Line, "item %d of %s has no value", i+1, key)
			}
			if err := item(&(*into)[i])(key, resolve(n)); err != nil {
				return err
			}
		}
		return nil
	}
}

// Scalar reads a single value with parse.
func Scalar[T any](into *T, parse func(string) (T, error)) Reader {
	return func(key string, n *yaml.Node) error {
		if n.Kind != yaml.ScalarNode {
			return ErrorAt(n.Line, "%s takes a single value", key)
		}
		text := n.Value
		if n.Style == 0 {
			text = strings.TrimSpace(text) // YAML trims only ASCII's spaces from a value without quotes
		}
		v, err := parse(text)
		if err != nil {
			return ErrorAt(n.Line, "%s: %v", key, err)
		}
		*into = v
		return nil
	}
}

// Text reads a single value as it is written.
func Text[T ~string](into *T) Reader {
	return Scalar(into, func(s string) (T, error) { return T(s), nil })
}

// OneOf reads one of some words.
func OneOf[T ~string](into *T, words ...T) Reader {
	return Scalar(into, func(s string) (T, error) {
		if !slices.Contains(words, T(s)) {
			return "", fmt.Errorf("%q is not one of %v", s, words)
		}
		return T(s), nil
	})
}

// Bool reads true or false, yes or no, on or off, and 1 or 0.
func Bool(into *bool) Reader {
	return func(key string, n *yaml.Node) error {
		switch strings.ToLower(n.Value) {
		case "true", "yes", "on", "t", "y", "1":
			*into = true
		case "false", "no", "off", "f", "n", "0":
			*into = false
		default:
			return ErrorAt(n.Line, "%s must be true or false", key)
		}
		return nil
	}
}

// Number reads a number within bounds.
func Number[T int | uint64 | float64](into *T, least, most T) Reader {
	return func(key string, n *yaml.Node) error {
		plain := yaml.Node{Kind: yaml.ScalarNode, Value: decimal(n.Value)}
		var exact *float64 // the library would cut 1.5 down to a whole number
		if plain.Decode(into) != nil || plain.Decode(&exact) != nil || exact == nil || *exact != float64(*into) || *into < least || *into > most {
			return ErrorAt(n.Line, "%s must be a number from %v to %v, not %q", key, least, most, n.Value)
		}
		return nil
	}
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d[\d_]*)$`)

// decimal drops a whole number's leading zeros, which both YAML and pflag take to mean octal.
func decimal(number string) string { return leadingZeros.ReplaceAllString(number, "$1$2") }
