package fleet

import (
	"fmt"
	"maps"
	"regexp"
	"strings"
)

// Labels are comma-separated KEY=VALUE pairs, sorted by key. Unlike a map, Labels can be compared
// with ==.
type Labels string

// MaxLabelBytes bounds the labels of one host, and those that one VM requires.
const MaxLabelBytes = 512

var labelWord = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._/+-]{0,62}$`)

// ParseLabelChanges parses a comma-separated list of KEY=VALUE pairs, and adds them to changes, for
// Labels.With.
func ParseLabelChanges(changes map[string]string, list string) error {
	for pair := range strings.SplitSeq(list, ",") {
		key, value, isPair := strings.Cut(strings.TrimSpace(pair), "=")
		if !isPair {
			return fmt.Errorf("%q is not a label; write KEY=VALUE, or KEY= to remove one", pair)
		}
		if earlier, twice := changes[key]; twice && earlier != value {
			return fmt.Errorf("the label %s takes one value, and was given both %q and %q", key, earlier, value)
		}
		changes[key] = value
	}
	_, err := Labels("").With(changes)
	return err
}

// With returns the labels with some keys changed. An empty value removes its key.
func (l Labels) With(changes map[string]string) (Labels, error) {
	if len(changes) == 0 {
		return l, nil
	}
	all := map[string]string{}
	maps.Copy(all, l.Map())
	maps.Copy(all, changes)
	var pairs []string
	for key, value := range InOrder(all) {
		if !labelWord.MatchString(key) || value != "" && !labelWord.MatchString(value) {
			return l, fmt.Errorf("%q is not a valid label; its key and its value each have up to 63 letters, digits and any of ._/+-, and begin with a letter or digit", key+"="+value)
		} else if value != "" {
			pairs = append(pairs, key+"="+value)
		}
	}
	next := strings.Join(pairs, ",")
	if len(next) > MaxLabelBytes {
		return l, fmt.Errorf("the labels would take %d bytes, and the limit is %d; remove some with KEY=", len(next), MaxLabelBytes)
	}
	return Labels(next), nil
}

// Map returns the labels by key, or nil if there are none.
func (l Labels) Map() map[string]string {
	if l == "" {
		return nil
	}
	all := map[string]string{}
	for pair := range strings.SplitSeq(string(l), ",") {
		key, value, _ := strings.Cut(pair, "=")
		all[key] = value
	}
	return all
}

// Lacks returns the first of the required labels that l does not have, as KEY=VALUE, or "".
func (l Labels) Lacks(required Labels) string {
	if required == "" {
		return ""
	}
next:
	for wanted := range strings.SplitSeq(string(required), ",") {
		for pair := range strings.SplitSeq(string(l), ",") {
			if pair == wanted {
				continue next
			}
		}
		return wanted
	}
	return ""
}

// Has reports whether l has all of the required labels.
func (l Labels) Has(required Labels) bool { return required == "" || l.Lacks(required) == "" }
