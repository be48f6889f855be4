package eventstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func (s *testStore) reportClock(wallTime time.Time) {
	require.NoError(s.t, s.client.ReportClock(s.t.Context(), "global-1", wallTime))
}

// checkReplayAfterSlowClock queues events with correct times, and then events of a writer and a worker whose
// clocks are an hour behind. The global controller's clock has controllerOffset during the second phase.
func checkReplayAfterSlowClock(t *testing.T, controllerOffset time.Duration) {
	s, slowTime := startTestStore(t, Options{HasOutbox: true}), time.Now()
	correctTime := slowTime.Add(time.Hour)
	s.reportClock(correctTime)
	s.addDelivered(400, correctTime)
	s.reportClock(correctTime.Add(controllerOffset))
	s.addDelivered(100, slowTime)
	s.addDelivered(1100, slowTime)
	require.EqualValues(t, 1600, s.replay(correctTime), "the replay omits events")
}

func TestReplayIncludesEventsBeforeSlowGatewayClock(t *testing.T) {
	checkReplayAfterSlowClock(t, 0)
}

func TestReplayIncludesEventsBeforeSlowClusterClock(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-cluster-clock-truncates-replay", "the replay omits events", func(t *testing.T) {
		checkReplayAfterSlowClock(t, -time.Hour)
	})
}

func TestFastClockDoesNotAdvanceLaterQueueTimes(t *testing.T) {
	s, now := startTestStore(t, Options{HasOutbox: true}), time.Now()
	s.reportClock(now)
	s.addDelivered(1, now.Add(365*day))
	s.addDelivered(1, now)
	record := &clusterpb.QueueRecord{}
	require.NoError(t, s.runSnapshot(t.Context(), func(t *transaction) error { return t.getRecord(getQueueKey(0), record) }))
	require.LessOrEqual(t, record.Blocks[1].QueuedUnixMs, time.Now().UnixMilli())
}

func TestReadLogReturnsEventsToReaderWithFastClock(t *testing.T) {
	s := startTestStore(t, Options{HasLog: true})
	s.reportClock(friday)
	s.addCommit("math", s.newLeave(friday.Add(-day)))
	s.addCommit("math", s.newLeave(friday))
	s.flush()
	checkReaders := func() {
		for _, offset := range []time.Duration{0, 100 * day, 3650 * day} {
			require.Equal(t, 2, len(s.readLog("math", friday.Add(offset))), "offset %v", offset)
		}
	}
	checkReaders()
	s.archiveAll(friday.Add(-14*day), friday)
	checkReaders()
}

func TestEventOfFastClockDoesNotBlockQueueExpiry(t *testing.T) {
	s, now := startTestStore(t, Options{HasOutbox: true}), time.Now()
	countDeletions := func(deliveredHorizon time.Time) (recordCount int) {
		for ; ; recordCount++ {
			isDeleted, droppedCount, err := s.ExpireQueue(t.Context(), deliveredHorizon, now.Add(-14*day))
			require.NoError(t, err)
			require.Zero(t, droppedCount)
			if !isDeleted {
				return recordCount
			}
		}
	}
	s.reportClock(now)
	s.addDelivered(3*queueRecordEventCount, now.Add(365*day))
	require.Zero(t, countDeletions(now.Add(-day)))

	s.reportClock(now.Add(2 * day))
	s.addDelivered(queueRecordEventCount, now.Add(2*day))
	s.reportClock(now.Add(4 * day))
	s.addDelivered(queueRecordEventCount, now.Add(4*day))
	s.addCommit("math", s.newLeave(now))
	s.flush()
	s.queueAll()
	require.Zero(t, countDeletions(now.Add(-day)), "all events are within the retention")
	require.Equal(t, 4, countDeletions(now.Add(3*day)))
	require.Equal(t, 1, countDeletions(now.Add(5*day)))
	require.Len(t, s.listBacklog(), 1)
}

func TestBlockOfSlowClockExpiresNoEarlierEvent(t *testing.T) {
	s, slowTime := startTestStore(t, Options{HasOutbox: true}), time.Now()
	correctTime := slowTime.Add(30 * day)
	s.reportClock(correctTime)
	s.addDelivered(queueRecordEventCount, correctTime)
	s.reportClock(slowTime)
	s.addDelivered(queueRecordEventCount, slowTime)
	s.reportClock(correctTime)
	isDeleted, _, err := s.ExpireQueue(t.Context(), correctTime.Add(-3*day), correctTime.Add(-14*day))
	require.NoError(t, err)
	require.False(t, isDeleted)
}

func TestQueueExpiresWhileClockStaysFast(t *testing.T) {
	knownbug.ExpectFailure(t, "lasting-fast-clock-delays-queue-expiry", "the record outlives its retention", func(t *testing.T) {
		s, now := startTestStore(t, Options{HasOutbox: true}), time.Now()
		for _, wallTime := range []time.Time{now, now.Add(day), now.Add(5 * day)} {
			s.reportClock(wallTime)
			s.addDelivered(queueRecordEventCount, wallTime.Add(365*day))
		}
		isDeleted, _, err := s.ExpireQueue(t.Context(), now.Add(2*day), now.Add(-9*day))
		require.NoError(t, err)
		require.True(t, isDeleted, "the record outlives its retention")
	})
}
