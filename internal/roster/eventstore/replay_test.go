package eventstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// addDelivered appends eventCount events of wallTime to the queue, and marks the whole queue as delivered.
func (s *testStore) addDelivered(eventCount int, wallTime time.Time) {
	events := make([]roster.Event, eventCount)
	for index := range events {
		events[index] = roster.Event{Kind: roster.EventLeft, UnixMs: wallTime.UnixMilli()}
	}
	s.addCommit("math", events...)
	s.flush()
	s.queueAll()
	require.NoError(s.t, s.runTransaction(s.t.Context(), func(t *transaction) error {
		t.putNumber(queueCursorKey, t.getNumber(queueEndKey))
		return nil
	}))
}

func (s *testStore) replay(since time.Time) (backlogCount uint64) {
	result := make(chan error, 1)
	go func() {
		var err error
		backlogCount, err = s.Replay(s.t.Context(), since)
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(s.t, err)
	case <-time.After(storetest.RequestTimeout):
		require.FailNow(s.t, "Replay did not return")
	}
	return backlogCount
}

func TestReplayEndsIfQueueStartsWithinRecord(t *testing.T) {
	s := startTestStore(t, Options{HasOutbox: true})
	s.addDelivered(400, friday)
	isDeleted, _, err := s.ExpireQueue(t.Context(), friday.Add(day), time.Time{})
	require.NoError(t, err)
	require.True(t, isDeleted)
	s.addDelivered(400, friday.Add(2*day))
	s.addDelivered(20, friday.Add(3*day))
	require.EqualValues(t, 20, s.replay(friday.Add(3*day)))
}

func TestReplayIncludesEventsBeforeDelayedCommit(t *testing.T) {
	s, now := startTestStore(t, Options{HasOutbox: true}), time.Now()
	s.addDelivered(600, now.Add(-time.Hour))
	s.addDelivered(20, now)
	s.addDelivered(3000, now.Add(-10*time.Minute))
	require.EqualValues(t, 3020, s.replay(now))
}

func TestReplayFindsItsStartInLongQueue(t *testing.T) {
	s, now := startTestStore(t, Options{HasOutbox: true}), time.Now()
	s.addDelivered(20_100, now)
	s.addDelivered(1200, now.Add(time.Hour))
	require.EqualValues(t, 1200, s.replay(now.Add(time.Hour)))
}

func TestReplayFindsItsStartAmongBlocksOfEarlierRelease(t *testing.T) {
	s, now := startTestStore(t, Options{HasOutbox: true}), time.Now()
	s.addDelivered(20_100, now.Add(-time.Hour))
	s.addDelivered(20, now)
	s.addDelivered(3000, now.Add(-10*time.Minute))
	records, err := s.client.Read(t.Context(), queuePrefix)
	require.NoError(t, err)
	for _, entry := range records.Entries {
		record := &clusterpb.QueueRecord{}
		require.NoError(t, store.DecodeRecord(entry.Value, record))
		for _, block := range record.Blocks {
			block.QueuedUnixMs = 0
		}
		require.NoError(t, s.runTransaction(t.Context(), func(t *transaction) error { return t.putRecord(entry.Key, record) }))
	}
	require.EqualValues(t, 3020, s.replay(now))
}

// A restore repeats the revisions, so only the generation tells two changes apart.
func TestChangeIsIdentifiedWithItsGeneration(t *testing.T) {
	s := startTestStore(t, Options{HasLog: true})
	for index, generation := range []uint64{1, 5} {
		s.flush(clientv3.OpPut(store.GenerationKey, store.FormatGeneration(generation)))
		_, err := s.AddChanges(t.Context(), []Event{{MeetingID: "math", Event: roster.Event{Kind: KindChanged, UnixMs: friday.UnixMilli()}}})
		require.NoError(t, err)
		require.Equal(t, generation, store.GetGeneration(s.readLog("math", friday)[index].RosterVersion))
	}
}

func TestUnreadableRecordIsNotRetried(t *testing.T) {
	s := startTestStore(t, Options{})
	s.flush(clientv3.OpPut(GetOutboxTimePrefix(friday), "\xff"))
	ctx, cancel := context.WithTimeout(t.Context(), storetest.RequestTimeout)
	defer cancel()
	_, err := s.QueueOutbox(ctx, "")
	require.ErrorContains(t, err, "format version")
	require.NoError(t, ctx.Err())
}
