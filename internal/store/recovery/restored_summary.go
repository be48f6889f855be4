package recovery

import (
	"context"
	"errors"

	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// writeSummary is events.Outbox.RecordInherited for the keys of a backup, which already have generation.
func writeSummary(ctx context.Context, keys mvcc.KV, shardNumber int, generation uint64, summary events.DatabaseSummary) error {
	stored, err := keys.Range(ctx, []byte(events.InheritedKey), nil, mvcc.RangeOptions{})
	if err != nil || len(summary.Watermarks) == 0 {
		return err
	}
	var storedValue string
	for _, pair := range stored.KVs {
		storedValue = string(pair.Value)
	}
	if shardNumber != sharding.GlobalGroup {
		summary.Erasures = nil
	}
	value, mergeErr := summary.MergeWatermarks(storedValue, generation)
	records, err := summary.EncodeErasures(generation)
	if err = errors.Join(mergeErr, err); err != nil {
		return err
	}
	records[events.InheritedKey] = value
	for key, record := range records {
		keys.Put([]byte(key), []byte(record), etcdlease.NoLease)
	}
	keys.Commit()
	return nil
}
