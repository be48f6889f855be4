package globalcontroller

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func startFollowing(t *testing.T, follow func(context.Context) error) {
	nodetest.StartTask(t, func(ctx context.Context) error {
		if err := follow(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func TestReplicaIsReadyOnceItHasReadEachShardThatAnswers(t *testing.T) {
	t.Parallel()
	global := storetest.StartMember(t).GetClient()
	shard := storetest.AddFirstShard(t, global)
	newReplica := func() *replica {
		self := &replica{mirror: newMirror(slog.New(slog.DiscardHandler), 0), shards: store.NewShards(global, store.ClientOptions{})}
		self.shardMirrors[0] = newMirror(self.mirror.logger, 1)
		t.Cleanup(func() { require.NoError(t, self.shards.Close()) })
		_, err := self.shards.ReadCount(t.Context())
		require.NoError(t, err)
		startFollowing(t, func(ctx context.Context) error { return self.mirror.followGroup(ctx, global) })
		<-self.mirror.loaded
		require.ErrorContains(t, self.checkShardMirrors(), "it has not read shard 1 yet")
		startFollowing(t, func(ctx context.Context) error {
			return self.shardMirrors[0].followGroup(ctx, self.shards.GetClient(1))
		})
		require.Eventually(t, func() bool { return self.checkShardMirrors() == nil }, time.Minute, 10*time.Millisecond)
		return self
	}
	require.True(t, newReplica().shardMirrors[0].isLoaded())
	shard.Close()
	require.False(t, newReplica().shardMirrors[0].isLoaded())
}

// corruptKV changes each schedule that it reads until isRepaired, as a member with a flipped bit does.
type corruptKV struct {
	clientv3.KV
	isRepaired *atomic.Bool
}

type corruptTransaction struct {
	clientv3.Txn
	isRepaired *atomic.Bool
}

func (k corruptKV) Txn(ctx context.Context) clientv3.Txn {
	return corruptTransaction{k.KV.Txn(ctx), k.isRepaired}
}

func (c corruptTransaction) Then(operations ...clientv3.Op) clientv3.Txn {
	return corruptTransaction{c.Txn.Then(operations...), c.isRepaired}
}

func (c corruptTransaction) Commit() (*clientv3.TxnResponse, error) {
	response, err := c.Txn.Commit()
	if err != nil || c.isRepaired.Load() {
		return response, err
	}
	for _, result := range response.Responses {
		for _, pair := range result.GetResponseRange().GetKvs() {
			if strings.HasPrefix(string(pair.Key), store.SchedulePrefix) {
				pair.Value[len(pair.Value)-1] ^= 1
			}
		}
	}
	return response, nil
}

func TestShardMirrorReadsAgainAfterCorruptRecord(t *testing.T) {
	t.Parallel()
	client := storetest.Connect(t, storetest.StartMember(t))
	record, err := store.EncodeRecord(&clusterpb.Schedule{MeetingId: "math"})
	require.NoError(t, err)
	var isRepaired atomic.Bool
	require.NoError(t, client.Attempt(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		etcd.KV = corruptKV{etcd.KV, &isRepaired}
		_, err := etcd.Put(ctx, store.SchedulePrefix+"math", record)
		return err
	}))
	shardMirror := newMirror(slog.New(slog.DiscardHandler), 1)
	startFollowing(t, func(ctx context.Context) error { return shardMirror.followGroup(ctx, client) })
	decodeState := func() error {
		shardMirror.mutex.Lock()
		defer shardMirror.mutex.Unlock()
		_, _, err := shardMirror.decodeState(shardMirror.entries)
		return err
	}
	<-shardMirror.loaded
	require.ErrorIs(t, decodeState(), errUnreadableRecords)
	isRepaired.Store(true)
	require.Eventually(t, func() bool { return decodeState() == nil }, time.Minute, 10*time.Millisecond)
}

func TestMirrorRegainsMovedSchedulesAfterCanceledAddition(t *testing.T) {
	t.Parallel()
	meetingIDsByShard := map[int][]string{}
	for index := range 20 {
		meetingID := fmt.Sprint("math-", index)
		meetingIDsByShard[sharding.SelectShard(meetingID, 2)] = append(meetingIDsByShard[sharding.SelectShard(meetingID, 2)], meetingID)
	}
	movedID, deletedID, addedID := meetingIDsByShard[2][0], meetingIDsByShard[1][0], meetingIDsByShard[1][1]
	newEntry := func(meetingID string, isDeleted bool) store.Entry {
		value, err := store.EncodeRecord(&clusterpb.Schedule{MeetingId: meetingID, LessonId: 1, StartUnixMs: 1})
		require.NoError(t, err)
		return store.Entry{Key: store.SchedulePrefix + lesson.FormatKey(meetingID, 1), Value: []byte(value), Version: 1, IsDeleted: isDeleted}
	}
	shardMirror := newMirror(slog.New(slog.DiscardHandler), 1)
	applyAndList := func(entries ...store.Entry) (meetingIDs []string) {
		require.NoError(t, shardMirror.applyControlUpdate(store.Update{Entries: entries, Version: 1}))
		for schedule := range shardMirror.schedules.index.ScanListed(nil) {
			meetingIDs = append(meetingIDs, schedule.MeetingId)
		}
		return meetingIDs
	}
	record := store.Entry{Key: store.GetShardKey(2), Version: 1}
	require.Equal(t, []string{deletedID}, applyAndList(newEntry(movedID, false), newEntry(deletedID, false), record))
	require.Equal(t, []string{addedID}, applyAndList(newEntry(deletedID, true), newEntry(addedID, false)))
	require.ElementsMatch(t, []string{movedID, addedID}, applyAndList(store.Entry{Key: record.Key, Version: 1, IsDeleted: true}))
	require.Equal(t, 1, shardMirror.getShardCount())

	require.Equal(t, []string{addedID}, applyAndList(record))
	applyAndList(newEntry(movedID, true))
	require.Nil(t, shardMirror.schedules.indexWithMoved, "the moved schedules stay in memory after the addition")
}
