package events

import (
	"context"
	"encoding/json"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

// ReadLost returns the Watermark of the deleted and the discarded records if inserted lacks any of them, and otherwise an empty one.
func (o *Outbox) ReadLost(ctx context.Context, inserted Position) (lost Watermark, _ error) {
	for _, key := range []string{deletedKey, discardedKey} {
		absent, _, err := o.readWatermark(ctx, key)
		if err != nil {
			return Watermark{}, err
		}
		if !inserted.ContainsAll(absent.Position) {
			lost = lost.ComputeUnion(absent)
		}
	}
	return lost, nil
}

// RecordDiscarded stores for ReadLost which records of inserted a restore has discarded, so that only the database has them.
// generation is the present one, and the call fails with ErrRestored if that has changed.
func (o *Outbox) RecordDiscarded(ctx context.Context, generation uint64, inserted Watermark) error {
	discarded, err := o.findDiscarded(ctx, generation, inserted.Position)
	if err != nil {
		return err
	}
	for {
		stored, revision, err := o.readWatermark(ctx, discardedKey)
		if err != nil || stored.Position.ContainsAll(discarded) {
			return err
		}
		value, err := json.Marshal(Watermark{stored.Position.ComputeUnion(discarded), inserted.UnixMs})
		if err != nil {
			return err
		}
		if err := o.putInGeneration(ctx, generation, discardedKey, revision, string(value)); err != nil {
			return err
		}
	}
}

// findDiscarded returns inserted for those generations before generation in which it exceeds every present and deleted record.
func (o *Outbox) findDiscarded(ctx context.Context, generation uint64, inserted Position) (Position, error) {
	deleted, err := o.ReadDeleted(ctx)
	discarded := maps.Clone(inserted)
	maps.DeleteFunc(discarded, func(number uint64, revision int64) bool {
		return number >= generation || revision <= deleted.Position[number]
	})
	for lastKey := ""; err == nil && len(discarded) > 0; {
		var records []Record
		if records, err = o.ReadPage(ctx, lastKey, clientv3.WithKeysOnly()); len(records) == 0 {
			break
		}
		for _, record := range records {
			if number := store.GetGeneration(record.Version); store.GetRevision(record.Version) >= discarded[number] {
				delete(discarded, number)
			}
			lastKey = record.Key
		}
	}
	return discarded, err
}
