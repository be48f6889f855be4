package ingest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestCatchUpCompletesOnDatabaseThatFailsLargeBatches(t *testing.T) {
	t.Parallel()
	cluster := databasetest.StartPostgreSQL(t).GetCluster()
	f := newFixture(t, cluster)
	_, err := databasetest.Open(t, cluster).ExecuteStatement(t.Context(), `DO $do$ BEGIN
		CREATE FUNCTION refuse_batch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'timeout'; END $$;
		CREATE TRIGGER limit_batch BEFORE UPDATE ON webhook_state FOR EACH ROW WHEN (NEW.last_sequence_number - OLD.last_sequence_number > 500) EXECUTE FUNCTION refuse_batch();
	END $do$`)
	require.NoError(t, err)
	var expectedSessions []string
	// The first record alone exceeds the limit.
	for _, sessionCount := range []int{300, 100, 100, 100, 100, 100, 100} {
		var committed []roster.Event
		for range sessionCount {
			participantID := fmt.Sprint("s", len(expectedSessions))
			committed, expectedSessions = append(committed, eventstest.NewSession(1, participantID, time.Now(), time.Hour)...), append(expectedSessions, participantID+" left")
		}
		eventstest.CommitEvents(t, f.client, "math", committed...)
	}
	eventstest.StartWorker(t, f.Run)
	f.requireHistory(2*len(expectedSessions), expectedSessions...)
}

func TestGapAfterPartialCatchUpCoversTimeOfLostEvents(t *testing.T) {
	t.Parallel()
	cluster := &config.Cluster{Directory: t.TempDir()}
	f, opened := newFixture(t, cluster), databasetest.Open(t, cluster)
	stopWorker := eventstest.StartWorker(t, f.Run)
	f.waitUntilCurrent()
	stopWorker()
	f.commitSession("lost")
	commitTime := time.Now()
	// The database inserts earlier events long after that commit, and is then replaced by a standby at that point.
	_, err := opened.ExecuteStatement(t.Context(), "UPDATE outbox_cursors SET cursor_json = json_set(cursor_json, '$.inserted.unix_ms', $1)", commitTime.Add(time.Hour).UnixMilli())
	require.NoError(t, err)
	databaseID, _, err := f.readCursor(t.Context())
	require.NoError(t, err)
	records, err := f.outbox.ReadPage(t.Context(), "")
	require.NoError(t, errors.Join(err, f.outbox.DeleteRecords(t.Context(), databaseID, records, commitTime.Add(2*time.Hour).UnixMilli())))
	eventstest.StartWorker(t, f.Run)
	f.waitUntilCurrent()
	f.waitUntilCurrent()
	gaps, err := f.tables.ListFleetActions(t.Context(), eventdb.ActionGap)
	require.NoError(t, err)
	require.Len(t, gaps, 1)
	startText, _, _ := strings.Cut(strings.TrimPrefix(gaps[0], eventdb.ActionGap+":"), "/")
	startTime, err := time.Parse(time.RFC3339, startText)
	require.NoError(t, err)
	require.WithinRange(t, startTime, commitTime.Add(-testTimeout), commitTime)
}

func TestBatchLimitFollowsLinkAndIgnoresRoundTrips(t *testing.T) {
	for eventDuration, expectedRange := range map[time.Duration][2]int{time.Microsecond: {maxBatchEventCount, maxBatchEventCount}, time.Millisecond: {500, 1250}} {
		var limit batchLimit
		for range 20 {
			limit.recordInsertion(limit.getEventCount(), 3*time.Second+time.Duration(limit.getEventCount())*eventDuration)
		}
		require.GreaterOrEqual(t, limit.getEventCount(), expectedRange[0])
		require.LessOrEqual(t, limit.getEventCount(), expectedRange[1])
	}
}

