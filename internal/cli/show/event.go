package show

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Event is one line of `ferry events`.
func Event(e *ferryv1.Event) string {
	words := []string{
		e.Time.AsTime().Local().Format("2006-01-02 15:04:05 MST"),
		fmt.Sprintf("%-8s", quoteIfNeeded(e.Author)),
		fmt.Sprintf("%-18s", e.Kind),
	}
	for _, subject := range e.Subjects {
		words = append(words, quoteIfNeeded(subject))
	}
	if e.Outcome != "" {
		words = append(words, "["+e.Outcome+"]")
	}
	for _, key := range slices.Sorted(maps.Keys(e.Details)) {
		words = append(words, key+"="+quoteIfNeeded(e.Details[key]))
	}
	if e.Reason != "" {
		words = append(words, strconv.Quote(e.Reason))
	}
	return strings.Join(words, " ")
}

// quoteIfNeeded keeps a text from passing for several words, or for another line.
func quoteIfNeeded(text string) string {
	if text == "" || strings.ContainsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
