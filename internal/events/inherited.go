package events

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// maxRecordErasureCount keeps a record far below the store's limit for a request.
const maxRecordErasureCount = 100

// DatabaseSummary is what a new generation of the store inherits from the database, in case that fails over to a standby from before it.
type DatabaseSummary struct {
	// Watermarks is indexed by outbox ID. It includes replaced stores and dropped shards.
	Watermarks map[string]Watermark
	// Erasures has the recent ones with their original identities, so their insertion adds no second audit record.
	Erasures []StoredEvent
}

// MergeWatermarks returns storedValue, which is that of InheritedKey or empty, extended by the positions of s before generation.
// The result equals storedValue if that has them all.
func (s DatabaseSummary) MergeWatermarks(storedValue string, generation uint64) (string, error) {
	merged, err := parseWatermarks(storedValue)
	if err != nil {
		return "", err
	}
	isChanged := false
	for outboxID, watermark := range s.Watermarks {
		watermark.Position = maps.Clone(watermark.Position)
		maps.DeleteFunc(watermark.Position, func(number uint64, _ int64) bool { return number >= generation })
		if !merged[outboxID].Position.ContainsAll(watermark.Position) {
			merged[outboxID], isChanged = merged[outboxID].ComputeUnion(watermark), true
		}
	}
	if !isChanged {
		return storedValue, nil
	}
	encoded, err := json.Marshal(merged)
	return string(encoded), err
}

func parseWatermarks(value string) (watermarks map[string]Watermark, _ error) {
	err := json.Unmarshal([]byte(cmp.Or(value, "{}")), &watermarks)
	return watermarks, err
}

// EncodeErasures returns, by key, the records of s.Erasures for the global outbox in generation. They sort before the key of any commit: after a
// clock has gone back, an erasure can tell a later session from an earlier one only by its event, and not by its stored row.
func (s DatabaseSummary) EncodeErasures(generation uint64) (map[string]string, error) {
	records := map[string]string{}
	for chunk := range slices.Chunk(s.Erasures, maxRecordErasureCount) {
		record := &clusterpb.EventsRecord{}
		for index := range chunk {
			record.Events = append(record.Events, encodeChange(&chunk[index]))
		}
		value, err := store.EncodeRecord(record)
		if err != nil {
			return nil, err
		}
		records[formatKey("!erasure-"+rand.Text(), store.NewVersion(generation, 0))] = value
	}
	return records, nil
}

// ReadInherited returns the union of the DatabaseSummary.Watermarks that the group has got.
func (o *Outbox) ReadInherited(ctx context.Context) (map[string]Watermark, error) {
	value, _, err := o.readValue(ctx, InheritedKey)
	if err != nil {
		return nil, err
	}
	return parseWatermarks(value)
}

// RecordInherited stores summary, unless the group has its watermarks already. It fails with ErrRestored if generation is not the present one.
func (o *Outbox) RecordInherited(ctx context.Context, generation uint64, summary DatabaseSummary) error {
	records, err := summary.EncodeErasures(generation)
	if err != nil {
		return err
	}
	for {
		storedValue, revision, err := o.readValue(ctx, InheritedKey)
		if err != nil {
			return err
		}
		value, err := summary.MergeWatermarks(storedValue, generation)
		if err != nil || value == storedValue {
			return err
		}
		// The watermarks are written last, because they prevent a repetition.
		for key, record := range records {
			if err := o.putInGeneration(ctx, generation, key, 0, record); err != nil {
				return err
			}
		}
		if err := o.putInGeneration(ctx, generation, InheritedKey, revision, value); err != nil {
			return err
		}
	}
}

// putInGeneration writes value if key has expectedRevision, and does not report whether it had. It fails with ErrRestored if generation is not the present one.
func (o *Outbox) putInGeneration(ctx context.Context, generation uint64, key string, expectedRevision int64, value string) error {
	guards := []clientv3.Cmp{clientv3.Compare(clientv3.Value(store.GenerationKey), "=", store.FormatGeneration(generation))}
	swap := clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", expectedRevision)}, []clientv3.Op{clientv3.OpPut(key, value)}, nil)
	response, err := o.commitTransaction(ctx, guards, []clientv3.Op{swap})
	if err != nil || !response.Succeeded {
		return cmp.Or(err, ErrRestored)
	}
	return nil
}
