// Package ordered iterates over maps in the order of their keys, so that equal inputs have equal effects.
package ordered

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// Entries is SortEntries in ascending order.
func Entries[K cmp.Ordered, V any](source map[K]V) iter.Seq2[K, V] {
	return SortEntries(source, cmp.Compare[K])
}

// SortEntries yields the entries of source in the order of compare. The loop's body may change
// source: a deleted entry is skipped, and an added one is not visited.
func SortEntries[K comparable, V any](source map[K]V, compare func(a, b K) int) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		keys := slices.AppendSeq(make([]K, 0, len(source)), maps.Keys(source))
		slices.SortFunc(keys, compare)
		for _, key := range keys {
			if value, isPresent := source[key]; isPresent && !yield(key, value) {
				return
			}
		}
	}
}
