package migration

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/galewood-learning/galemeet/internal/store"
)

// Source is an immutable store of format 2. It returns records in the envelope that store.DecodeRecord reads.
type Source struct {
	// pairs are sorted by key. Their values are converted on demand, because they can exceed the memory.
	pairs   []*mvccpb.KeyValue
	version uint64
}

func newSource(pairs []*mvccpb.KeyValue, revision int64) (Source, error) {
	source := Source{pairs: slices.Clone(pairs)}
	slices.SortFunc(source.pairs, func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Key, right.Key) })
	index, isFound := source.findKey(store.GenerationKey)
	if !isFound {
		return Source{}, fmt.Errorf("key %q is absent", store.GenerationKey)
	}
	generation, err := strconv.ParseUint(string(source.pairs[index].Value), 10, 64)
	if err != nil {
		return Source{}, fmt.Errorf("key %q: %w", store.GenerationKey, err)
	}
	source.version = store.NewVersion(generation, revision)
	for _, pair := range pairs {
		if err := VerifyValue(pair.Value); err != nil {
			return Source{}, fmt.Errorf("key %q: %w", pair.Key, err)
		}
	}
	return source, nil
}

// GetVersion returns the version of the store's last write.
func (s Source) GetVersion() uint64 { return s.version }

// Get returns the entry of key, and whether it exists.
func (s Source) Get(key string) (store.Entry, bool) {
	index, isFound := s.findKey(key)
	if !isFound {
		return store.Entry{}, false
	}
	return s.newEntry(s.pairs[index]), true
}

// List returns the entries whose keys start with prefix, sorted by key.
func (s Source) List(prefix string) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		for _, pair := range s.selectPairs(prefix) {
			if !yield(s.newEntry(pair)) {
				return
			}
		}
	}
}

func (s Source) findKey(key string) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.pairs, []byte(key), func(pair *mvccpb.KeyValue, key []byte) int { return bytes.Compare(pair.Key, key) })
}

func (s Source) selectPairs(prefix string) []*mvccpb.KeyValue {
	startIndex, _ := s.findKey(prefix)
	endIndex := startIndex
	for endIndex < len(s.pairs) && bytes.HasPrefix(s.pairs[endIndex].Key, []byte(prefix)) {
		endIndex++
	}
	return s.pairs[startIndex:endIndex]
}

func (s Source) newEntry(pair *mvccpb.KeyValue) store.Entry {
	value, _ := convertValue(pair.Value) // newSource has verified it.
	return store.Entry{Key: string(pair.Key), Value: value, Version: store.NewVersion(store.GetGeneration(s.version), pair.ModRevision)}
}
