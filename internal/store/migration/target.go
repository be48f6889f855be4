package migration

import (
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
)

// Target is the migrated store. It starts with the content of its Source.
type Target struct {
	source Source
	// changes override source.
	changes map[string]store.Entry
}

// Get returns the entry of key, and whether it exists.
func (t *Target) Get(key string) (store.Entry, bool) {
	if entry, isChanged := t.changes[key]; isChanged {
		return entry, !entry.IsDeleted
	}
	return t.source.Get(key)
}

// List returns the entries whose keys start with prefix, sorted by key. It omits keys that are added during
// the iteration. Each call reads the names of all changed keys, so a loop over meetings should use Source.List.
func (t *Target) List(prefix string) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		for _, key := range t.listKeys(prefix) {
			if entry, isFound := t.Get(key); isFound && !yield(entry) {
				return
			}
		}
	}
}

// Put adds or rewrites key, as if the transaction of version had written it. version must not exceed Source.GetVersion.
func (t *Target) Put(key, value string, version uint64) {
	t.changes[key] = store.Entry{Key: key, Value: []byte(value), Version: version}
}

// PutRecord is Put with the encoding of message.
func (t *Target) PutRecord(key string, message proto.Message, version uint64) error {
	value, err := store.EncodeRecord(message)
	if err == nil {
		t.Put(key, value, version)
	}
	return err
}

// Delete removes key if it exists.
func (t *Target) Delete(key string) { t.changes[key] = store.Entry{Key: key, IsDeleted: true} }

// DeletePrefix removes all keys that start with prefix.
func (t *Target) DeletePrefix(prefix string) {
	for _, key := range t.listKeys(prefix) {
		t.Delete(key)
	}
}

func (t *Target) listKeys(prefix string) (keys []string) {
	for _, pair := range t.source.selectPairs(prefix) {
		if _, isChanged := t.changes[string(pair.Key)]; !isChanged {
			keys = append(keys, string(pair.Key))
		}
	}
	for key, entry := range t.changes {
		if !entry.IsDeleted && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// getVersion returns the version of the existing key without converting its value.
func (t *Target) getVersion(key string) uint64 {
	if entry, isChanged := t.changes[key]; isChanged {
		return entry.Version
	}
	index, _ := t.source.findKey(key)
	return store.NewVersion(store.GetGeneration(t.source.version), t.source.pairs[index].ModRevision)
}
