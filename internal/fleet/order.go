package fleet

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// InOrder ranges over a map by rising key, so that a decision does not depend on
// chance. As in a plain range, an entry that is deleted meanwhile is left out.
func InOrder[K cmp.Ordered, V any](m map[K]V) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if value, present := m[key]; present && !yield(key, value) {
				return
			}
		}
	}
}
