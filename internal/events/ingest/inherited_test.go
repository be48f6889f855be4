package ingest

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// recordSummary does what a restore or bootstrap with generation 2 does.
func (f fixture) recordSummary() {
	summary, err := f.tables.ReadSummary(f.t.Context())
	require.NoError(f.t, err)
	require.NoError(f.t, f.outbox.RecordInherited(f.t.Context(), 2, summary))
}

// copyAndReconnect is copyDatabase for a stopped worker. The result has no connection to the killed server, whose failure could repeat a gap's record.
func (f fixture) copyAndReconnect(t *testing.T, server *databasetest.Server, source, target string) fixture {
	copyDatabase(t, server, source, target)
	return fixture{New(f.client, eventdb.New(databasetest.Open(t, server.GetCluster())), f.logger, prometheus.NewRegistry()), t}
}

func (f fixture) listFleetActions(prefix string) []string {
	f.waitUntilCurrent()
	actions, err := f.tables.ListFleetActions(f.t.Context(), prefix)
	require.NoError(f.t, err)
	return actions
}

func TestFailoverToStandbyFromBeforeNewGenerationKeepsErasureAndReportsGap(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isBootstrap, usesPrimary bool }{
		"restore": {false, false}, "restore and use": {false, true}, "bootstrap": {true, false}, "bootstrap and use": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, startTime := databasetest.StartPostgreSQL(t), time.Now().Truncate(time.Second)
			f, standbyDirectory := newFixture(t, server.GetCluster()), server.GetDataDirectory()+".standby"
			stopWorker := eventstest.StartWorker(t, f.Run)
			f.commitSession("ada")
			f.commitSession("bo")
			f.requireHistory(4, "ada left", "bo left")
			stopWorker()
			f = f.copyAndReconnect(t, server, server.GetDataDirectory(), standbyDirectory)
			stopWorker = eventstest.StartWorker(t, f.Run)
			f.addFleetChange(roster.Event{Detail: eventdb.ActionErase, ParticipantID: "ada", UnixMs: time.Now().UnixMilli()})
			requireErasure := func() {
				require.Len(t, f.listFleetActions(eventdb.ActionErase), 1)
				require.NoError(t, f.tables.CompleteErasures(t.Context()))
				f.requireHistory(2, "bo left")
			}
			requireErasure()
			stopWorker()
			if test.isBootstrap {
				f = newFixture(t, server.GetCluster())
			}
			f.replaceGeneration(2, discardRecords)
			if test.usesPrimary {
				stopWorker = eventstest.StartWorker(t, f.Run)
				requireErasure()
				require.Empty(t, f.listFleetActions(eventdb.ActionGap))
				stopWorker()
			} else {
				f.recordSummary()
			}

			f = f.copyAndReconnect(t, server, standbyDirectory, server.GetDataDirectory())
			// The second term must not report the gap again.
			for range 2 {
				stopWorker = eventstest.StartWorker(t, f.Run)
				requireErasure()
				actions := f.listFleetActions(eventdb.ActionGap)
				require.Len(t, actions, 1)
				gapStartTime, gapEndTime, err := eventdb.ParseGap(actions[0])
				require.NoError(t, err)
				require.WithinRange(t, gapStartTime, startTime, gapEndTime)
				stopWorker()
			}
			require.EqualValues(t, 1, testutil.ToFloat64(f.gapCount))
		})
	}
}

func TestFailoverThatLosesEventsOfDroppedShardReportsGap(t *testing.T) {
	t.Parallel()
	server := databasetest.StartPostgreSQL(t)
	f, standbyDirectory := newFixture(t, server.GetCluster()), server.GetDataDirectory()+".standby"
	_, global, err := f.readCursor(t.Context())
	require.NoError(t, err)
	dropped := eventdb.Cursor{OutboxID: events.FormatOutboxID(global.OutboxID, 1), Inserted: events.Watermark{Position: events.Position{1: 9}}}
	require.NoError(t, f.tables.InsertEvents(t.Context(), &dropped, nil))
	f = f.copyAndReconnect(t, server, server.GetDataDirectory(), standbyDirectory)
	dropped.Inserted.Position = events.Position{1: 10}
	require.NoError(t, f.tables.InsertEvents(t.Context(), &dropped, nil))
	f.replaceGeneration(2)
	stopWorker := eventstest.StartWorker(t, f.Run)
	require.Empty(t, f.listFleetActions(eventdb.ActionGap))
	stopWorker()
	f = f.copyAndReconnect(t, server, standbyDirectory, server.GetDataDirectory())
	eventstest.StartWorker(t, f.Run)
	require.Len(t, f.listFleetActions(eventdb.ActionGap), 1)
}

// The replaced store's clock was ahead, so only the generation shows that the second session follows the erasure.
func TestRefillKeepsSessionThatFollowsInheritedErasure(t *testing.T) {
	t.Parallel()
	f, fastUnixMs := newFixture(t, &config.Cluster{Directory: t.TempDir()}), time.Now().AddDate(0, 0, 1).UnixMilli()
	const fastRevision = 1 << 30
	eventstest.CommitEvents(t, f.client, "earlier", eventstest.NewSession(1, "ada", time.UnixMilli(fastUnixMs), time.Hour)...)
	f.replaceGeneration(2)
	require.NoError(t, f.outbox.RecordInherited(t.Context(), 2, events.DatabaseSummary{
		Watermarks: map[string]events.Watermark{"lost": {Position: events.Position{1: fastRevision + 1}}},
		Erasures: []events.StoredEvent{{
			RosterKey: events.FleetID, RosterVersion: store.NewVersion(1, fastRevision+1),
			Event:   roster.Event{Kind: events.KindChanged, Detail: eventdb.ActionErase, ParticipantID: "ada", UnixMs: fastUnixMs},
			Erasure: &events.ErasureScope{Versions: []uint64{store.NewVersion(1, fastRevision)}, UntilUnixMs: fastUnixMs},
		}},
	}))
	// These fill the first batch.
	committed := eventstest.NewSession(1, "ada", time.Now(), time.Hour)
	for index := range minBatchEventCount {
		committed = append(committed, eventstest.NewSession(1, strconv.Itoa(index), time.Now(), time.Hour)...)
	}
	eventstest.ApplyOperations(t, f.client, eventstest.NewPut(t, 2, "later", committed...))
	eventstest.StartWorker(t, f.Run)
	f.waitUntilCurrent()
	sessions, err := f.tables.ListSessions(t.Context(), eventdb.Filter{ParticipantID: "ada"}, nil, 10)
	require.NoError(t, err)
	require.Len(t, sessions, 1)
	require.Equal(t, "later", sessions[0].MeetingID)
}

// The controllers limit their reports after a start with a fast clock, but the insertions have that clock's time.
func TestLastTimeOfHistoryIsLimitedByTheStorePeak(t *testing.T) {
	t.Parallel()
	f, reportedTime := newFixture(t, &config.Cluster{Directory: t.TempDir()}), time.Now().AddDate(0, 0, -100)
	require.NoError(t, f.client.ReportClock(t.Context(), "global-1", reportedTime))
	eventstest.StartWorker(t, f.Run)
	f.commitSession("ada")
	f.requireHistory(2, "ada left")
	content, err := f.tables.ReadContent(t.Context())
	require.NoError(t, err)
	require.Equal(t, reportedTime.UnixMilli(), content.GetLastUnixMs())
}
