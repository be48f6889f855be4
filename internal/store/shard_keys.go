package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	// ShardPrefix holds one clusterpb.ShardRecord per shard, in every group. Their number is the group's shard count.
	// A group refuses writes that were routed by a lower count, so a new record freezes the meetings that move.
	ShardPrefix = ControlPrefix + "shards/"
	// ShardAdditionKey, in the global group, holds the state of the last shard's addition until that is complete or canceled.
	ShardAdditionKey = ControlPrefix + "shard-addition"
	// CanceledAdditionKey, in the global group, holds the clusterpb.ShardRecord of a canceled addition until the next one begins.
	CanceledAdditionKey = "canceled-shard-addition"
	// LeaderEpochKey, in a shard, holds the highest leader epoch that has fenced it, as 16 hexadecimal digits.
	LeaderEpochKey = ControlPrefix + "leader-epoch"
	// ShardOriginKey, in a shard, holds its clusterpb.ShardOrigin.
	ShardOriginKey = "shard-origin"
)

// The values of ShardAdditionKey, in their order.
const (
	// AdditionCancelable means that no member of the new shard has started, so it has answered no request.
	AdditionCancelable = "cancelable"
	// AdditionCopying means that its members may start, and that the others may still copy from the sources.
	AdditionCopying = "copying"
	// AdditionDeleting means that the shard has served, and that the sources delete the moved keys.
	AdditionDeleting = "deleting"
)

const (
	// deletionKeyCount bounds the time for which one transaction of DeleteMovedKeys occupies a group.
	deletionKeyCount = 1000
	// movedPageKeyCount is the size of one read of DeleteMovedKeys. Its deletions run concurrently, and so share their round trips.
	movedPageKeyCount = 8 * deletionKeyCount
)

// meetingPrefixes cover all keys that move with their meeting.
var meetingPrefixes = []string{AssignmentPrefix, OwnerPrefix, SchedulePrefix, MemberCountPrefix, RosterPrefix}

// GetShardKey returns the key of the record of shardNumber. The keys sort by number.
func GetShardKey(shardNumber int) string { return fmt.Sprintf("%s%03d", ShardPrefix, shardNumber) }

// GetShardRestoreKey returns the empty key that the global group has from its restore until that of shardNumber.
func GetShardRestoreKey(shardNumber int) string {
	return fmt.Sprintf("%sshard-restores/%03d", ControlPrefix, shardNumber)
}

// GetFirstStartKey returns the key, in the global group, that names the first process of the Raft member memberID of shardNumber.
func GetFirstStartKey(shardNumber int, memberID uint64) string {
	return fmt.Sprintf("first-starts/%03d/%016x", shardNumber, memberID)
}

// GetSeedKey returns the key, in the global group, that has the version of the record for which the first
// content of shardNumber with seedVersion was copied. It exists only if no member has been allowed to start on that content.
func GetSeedKey(shardNumber int, seedVersion uint64) string {
	return fmt.Sprintf("shard-seeds/%03d/%016x", shardNumber, seedVersion)
}

// GuardAdditionState returns the guard that holds while ShardAdditionKey has state.
func GuardAdditionState(state string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(ShardAdditionKey), "=", state)
}

// GuardShardCount returns the guards that hold while the group knows at most shardCount shards.
func GuardShardCount(shardCount int) []clientv3.Cmp {
	return GuardVersion(GetShardKey(shardCount+1), 0)
}

// ParseMeetingKey returns the lesson.FormatKey in a store key, or false if the key does not move with a meeting.
func ParseMeetingKey(key string) (lessonKey string, isMeetingKey bool) {
	for _, prefix := range meetingPrefixes {
		if remainder, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix {
			lessonKey, _, _ = strings.Cut(remainder, meetingIDTerminator)
			return lessonKey, true
		}
	}
	return "", false
}

// IsMovedKey reports whether the addition of shardNumber moves key to that shard.
func IsMovedKey(key string, shardNumber int) bool {
	lessonKey, isMeetingKey := ParseMeetingKey(key)
	return isMeetingKey && sharding.SelectShard(lessonKey, shardNumber) == shardNumber
}

// DeleteMovedKeys deletes the keys of the meetings that the addition of shardNumber takes from this group.
func (c *Client) DeleteMovedKeys(ctx context.Context, shardNumber int) error {
	isRetained := func(pair *mvccpb.KeyValue) bool { return !IsMovedKey(string(pair.Key), shardNumber) }
	for _, prefix := range meetingPrefixes {
		for startKey := prefix; ; {
			var pairs []*mvccpb.KeyValue
			err := c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
				pairs, err = ReadPage(ctx, member, startKey, clientv3.GetPrefixRangeEnd(prefix), movedPageKeyCount, clientv3.WithKeysOnly())
				return err
			})
			if err != nil {
				return err
			}
			if len(pairs) == 0 {
				break
			}
			startKey = string(pairs[len(pairs)-1].Key) + "\x00"
			if err := c.deleteKeys(ctx, slices.DeleteFunc(pairs, isRetained)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Client) deleteKeys(ctx context.Context, pairs []*mvccpb.KeyValue) error {
	var transactions errgroup.Group
	for chunk := range slices.Chunk(pairs, deletionKeyCount) {
		deletions := make([]clientv3.Op, len(chunk))
		for index, pair := range chunk {
			deletions[index] = clientv3.OpDelete(string(pair.Key))
		}
		transactions.Go(func() error {
			return c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
				_, err := member.Txn(ctx).Then(deletions...).Commit()
				return err
			})
		})
	}
	return transactions.Wait()
}

// ReadShardOrigin returns the origin of a shard, and the version of its first content.
func (c *Client) ReadShardOrigin(ctx context.Context) (*clusterpb.ShardOrigin, uint64, error) {
	entry, err := c.ReadEntry(ctx, ShardOriginKey)
	if err != nil {
		return nil, 0, err
	}
	origin := &clusterpb.ShardOrigin{}
	return origin, entry.Version, DecodeRecord(entry.Value, origin)
}

// ReadEntry returns the entry of key, or the zero Entry if it is absent. It retries until ctx ends.
func (c *Client) ReadEntry(ctx context.Context, key string) (Entry, error) {
	snapshot, err := c.Read(ctx, key)
	if len(snapshot.Entries) == 0 || snapshot.Entries[0].Key != key {
		return Entry{}, err
	}
	return snapshot.Entries[0], nil
}
