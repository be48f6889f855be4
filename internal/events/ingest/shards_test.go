package ingest

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestNewShardInsertsItsEventsAfterThoseOfItsSource(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f, session := newFixture(t, cluster), eventstest.NewSession(1, "ada", time.Now(), time.Hour)
		eventstest.CommitEvents(t, f.client, "math", session[0])
		eventstest.CommitEvents(t, storetest.AddFirstShard(t, f.client).GetClient(), "math", session[1])
		_, err := f.client.GetShards().ReadCount(t.Context())
		require.NoError(t, err)
		// A shard that a restore has dropped leaves its cursor.
		_, dropped, err := f.selectShard(1).readCursor(t.Context())
		require.NoError(t, errors.Join(err, f.tables.InsertEvents(t.Context(), &dropped, nil)))
		eventstest.StartWorker(t, f.selectShard(1).serveOutbox)
		require.Eventually(t, func() bool {
			records, _ := f.outbox.ReadPage(t.Context(), "")
			return slices.ContainsFunc(records, events.Record.IsBarrier)
		}, testTimeout, testInterval, "the shard does not wait for its source")
		_, cursor, err := f.selectShard(1).readCursor(t.Context())
		require.NoError(t, err)
		cursor.SourceVersions = map[string]uint64{events.GetStoreID(cursor.OutboxID): store.NewVersion(store.FirstGeneration, 1)}
		require.ErrorIs(t, f.tables.InsertEvents(t.Context(), &cursor, nil), eventdb.ErrCursorChanged)

		eventstest.StartWorker(t, f.serveOutbox)
		f.requireHistory(2, "ada left")
		queued, err := f.tables.ListBacklog(t.Context(), 0, 1)
		require.NoError(t, err)
		require.Contains(t, queued[0].JSON, `"kind":"joined"`)
	})
}

func TestWaitForOneMeetingIncludesErasures(t *testing.T) {
	t.Parallel()
	f, joinTime := newFixture(t, &config.Cluster{Directory: t.TempDir()}), time.Now().Add(-time.Hour)
	eventstest.CommitEvents(t, storetest.AddFirstShard(t, f.client).GetClient(), "math", eventstest.NewSession(1, "ada", joinTime, time.Minute)...)
	stopGlobalWorker := eventstest.StartWorker(t, f.serveOutbox)
	_, err := f.client.GetShards().ReadCount(t.Context())
	require.NoError(t, err)
	eventstest.StartWorker(t, f.selectShard(1).serveOutbox)
	f.waitUntilCurrent()
	stopGlobalWorker()
	f.addFleetChange(roster.Event{Detail: eventdb.ActionErase, ParticipantID: "ada", UnixMs: joinTime.UnixMilli()})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, f.WaitUntilCurrent(ctx, "math"), "the database lacks the erasure")

	eventstest.StartWorker(t, f.serveOutbox)
	require.NoError(t, f.WaitUntilCurrent(t.Context(), "math"))
	sessions, err := f.tables.ListSessions(t.Context(), eventdb.Filter{}, nil, 1)
	require.NoError(t, err)
	require.Empty(t, sessions)
}
