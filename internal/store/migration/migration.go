// Package migration converts a store of format 2, which the commits cbde377, 476af7e and 1bae2d4 write,
// to the current format. No other package knows the keys and records of format 2.
//
// The conversion is a pure function of the old keys and their revisions. It preserves the revisions,
// because epochs, session versions and event IDs derive from them.
package migration

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/galewood-learning/galemeet/internal/store"
)

// step converts the keys of one subject. It must depend on nothing but source and target.
// An error stops the upgrade, so it is only for data that cannot be decoded.
type step func(source Source, target *Target) error

// Migrate converts pairs, which are all keys of a format 2 store at revision. The result is sorted by ModRevision.
func Migrate(pairs []*mvccpb.KeyValue, revision int64) (iter.Seq[*mvccpb.KeyValue], error) {
	source, err := newSource(pairs, revision)
	if err != nil {
		return nil, err
	}
	target, err := applySteps(source, steps)
	if err != nil {
		return nil, err
	}
	keys := target.listKeys("")
	order := make([]store.Entry, len(keys))
	for index, key := range keys {
		order[index] = store.Entry{Key: key, Version: target.getVersion(key)}
	}
	slices.SortFunc(order, func(left, right store.Entry) int {
		return cmp.Or(cmp.Compare(left.Version, right.Version), cmp.Compare(left.Key, right.Key))
	})
	return func(yield func(*mvccpb.KeyValue) bool) {
		for _, next := range order {
			if entry, _ := target.Get(next.Key); !yield(newPair(source, entry)) {
				return
			}
		}
	}, nil
}

func applySteps(source Source, steps []step) (*Target, error) {
	target := &Target{source: source, changes: map[string]store.Entry{}}
	for _, applyStep := range steps {
		if err := applyStep(source, target); err != nil {
			return nil, fmt.Errorf("migrate the store from format 2: %w", err)
		}
	}
	for key, entry := range target.changes {
		if !entry.IsDeleted && (entry.Version > source.version || entry.Version <= store.NewVersion(store.GetGeneration(source.version), 0)) {
			return nil, fmt.Errorf("migrated key %q has version %d, which a store at version %d cannot hold", key, entry.Version, source.version)
		}
	}
	return target, nil
}

// newPair keeps etcd's creation revision and write count of a key that source has.
func newPair(source Source, entry store.Entry) *mvccpb.KeyValue {
	revision := store.GetRevision(entry.Version)
	pair := &mvccpb.KeyValue{Key: []byte(entry.Key), Value: entry.Value, CreateRevision: revision, ModRevision: revision, Version: 1}
	if index, isFound := source.findKey(entry.Key); isFound {
		pair.CreateRevision, pair.Version = min(revision, source.pairs[index].CreateRevision), source.pairs[index].Version
	}
	return pair
}

func migrateGeneration(source Source, target *Target) error {
	entry, _ := source.Get(store.GenerationKey) // newSource has found it.
	target.Put(entry.Key, store.FormatGeneration(store.GetGeneration(entry.Version)), entry.Version)
	return nil
}
