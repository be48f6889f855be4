package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// insertTogether inserts joinCount joins for each of outboxCount outboxes, once all of them wait for the queue. It returns their errors.
func (f fixture) insertTogether(outboxCount, joinCount int) []error {
	f.queue.transactionLock <- struct{}{}
	results := make([]chan error, outboxCount)
	for index := range results {
		outboxID, joins := fmt.Sprint("outbox-", index), make([]events.StoredEvent, joinCount)
		for joinIndex := range joins {
			joins[joinIndex] = events.StoredEvent{RosterKey: outboxID, Index: joinIndex, Event: eventstest.NewSession(1, fmt.Sprint("s", joinIndex), time.Now(), time.Hour)[0]}
		}
		results[index] = make(chan error, 1)
		go func() {
			results[index] <- (&copier{Ingester: f.Ingester, cursor: eventdb.Cursor{OutboxID: outboxID}}).insertEvents(f.t.Context(), joins)
		}()
	}
	require.Eventually(f.t, func() bool {
		f.queue.mutex.Lock()
		defer f.queue.mutex.Unlock()
		return len(f.queue.waiting) == outboxCount
	}, testTimeout, testInterval)
	<-f.queue.transactionLock
	errs := make([]error, outboxCount)
	for index := range errs {
		errs[index] = <-results[index]
	}
	return errs
}

func TestWaitingOutboxesShareTransactionWithinLimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ outboxCount, joinCount, expectedTransactionCount int }{
		"small batches": {33, 3, 1},
		"full batches":  {2, minBatchEventCount, 2},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := databasetest.StartPostgreSQL(t).GetCluster()
			f, opened := newFixture(t, cluster), databasetest.Open(t, cluster)
			require.Equal(t, make([]error, test.outboxCount), f.insertTogether(test.outboxCount, test.joinCount))
			transactionCount, err := database.QueryValue[int](t.Context(), opened, "SELECT count(DISTINCT xmin::text) FROM outbox_cursors")
			require.NoError(t, err)
			require.Equal(t, test.expectedTransactionCount, transactionCount)
			sessionCount, err := database.QueryValue[int](t.Context(), opened, "SELECT count(*) FROM open_sessions WHERE outbox_id = meeting_id")
			require.NoError(t, err)
			require.Equal(t, test.outboxCount*test.joinCount, sessionCount)
		})
	}
}

func TestChangedCursorFailsOnlyItsOutbox(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		require.NoError(t, f.tables.InsertEvents(t.Context(), &eventdb.Cursor{OutboxID: "outbox-1"}, nil))
		require.Equal(t, []error{nil, eventdb.ErrCursorChanged, nil}, f.insertTogether(3, 2))
		eventCount, err := f.tables.CountBacklog(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 4, eventCount)
	})
}

func TestShardIsLeftToProcessWithGlobalTerm(t *testing.T) {
	t.Parallel()
	f := newFixture(t, &config.Cluster{Directory: t.TempDir()})
	storetest.AddFirstShard(t, f.client)
	_, err := f.client.GetShards().ReadCount(t.Context())
	require.NoError(t, err)
	eventstest.StartWorker(t, f.serveOutbox)
	require.Eventually(t, f.hasGlobalTerm.Load, testTimeout, testInterval)

	// Another process takes the shard only because the first one does not.
	startTime := time.Now()
	eventstest.StartWorker(t, New(f.client, f.tables, f.logger, nil).selectShard(1).serveOutbox)
	f.waitUntilCurrent()
	require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second)
}
