package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestStoreThatRepeatsGenerationLosesNoSession(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		first, second := newFixture(t, cluster), newFixture(t, cluster)
		stopWorker := eventstest.StartWorker(t, first.Run)
		for range 20 {
			first.waitUntilCurrent()
		}
		first.commitMember("ada")
		first.requireHistory(1, "ada ")
		stopWorker()
		// Both stores are from one backup.
		databaseID, cursor, err := first.readCursor(t.Context())
		require.NoError(t, err)
		require.NoError(t, second.outbox.AttachDatabase(t.Context(), databaseID))
		eventstest.ApplyOperations(t, second.client, clientv3.OpPut("history/outbox-id", cursor.OutboxID))
		second.commitSession("bo")
		// The second store passes the cursor before it is ingested.
		for version := uint64(0); version <= cursor.GetLastVersion(); {
			version, err = second.outbox.WriteBarrier(t.Context())
			require.NoError(t, err)
		}
		eventstest.StartWorker(t, second.Run)
		second.requireHistory(3, "ada unknown", "bo left")
		require.EqualValues(t, 1, testutil.ToFloat64(second.failureCount))
	})
}

func TestReplacedStoreThatReturnsChangesNothingUntilItsOwnRestore(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		replaced, successor := newFixture(t, cluster), newFixture(t, cluster)
		replaced.commitSession("ada")
		stopWorker := eventstest.StartWorker(t, replaced.Run)
		replaced.requireHistory(2, "ada left")
		stopWorker()
		databaseID, cursor, err := replaced.readCursor(t.Context())
		require.NoError(t, err)
		require.NoError(t, successor.outbox.AttachDatabase(t.Context(), databaseID))
		successor.replaceGeneration(2, clientv3.OpPut("history/outbox-id", cursor.OutboxID))
		successor.commitMember("bo")
		stopWorker = eventstest.StartWorker(t, successor.Run)
		successor.requireHistory(3, "ada left", "bo ")

		replaced.commitSession("cy")
		_, _, err = replaced.readCursor(t.Context())
		require.ErrorContains(t, err, "another store with generation 2 has continued the history database")
		eventstest.StartWorker(t, replaced.Run)
		require.Eventually(t, func() bool { return testutil.ToFloat64(replaced.failureCount) > 0 }, testTimeout, testInterval)
		successor.requireHistory(3, "ada left", "bo ")

		// The successor was a rehearsal.
		stopWorker()
		replaced.replaceGeneration(3)
		replaced.requireHistory(6, "ada left", "bo unknown", "cy left")
	})
}

func TestRestoredCopyOfRunningStoreCannotUseItsDatabase(t *testing.T) {
	t.Parallel()
	cluster := databasetest.StartPostgreSQL(t).GetCluster()
	original, rehearsal := newFixture(t, cluster), newFixture(t, cluster)
	stopWorker := eventstest.StartWorker(t, original.Run)
	original.commitMember("ada")
	original.requireHistory(1, "ada ")
	databaseID, cursor, err := original.readCursor(t.Context())
	require.NoError(t, err)
	require.NoError(t, rehearsal.outbox.AttachDatabase(t.Context(), databaseID))
	rehearsal.replaceGeneration(2, clientv3.OpPut("history/outbox-id", cursor.OutboxID))
	require.Eventually(t, func() bool {
		_, _, err = rehearsal.readCursor(t.Context())
		return err != nil
	}, testTimeout, testInterval)
	require.ErrorContains(t, err, "another running store")
	stopWorker()
	eventstest.StartWorker(t, rehearsal.Run)
	rehearsal.requireHistory(2, "ada unknown")
}

func TestStoppedStoreKeepsItsHistoryAfterRehearsal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rehearsal-takes-stopped-database", "another store with generation 2 has continued the history database", func(t *testing.T) {
		cluster := databasetest.StartPostgreSQL(t).GetCluster()
		original, rehearsal := newFixture(t, cluster), newFixture(t, cluster)
		stopWorker := eventstest.StartWorker(t, original.Run)
		original.commitMember("ada")
		original.requireHistory(1, "ada ")
		stopWorker()
		databaseID, cursor, err := original.readCursor(t.Context())
		require.NoError(t, err)
		require.NoError(t, rehearsal.outbox.AttachDatabase(t.Context(), databaseID))
		rehearsal.replaceGeneration(2, clientv3.OpPut("history/outbox-id", cursor.OutboxID))
		stopWorker = eventstest.StartWorker(t, rehearsal.Run)
		rehearsal.waitUntilCurrent()
		stopWorker()

		_, _, err = original.readCursor(t.Context())
		require.NoError(t, err)
		eventstest.StartWorker(t, original.Run)
		original.requireHistory(1, "ada ")
	})
}

// The migration of a backup of format 2 has no outbox ID.
func TestTermEndsAtRestoreThatReplacesOutboxID(t *testing.T) {
	t.Parallel()
	f := newFixture(t, &config.Cluster{Directory: t.TempDir()})
	eventstest.StartWorker(t, f.Run)
	f.waitUntilCurrent()
	f.replaceGeneration(2, clientv3.OpDelete("history/outbox-id"))
	require.Eventually(t, func() bool {
		records, _ := f.outbox.ReadPage(t.Context(), "")
		return slices.ContainsFunc(records, func(record events.Record) bool { return store.GetGeneration(record.Version) == 2 })
	}, testTimeout, testInterval, "the ingester writes no barrier")
	f.commitSession("ada")
	f.requireHistory(2, "ada left")
}

func TestSecondStoreCannotUseDatabaseOfRunningOne(t *testing.T) {
	t.Parallel()
	cluster := &config.Cluster{Directory: t.TempDir()}
	first, second := newFixture(t, cluster), newFixture(t, cluster)
	eventstest.StartWorker(t, first.Run)
	first.commitMember("ada")
	require.Eventually(t, func() bool { return first.tables.RequireStoppedStore(t.Context()) != nil }, testTimeout, testInterval)
	second.replaceGeneration(2)
	_, _, err := second.readCursor(t.Context())
	require.ErrorContains(t, err, "another running store")
	first.requireHistory(1, "ada ")
}

func TestReplayRepeatsErasureAndRetention(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		f.commitSession("ada")
		f.commitSession("bo")
		f.addFleetChange(roster.Event{Detail: eventdb.ActionErase, ParticipantID: "ada", UnixMs: time.Now().UnixMilli()})
		f.addFleetChange(roster.Event{Detail: "set_retention:48h0m0s"})
		eventstest.StartWorker(t, f.Run)
		f.requireHistory(2, "bo left")
		retention, err := f.tables.ReadRetention(t.Context(), eventdb.HistoryRetention)
		require.NoError(t, err)
		require.Equal(t, 48*time.Hour, retention)
	})
}

func TestCursorKeepsTheIDOfEachGeneration(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f, expected := newFixture(t, cluster), map[uint64]string{}
		for _, number := range []uint64{2, 3} {
			f.replaceGeneration(number)
			entry, err := f.client.ReadEntry(t.Context(), store.GenerationIDKey)
			require.NoError(t, err)
			expected[number] = string(entry.Value)
			stopWorker := eventstest.StartWorker(t, f.Run)
			f.waitUntilCurrent()
			stopWorker()
		}
		_, cursor, err := f.readCursor(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, cursor.GenerationIDs)
	})
}
