package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An Error is a mistake on one line of a file.
type Error struct {
	Line    int
	Problem string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Problem) }

func errorAt(line int, format string, args ...any) error {
	return &Error{line, fmt.Sprintf(format, args...)}
}

// A reader takes one value of the file, and puts it where it belongs. The YAML
// library's own decoding into structs would not do: it forgets the line once a
// value is read, and cannot tell a zero from a key that was left out.
type reader func(key string, value *yaml.Node) error

// keys is what one mapping may hold.
type keys map[string]reader

// mapping reads a mapping that holds only known keys, and all the required ones.
func mapping(known keys, required ...string) reader {
	return func(what string, n *yaml.Node) error {
		if n.Kind != yaml.MappingNode {
			return errorAt(n.Line, "%s must be a mapping, like {key: value}", what)
		}
		seen := map[string]bool{}
		for pair := range slices.Chunk(n.Content, 2) {
			key, value := pair[0], resolve(pair[1])
			read, ok := known[key.Value]
			if !ok {
				return errorAt(key.Line, "unknown key %q in %s, which takes: %s",
					key.Value, what, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
			}
			if seen[key.Value] {
				return errorAt(key.Line, "%s is given twice", key.Value)
			}
			if value.Tag == "!!null" {
				continue
			}
			seen[key.Value] = true
			if err := read(key.Value, value); err != nil {
				return err
			}
		}
		for _, key := range required {
			if !seen[key] {
				return errorAt(n.Line, "%s needs the key %q", what, key)
			}
		}
		return nil
	}
}

// lookup finds a key's value ahead of reading the mapping.
func lookup(n *yaml.Node, key string) *yaml.Node {
	if n.Kind != yaml.MappingNode {
		return nil
	}
	for pair := range slices.Chunk(n.Content, 2) {
		if value := resolve(pair[1]); pair[0].Value == key && value.Tag != "!!null" {
			return value
		}
	}
	return nil
}

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// list reads a sequence. A single item needs no brackets.
func list[T any](into *[]T, item func(*T) reader) reader {
	return func(key string, n *yaml.Node) error {
		items := n.Content
		if n.Kind != yaml.SequenceNode {
			items = []*yaml.Node{n}
		}
		*into = make([]T, len(items))
		for i, n := range items {
			if err := item(&(*into)[i])(key, resolve(n)); err != nil {
				return err
			}
		}
		return nil
	}
}

// scalar reads a single value with parse.
func scalar[T any](into *T, parse func(string) (T, error)) reader {
	return func(key string, n *yaml.Node) error {
		if n.Kind != yaml.ScalarNode {
			return errorAt(n.Line, "%s takes a single value", key)
		}
		v, err := parse(n.Value)
		if err != nil {
			return errorAt(n.Line, "%s: %v", key, err)
		}
		*into = v
		return nil
	}
}

func text[T ~string](into *T) reader {
	return scalar(into, func(s string) (T, error) { return T(s), nil })
}

func oneOf[T ~string](into *T, words ...T) reader {
	return scalar(into, func(s string) (T, error) {
		if !slices.Contains(words, T(s)) {
			return "", fmt.Errorf("%q is not one of %v", s, words)
		}
		return T(s), nil
	})
}

func flag(into *bool) reader {
	return func(key string, n *yaml.Node) error {
		if n.Decode(into) != nil {
			return errorAt(n.Line, "%s must be true or false", key)
		}
		return nil
	}
}

func number[T int | uint64 | float64](into *T, least, most T) reader {
	return func(key string, n *yaml.Node) error {
		var exact float64 // the library would cut 1.5 down to a whole number
		if n.Decode(into) != nil || n.Decode(&exact) != nil || exact != float64(*into) || *into < least || *into > most {
			return errorAt(n.Line, "%s must be a number from %v to %v, not %q", key, least, most, n.Value)
		}
		return nil
	}
}

func share(into *float64) reader { return number(into, 0, 1) }

func size(into *fleet.Bytes) reader { return scalar(into, positive(fleet.ParseBytes)) }

func rate(into *fleet.Rate) reader { return scalar(into, fleet.ParseRate) }

func linkRate(into *fleet.Rate) reader { return scalar(into, positive(fleet.ParseRate)) }

func duration(into *time.Duration) reader { return scalar(into, parseDuration) }

func period(into *time.Duration) reader { return scalar(into, positive(parseDuration)) }

func seed(into *uint64) reader { return number(into, 0, math.MaxUint64) }

func parseDuration(s string) (time.Duration, error) {
	d, err := time.ParseDuration(s)
	if err != nil || d < 0 || d > fleet.Forever {
		return 0, fmt.Errorf("%q is not a time; write it like 50ms, 2s or 20m", s)
	}
	return d, nil
}

func positive[T ~int64 | ~float64](parse func(string) (T, error)) func(string) (T, error) {
	return func(s string) (T, error) {
		v, err := parse(s)
		if err == nil && v <= 0 {
			err = fmt.Errorf("%q must be more than zero", s)
		}
		return v, err
	}
}
