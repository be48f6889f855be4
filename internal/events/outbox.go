package events

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// outboxPrefix is followed by a roster key, or a name that no meeting can have, and a version.
	outboxPrefix = "h/"
	barrierName  = "~barrier"

	statePrefix = "history/"
	// outboxIDKey holds a random ID. Revisions are comparable only within one outbox.
	outboxIDKey = statePrefix + "outbox-id"
	// DatabaseIDKey holds the ID of the one database that takes the records.
	DatabaseIDKey = statePrefix + "database-id"
	// movedKey exists once PostgreSQL has had the ID of DatabaseIDKey, which an import leaves in the embedded database and its copies too.
	movedKey = statePrefix + "database-moved"
	// deletedKey holds, as JSON, the Watermark of the newest deleted records.
	deletedKey = statePrefix + "deleted"
	// discardedKey holds, as JSON, the Watermark of the newest records that the database had and a restored backup lacked.
	discardedKey = statePrefix + "discarded"
	// InheritedKey holds, as JSON, the Watermarks by outbox ID that the database had before the present generation.
	InheritedKey = statePrefix + "inherited"

	// pageRecordCount bounds the time for which a read or a deletion occupies the store.
	pageRecordCount = 500
)

// Outbox holds the events of one etcd group until the database has them. It is safe for concurrent use.
type Outbox struct {
	// global is the client of the global group, which has the outbox ID, the attached database and the clocks.
	client, global *store.Client
	shardNumber    int
}

// NewOutbox returns the outbox of the global group, which client reaches.
func NewOutbox(client *store.Client) *Outbox { return &Outbox{client, client, sharding.GlobalGroup} }

// SelectShard returns the outbox of a shard that the store's client knows.
func (o *Outbox) SelectShard(shardNumber int) *Outbox {
	return &Outbox{o.global.GetShards().GetClient(shardNumber), o.global, shardNumber}
}

// SelectGlobal returns the outbox of the global group.
func (o *Outbox) SelectGlobal() *Outbox { return NewOutbox(o.global) }

// ReadShardCount is store.Shards.ReadCount. SelectShard accepts each number up to its result.
func (o *Outbox) ReadShardCount(ctx context.Context) (int, error) {
	return o.global.GetShards().ReadCount(ctx)
}

// commitTransaction retries until ctx ends, so the operations must be idempotent.
func (o *Outbox) commitTransaction(ctx context.Context, guards []clientv3.Cmp, operations []clientv3.Op) (response *clientv3.TxnResponse, err error) {
	err = o.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		response, err = member.Txn(ctx).If(guards...).Then(operations...).Commit()
		return err
	})
	return response, err
}

// readValue returns the empty string and revision 0 for an absent key.
func (o *Outbox) readValue(ctx context.Context, key string) (value string, revision int64, err error) {
	response, err := o.commitTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(key)})
	if err != nil || len(response.Responses[0].GetResponseRange().Kvs) == 0 {
		return "", 0, err
	}
	pair := response.Responses[0].GetResponseRange().Kvs[0]
	return string(pair.Value), pair.ModRevision, nil
}

// swapValue writes value if key has expectedRevision, and returns the key's value and revision afterwards.
func (o *Outbox) swapValue(ctx context.Context, key string, expectedRevision int64, value string) (storedValue string, revision int64, err error) {
	guards := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", expectedRevision)}
	response, err := o.commitTransaction(ctx, guards, []clientv3.Op{clientv3.OpPut(key, value)})
	switch {
	case err != nil:
		return "", 0, err
	case response.Succeeded:
		return value, response.Header.Revision, nil
	}
	return o.readValue(ctx, key)
}

// readOrCreateValue returns the value of key, which is initialValue if key was absent.
func (o *Outbox) readOrCreateValue(ctx context.Context, key, initialValue string) (string, error) {
	value, revision, err := o.readValue(ctx, key)
	if err == nil && revision == 0 {
		value, _, err = o.swapValue(ctx, key, 0, initialValue)
	}
	return value, err
}

// WriteBarrier adds a record without events, and returns its version, which is newer than every acknowledged commit.
func (o *Outbox) WriteBarrier(ctx context.Context) (uint64, error) {
	generation, guards, err := o.guardGeneration(ctx)
	if err != nil {
		return 0, err
	}
	response, err := o.commitTransaction(ctx, guards, []clientv3.Op{clientv3.OpPut(formatKey(barrierName, store.NewVersion(generation, 0)), "")})
	if err != nil || !response.Succeeded {
		return 0, cmp.Or(err, ErrRestored)
	}
	return store.NewVersion(generation, response.Header.Revision), nil
}

