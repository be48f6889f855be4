package eventstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/store"
)

func (s *testStore) countKeys(prefix string) int {
	keyCount, _ := s.measurePrefix(prefix)
	return keyCount
}

func TestOutboxKeepsUndeliveredEventsForFirstVersion(t *testing.T) {
	s := startTestStore(t, Options{HasOutbox: true})
	queueCommits := func(count int) {
		for range count {
			s.addCommit("math", s.newLeave(friday))
		}
		s.flush()
		runTwiceAtOnce(s.queueAll)
	}
	queueCommits(maxStepRecordCount + 10)
	queueCommits(5)
	require.Equal(t, maxStepRecordCount+15, s.countKeys(outboxPrefix))
	require.Len(t, s.listBacklog(), maxStepRecordCount+15, "each event is queued once")

	require.NoError(t, s.ConfirmDelivery(t.Context(), store.FirstGeneration, 0, maxStepRecordCount+10))
	s.queueAll()
	require.Equal(t, 5, s.countKeys(outboxPrefix))

	queueCommits(maxRetainedEventCount)
	require.Zero(t, s.countKeys(outboxPrefix), "a large backlog is stored only in compressed form")
	require.Len(t, s.listBacklog(), maxRetainedEventCount+5)
}

// startUpgradedStore returns a store whose log has one record of the first version, of friday, and that was upgraded an hour later.
func startUpgradedStore(t *testing.T) *testStore {
	s := startTestStore(t, Options{HasLog: true})
	s.upgradeAfterEvent(friday)
	return s
}

// upgradeAfterEvent logs one record of the first version at eventTime, and starts a new process an hour later.
func (s *testStore) upgradeAfterEvent(eventTime time.Time) {
	value, err := store.EncodeRecord(&clusterpb.EventsRecord{MeetingId: "math", Events: []*clusterpb.EventsRecord_Event{convertEvent(new(s.newLeave(eventTime)))}})
	require.NoError(s.t, err)
	s.flush(clientv3.OpPut(getLogHourPrefix(eventTime)+"math/1", value))
	s.Store = New(s.client)
	s.archiveAll(friday.Add(-14*day), eventTime.Add(time.Hour))
}

func TestLogKeepsEventsDuringRollbackWindow(t *testing.T) {
	s := startUpgradedStore(t)
	s.addCommit("math", s.newLeave(friday.Add(day)))
	s.flush()
	s.archiveAll(friday.Add(-14*day), friday.Add(rollbackWindow))
	require.Equal(t, 2, s.countKeys(logPrefix))
	s.archiveAll(friday.Add(-14*day), friday.Add(rollbackWindow+time.Hour))
	require.Zero(t, s.countKeys(logPrefix))
	require.Len(t, s.readLog("math", friday.Add(3*day)), 2)
}

func TestFirstVersionCanReadAttendanceAfterRollbackWindow(t *testing.T) {
	knownbug.ExpectFailure(t, "rollback-hides-archived-attendance", "the first version reads only the log", func(t *testing.T) {
		s := startUpgradedStore(t)
		s.archiveAll(friday.Add(-14*day), friday.Add(3*day))
		require.Equal(t, len(s.readLog("math", friday.Add(3*day))), s.countKeys(logPrefix), "the first version reads only the log")
	})
}

func TestEachUpgradeFromFirstVersionStartsRollbackWindow(t *testing.T) {
	for _, secondTime := range []time.Time{friday.Add(day), friday.Add(5 * day)} {
		s := startUpgradedStore(t)
		s.upgradeAfterEvent(secondTime)
		s.Store = New(s.client)
		s.archiveAll(friday.Add(-14*day), secondTime.Add(rollbackWindow))
		require.Equal(t, 1, s.countKeys(logPrefix))
		s.archiveAll(friday.Add(-14*day), secondTime.Add(rollbackWindow+time.Hour))
		require.Zero(t, s.countKeys(logPrefix), "a restart does not extend the window")
	}
}
