package show

import (
	"slices"
	"strings"
)

// Nearest returns the few names that typed is most likely a typo for. It
// returns none if typed is among them, or nothing is close.
func Nearest(typed string, names []string) []string {
	if slices.Contains(names, typed) {
		return nil
	}
	var nearest []string
	least := min(1+len(typed)/4, len(typed)-1) // more edits than this make another word
	for _, name := range names {
		if d := editDistance(strings.ToLower(typed), strings.ToLower(name)); d < least {
			least, nearest = d, []string{name}
		} else if d == least && len(nearest) < suggestionsShown && !slices.Contains(nearest, name) {
			nearest = append(nearest, name)
		}
	}
	return nearest
}

// editDistance counts the letters that must be added, dropped, changed or swapped with
// a neighbour to turn a into b.
func editDistance(a, b string) int {
	older, old, row := make([]int, len(b)+1), make([]int, len(b)+1), make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		older, old, row = old, row, older
		row[0] = i + 1
		for j := range len(b) {
			row[j+1] = 1 + min(row[j], old[j], old[j+1])
			if a[i] == b[j] {
				row[j+1] = old[j]
			} else if i > 0 && j > 0 && a[i] == b[j-1] && a[i-1] == b[j] {
				row[j+1] = min(row[j+1], older[j-1]+1)
			}
		}
	}
	return row[len(b)]
}