// ErrRestored means that the store has a new generation since the operation began.
var ErrRestored = errors.New("the store was restored during the operation")

// guardGeneration returns the present generation, and the guards of a write whose key names it.
func (o *Outbox) guardGeneration(ctx context.Context) (uint64, []clientv3.Cmp, error) {
	generation, err := o.client.ReadGeneration(ctx)
	return generation, []clientv3.Cmp{clientv3.Compare(clientv3.Value(store.GenerationKey), "=", store.FormatGeneration(generation))}, err
}

// IdentifyGeneration is store.Client.IdentifyGeneration for the group of the outbox.
func (o *Outbox) IdentifyGeneration(ctx context.Context) (store.Generation, error) {
	return o.client.IdentifyGeneration(ctx)
}

// ReadReportedTime is store.Client.ReadReportedTime.
func (o *Outbox) ReadReportedTime(ctx context.Context) (time.Time, error) {
	return o.global.ReadReportedTime(ctx)
}

// ReadPeakTime is store.Client.ReadPeakTime.
func (o *Outbox) ReadPeakTime(ctx context.Context) (time.Time, error) {
	return o.global.ReadPeakTime(ctx)
}

// ReadPage returns the first records after afterKey, which is empty for the first page. It returns none at the end.
func (o *Outbox) ReadPage(ctx context.Context, afterKey string, options ...clientv3.OpOption) (records []Record, err error) {
	err = o.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		pairs, err := store.ReadPage(ctx, member, max(afterKey+"\x00", outboxPrefix), clientv3.GetPrefixRangeEnd(outboxPrefix), pageRecordCount, options...)
		for _, pair := range pairs {
			records = append(records, newRecord(string(pair.Key), pair.Value, pair.ModRevision))
		}
		return err
	})
	return records, err
}

// FollowRecords calls handleRecords with the records of whole transactions after version, in commit order.
// It returns nil if the store no longer has those changes.
func (o *Outbox) FollowRecords(ctx context.Context, generationID string, version uint64, handleRecords func([]Record) error) error {
	return o.client.FollowChanges(ctx, outboxPrefix, generationID, version, func(update store.Update) error {
		var records []Record
		for _, entry := range update.Entries {
			if !entry.IsDeleted {
				records = append(records, newRecord(entry.Key, entry.Value, store.GetRevision(entry.Version)))
			}
		}
		switch {
		case len(records) == 0:
			return nil
		case store.GetGeneration(records[0].Version) != store.GetGeneration(version):
			return ErrRestored
		}
		return handleRecords(records)
	})
}

// ReadDeleted returns the least Watermark that contains all deleted records.
func (o *Outbox) ReadDeleted(ctx context.Context) (Watermark, error) {
	deleted, _, err := o.readWatermark(ctx, deletedKey)
	return deleted, err
}

func (o *Outbox) readWatermark(ctx context.Context, key string) (watermark Watermark, revision int64, err error) {
	value, revision, err := o.readValue(ctx, key)
	if value != "" {
		err = json.Unmarshal([]byte(value), &watermark)
	}
	return watermark, revision, err
}

// DeleteRecords deletes records, which the database with databaseID has had since unixMs.
func (o *Outbox) DeleteRecords(ctx context.Context, databaseID string, records []Record, unixMs int64) error {
	deleted, revision, err := o.readWatermark(ctx, deletedKey)
	if err != nil {
		return err
	}
	var operations []clientv3.Op
	for _, record := range records {
		deleted = Watermark{deleted.Position.ExtendTo(record.Version), unixMs}
		operations = append(operations, clientv3.OpDelete(record.Key))
	}
	value, err := json.Marshal(deleted)
	if err != nil {
		return err
	}
	guards := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(deletedKey), "=", revision)}
	if o.shardNumber == sharding.GlobalGroup {
		guards = append(guards, clientv3.Compare(clientv3.Value(DatabaseIDKey), "=", databaseID))
	} else if _, err := o.ReadID(ctx, databaseID); err != nil {
		return err
	}
	// If a guard fails, the records stay for a later pass.
	_, err = o.commitTransaction(ctx, guards, append(operations, clientv3.OpPut(deletedKey, string(value))))
	return err
}
