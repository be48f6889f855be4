package events

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// AddChanges stores events of KindChanged in the shards of their meetings, and sets their RosterVersion and Index.
func (o *Outbox) AddChanges(ctx context.Context, changes []StoredEvent) error {
	return o.routeChanges(ctx, "~change", clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT, changes)
}

// RetractChanges cancels all events of one call of AddChanges. Its records sort after theirs, both by key and by version.
func (o *Outbox) RetractChanges(ctx context.Context, changes []StoredEvent) error {
	return o.routeChanges(ctx, "~retraction", clusterpb.EventOrigin_EVENT_ORIGIN_RETRACTION, slices.Clone(changes))
}

// routeChanges adds one record per shard. A meeting's audit log is ordered by the versions of its shard.
func (o *Outbox) routeChanges(ctx context.Context, name string, origin clusterpb.EventOrigin, changes []StoredEvent) error {
	var remaining []*StoredEvent
	for index := range changes {
		changes[index].Index, remaining = index, append(remaining, &changes[index])
	}
	for shards := o.global.GetShards(); len(remaining) > 0; {
		shardCount := shards.GetCount()
		shardNumber := SelectShard(remaining[0].RosterKey, shardCount)
		isOfShard := func(change *StoredEvent) bool { return SelectShard(change.RosterKey, shardCount) == shardNumber }
		selected := slices.DeleteFunc(slices.Clone(remaining), func(change *StoredEvent) bool { return !isOfShard(change) })
		version, err := o.SelectShard(shardNumber).addChangeRecord(ctx, name, origin, selected, shardCount)
		if version != 0 {
			for _, change := range selected {
				change.RosterVersion = version
			}
			remaining = slices.DeleteFunc(remaining, isOfShard)
		} else if err == nil {
			_, err = shards.ReadGroupCount(ctx, shardNumber)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SelectShard returns the group whose outbox takes the events of rosterKey, which may be FleetID.
func SelectShard(rosterKey string, shardCount int) int {
	if rosterKey == FleetID {
		return sharding.GlobalGroup
	}
	return sharding.SelectShard(rosterKey, shardCount)
}

// addChangeRecord returns version 0, and writes nothing, if the group knows more shards than shardCount.
func (o *Outbox) addChangeRecord(ctx context.Context, name string, origin clusterpb.EventOrigin, changes []*StoredEvent, shardCount int) (version uint64, _ error) {
	record := &clusterpb.EventsRecord{Origin: origin}
	for _, change := range changes {
		record.Events = append(record.Events, encodeChange(change))
	}
	value, encodeErr := store.EncodeRecord(record)
	generation, guards, err := o.guardGeneration(ctx)
	if err := errors.Join(encodeErr, err); err != nil {
		return 0, err
	}
	key := formatKey(name+"-"+rand.Text(), store.NewVersion(generation, 0))
	// An attempt with an unknown outcome may have applied.
	putOnce := clientv3.OpTxn(append(store.GuardVersion(key, 0), store.GuardShardCount(shardCount)...), []clientv3.Op{clientv3.OpPut(key, value)}, nil)
	response, err := o.commitTransaction(ctx, guards, []clientv3.Op{putOnce, clientv3.OpGet(key, clientv3.WithKeysOnly())})
	if err != nil || !response.Succeeded {
		return 0, cmp.Or(err, ErrRestored)
	}
	for _, pair := range response.Responses[1].GetResponseRange().Kvs {
		version = store.NewVersion(generation, pair.ModRevision)
	}
	return version, nil
}

func encodeChange(change *StoredEvent) *clusterpb.EventsRecord_Event {
	encoded := encodeEvent(&change.Event)
	encoded.RosterKey, encoded.RosterVersion, encoded.TokenId, encoded.Index = change.RosterKey, change.RosterVersion, change.TokenID, new(uint32(change.Index))
	if change.Erasure != nil {
		encoded.ErasedVersions, encoded.ErasedUntilUnixMs = change.Erasure.Versions, change.Erasure.UntilUnixMs
	}
	return encoded
}