// The triggers stand for the round trips of the statements that only a batch with leaves has.
func TestBatchLimitGrowsBesideFurtherStatements(t *testing.T) {
	t.Parallel()
	cluster := databasetest.StartPostgreSQL(t).GetCluster()
	f, opened := newFixture(t, cluster), databasetest.Open(t, cluster)
	_, err := opened.ExecuteStatement(t.Context(), `DO $do$ BEGIN
		CREATE FUNCTION delay_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.1); RETURN NULL; END $$;
		CREATE TRIGGER delay BEFORE INSERT ON ended_sessions EXECUTE FUNCTION delay_statement();
		CREATE TRIGGER delay BEFORE DELETE ON open_sessions EXECUTE FUNCTION delay_statement();
		CREATE TRIGGER delay BEFORE INSERT ON lessons EXECUTE FUNCTION delay_statement();
		CREATE TRIGGER delay BEFORE INSERT ON webhook_events EXECUTE FUNCTION delay_statement();
		CREATE TRIGGER delay BEFORE UPDATE ON webhook_state EXECUTE FUNCTION delay_statement();
		CREATE TRIGGER delay_again AFTER UPDATE ON webhook_state EXECUTE FUNCTION delay_statement();
	END $do$`)
	require.NoError(t, err)
	c := &copier{Ingester: f.Ingester}
	require.NoError(t, c.insertEvents(t.Context(), []events.StoredEvent{{RosterKey: events.FleetID, Event: roster.Event{Kind: events.KindChanged}}}))
	require.Eventually(t, func() bool {
		var leaves []events.StoredEvent
		for index := range minBatchEventCount + 1 {
			leaves = append(leaves, events.StoredEvent{RosterKey: "math", Index: index, Event: eventstest.NewSession(1, fmt.Sprint("s", index), time.Now(), time.Hour)[1]})
		}
		return c.insertEvents(t.Context(), leaves) == nil && f.queue.limit.getEventCount() > minBatchEventCount
	}, testTimeout, testInterval)
}

func TestSmallRemainderJoinsPreviousBatch(t *testing.T) {
	c := &copier{Ingester: &Ingester{queue: newInsertionQueue()}}
	var eventCounts []int
	require.NoError(t, c.splitEvents(make([]events.StoredEvent, 2*minBatchEventCount+3), func(batch *eventdb.Batch, _ bool) error {
		eventCounts = append(eventCounts, batch.CountEvents())
		return nil
	}))
	require.Equal(t, []int{minBatchEventCount, minBatchEventCount + 3}, eventCounts)
}

func TestLargeBatchesOfManyShardsNeedOneConnectionEach(t *testing.T) {
	t.Parallel()
	tables := eventdb.New(databasetest.Open(t, databasetest.StartPostgreSQL(t).GetCluster()))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var shards errgroup.Group
	for shardNumber := range 32 {
		var batch []events.StoredEvent
		for index := range 1000 {
			leave := eventstest.NewSession(1, fmt.Sprint("s", index), time.Now(), time.Hour)[1]
			batch = append(batch, events.StoredEvent{RosterKey: fmt.Sprint("class-", shardNumber), Index: index, Event: leave})
		}
		shards.Go(func() error {
			return tables.InsertEvents(ctx, &eventdb.Cursor{OutboxID: fmt.Sprint(shardNumber)}, batch)
		})
	}
	require.NoError(t, shards.Wait())
}

func TestWatermarksOutlastTerm(t *testing.T) {
	t.Parallel()
	f := newFixture(t, &config.Cluster{Directory: t.TempDir()})
	f.commitSession("ada")
	stopWorker := eventstest.StartWorker(t, f.Run)
	f.waitUntilCurrent()
	stopWorker()
	for passIndex := range refillPassCount + 1 {
		deletable, err := New(f.client, f.tables, f.logger, nil).selectDeletable(t.Context())
		require.NoError(t, err)
		require.Equal(t, passIndex == refillPassCount, len(deletable.Position) > 0)
	}
}
