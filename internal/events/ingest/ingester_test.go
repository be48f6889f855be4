package ingest

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const testTimeout, testInterval = 2 * time.Minute, 20 * time.Millisecond

type fixture struct {
	*Ingester
	t testing.TB
}

func newFixture(t testing.TB, cluster *config.Cluster) fixture {
	client := storetest.Connect(t, storetest.StartMember(t))
	require.NoError(t, client.ReportClock(t.Context(), "global-1", time.Now()))
	return fixture{New(client, eventdb.New(databasetest.Open(t, cluster)), slog.New(slog.DiscardHandler), prometheus.NewRegistry()), t}
}

func (f fixture) commitSession(participantID string) {
	eventstest.CommitEvents(f.t, f.client, "math", eventstest.NewSession(1, participantID, time.Now(), time.Hour)...)
}

// commitMember stores a roster with one member, and returns the join.
func (f fixture) commitMember(participantID string) roster.Event {
	committer := store.NewCommitter(f.client, store.CommitterOptions{})
	defer committer.Close()
	r, statuses := roster.New(roster.State{}, roster.Options{}, 0), make(chan roster.CommitStatus, 1)
	join := &roster.Join{Member: signaling.Member{Index: r.ReserveIndex(), Role: signaling.RoleTeacher}}
	require.Nil(f.t, r.Submit(0, &roster.Request{Origin: roster.Origin{ParticipantID: participantID, SessionID: "session"}, ID: 1, Join: join}))
	commit := r.BeginCommit(time.Now())
	rosterstore.New(committer).Commit(participantID, storetest.SetOwner(f.t, f.client, participantID, "owner"), commit, func(status roster.CommitStatus, _ uint64) { statuses <- status })
	require.Equal(f.t, roster.StatusApplied, <-statuses)
	return commit.Events[0]
}

func (f fixture) addFleetChange(change roster.Event) {
	change.Kind = events.KindChanged
	require.NoError(f.t, f.outbox.AddChanges(f.t.Context(), []events.StoredEvent{{RosterKey: events.FleetID, Event: change}}))
}

// replaceGeneration writes the keys that a restore does.
func (f fixture) replaceGeneration(number uint64, further ...clientv3.Op) {
	eventstest.ApplyOperations(f.t, f.client, append(further, clientv3.OpPut(store.GenerationKey, store.FormatGeneration(number)), clientv3.OpPut(store.GenerationIDKey, rand.Text()))...)
}

func (f fixture) waitUntilCurrent() {
	// A call fails if it uses a connection to a database process that was killed.
	require.Eventually(f.t, func() bool { return f.WaitUntilCurrent(f.t.Context()) == nil }, testTimeout, testInterval)
}

// requireHistory takes "PARTICIPANT END_REASON" for each session.
func (f fixture) requireHistory(expectedEventCount int, expectedSessions ...string) {
	f.t.Helper()
	f.waitUntilCurrent()
	sessions, err := f.tables.ListSessions(f.t.Context(), eventdb.Filter{}, nil, math.MaxInt32)
	require.NoError(f.t, err)
	var labels []string
	for _, session := range sessions {
		labels = append(labels, session.ParticipantID+" "+session.EndReason)
	}
	require.Equal(f.t, slices.Sorted(slices.Values(expectedSessions)), slices.Sorted(slices.Values(labels)))
	eventCount, err := f.tables.CountBacklog(f.t.Context())
	require.NoError(f.t, err)
	require.EqualValues(f.t, expectedEventCount, eventCount)
}

func (f fixture) isOutboxEmpty() bool {
	records, err := f.outbox.ReadPage(f.t.Context(), "")
	return err == nil && !slices.ContainsFunc(records, func(record events.Record) bool { return !record.IsBarrier() })
}

func (f fixture) compactStore() {
	_, err := f.outbox.WriteBarrier(f.t.Context())
	require.NoError(f.t, err)
	version, err := f.outbox.WriteBarrier(f.t.Context())
	require.NoError(f.t, err)
	require.NoError(f.t, f.client.Attempt(f.t.Context(), func(_ context.Context, member *clientv3.Client) error {
		_, err := member.Compact(f.t.Context(), store.GetRevision(version), clientv3.WithCompactPhysical())
		return err
	}))
}

func TestOutageOfDatabaseOnlyDelaysEvents(t *testing.T) {
	t.Parallel()
	server := databasetest.StartPostgreSQL(t)
	f := newFixture(t, server.GetCluster())
	f.MaintenanceInterval = testInterval
	eventstest.StartWorker(t, f.Run)
	f.commitSession("before")
	f.requireHistory(2, "before left")
	server.Kill()
	f.commitSession("during")
	require.Error(t, f.WaitUntilCurrent(t.Context()))
	require.Eventually(t, func() bool { return testutil.ToFloat64(f.failureCount) > 1 }, testTimeout, testInterval)
	f.compactStore()
	server.Start()
	f.requireHistory(4, "before left", "during left")
	require.Eventually(t, f.isOutboxEmpty, testTimeout, testInterval)
	require.Zero(t, testutil.ToFloat64(f.gapCount))
}

// copyDatabase replaces the directory target with a copy of source, while server is stopped.
func copyDatabase(t *testing.T, server *databasetest.Server, source, target string) {
	server.Kill()
	require.NoError(t, os.RemoveAll(target))
	require.NoError(t, exec.Command("cp", "-pR", source, target).Run())
	server.Start()
}

func TestDatabaseThatWentBackInTimeIsRefilledOrReportsGap(t *testing.T) {
	t.Parallel()
	server := databasetest.StartPostgreSQL(t)
	f, backupDirectory := newFixture(t, server.GetCluster()), server.GetDataDirectory()+".backup"
	stopWorker := eventstest.StartWorker(t, f.Run)
	session := eventstest.NewSession(1, "ada", time.Now(), time.Hour)
	f.requireHistory(0)
	eventstest.CommitEvents(t, f.client, "math", session[0])
	f.requireHistory(1, "ada ")
	copyDatabase(t, server, server.GetDataDirectory(), backupDirectory)
	eventstest.CommitEvents(t, f.client, "math", session[1])
	f.requireHistory(2, "ada left")

	f.compactStore()
	copyDatabase(t, server, backupDirectory, server.GetDataDirectory())
	f.requireHistory(2, "ada left")
	require.Zero(t, testutil.ToFloat64(f.gapCount))

	stopWorker()
	f.MaintenanceInterval = testInterval
	stopWorker = eventstest.StartWorker(t, f.Run)
	require.Eventually(t, f.isOutboxEmpty, testTimeout, testInterval)
	stopWorker()
	f.commitSession("bo")
	copyDatabase(t, server, backupDirectory, server.GetDataDirectory())
	// A command's ingester finds the gap.
	stopWorker = eventstest.StartWorker(t, New(f.client, f.tables, f.logger, nil).Run)
	f.requireHistory(3, "ada unknown", "bo left")
	stopWorker()
	eventstest.StartWorker(t, f.Run)
	f.requireHistory(3, "ada unknown", "bo left")
	require.EqualValues(t, 1, testutil.ToFloat64(f.gapCount))
	audit, err := f.tables.ListAudit(t.Context(), events.FleetID, nil, 10)
	require.NoError(t, err)
	require.Len(t, audit, 1)
	require.Regexp(t, `^history_gap:20\S+Z/20\S+Z$`, audit[0].Detail)
}

// restoreBesideStandby inserts a session that the standby lacks, and then writes a restore with restoreOperations. No worker runs afterwards.
func restoreBesideStandby(t *testing.T, restoreOperations ...clientv3.Op) (_ fixture, promoteStandby func()) {
	server := databasetest.StartPostgreSQL(t)
	f, standbyDirectory := newFixture(t, server.GetCluster()), server.GetDataDirectory()+".standby"
	stopWorker := eventstest.StartWorker(t, f.Run)
	f.requireHistory(0)
	copyDatabase(t, server, server.GetDataDirectory(), standbyDirectory)
	f.commitSession("ada")
	f.requireHistory(2, "ada left")
	stopWorker()
	f.replaceGeneration(2, restoreOperations...)
	return f, func() { copyDatabase(t, server, standbyDirectory, server.GetDataDirectory()) }
}

// discardRecords makes the backup precede every record of the outbox.
var discardRecords = clientv3.OpDelete("h/", clientv3.WithPrefix())

func TestFailoverToStandbyFromBeforeRestoreReportsGap(t *testing.T) {
	t.Parallel()
	startTime := time.Now().Truncate(time.Second)
	f, promoteStandby := restoreBesideStandby(t, discardRecords)
	eventstest.StartWorker(t, f.Run)
	f.requireHistory(2, "ada left")
	require.Zero(t, testutil.ToFloat64(f.gapCount))
	promoteStandby()
	f.requireHistory(0)
	require.Positive(t, testutil.ToFloat64(f.gapCount), "the lost session has no gap")
	actions, err := f.tables.ListFleetActions(t.Context(), eventdb.ActionGap)
	require.NoError(t, err)
	require.NotEmpty(t, actions)
	_, endTime, err := eventdb.ParseGap(actions[0])
	require.NoError(t, err)
	require.WithinRange(t, endTime, startTime, time.Now())
}

func TestFailoverAfterRestoreOfCompleteBackupIsRefilledWithoutGap(t *testing.T) {
	t.Parallel()
	f, promoteStandby := restoreBesideStandby(t)
	eventstest.StartWorker(t, f.Run)
	f.requireHistory(2, "ada left")
	promoteStandby()
	f.requireHistory(2, "ada left")
	require.Zero(t, testutil.ToFloat64(f.gapCount))
}

func TestFailoverBeforeRestoredStoreReachesPrimaryReportsGap(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "failover-after-restore-has-no-gap", "the lost session has no gap", func(t *testing.T) {
		f, promoteStandby := restoreBesideStandby(t, discardRecords)
		promoteStandby()
		eventstest.StartWorker(t, f.Run)
		f.requireHistory(0)
		require.Positive(t, testutil.ToFloat64(f.gapCount), "the lost session has no gap")
	})
}

func TestRestoreOfStoreDoublesNoEventAndCorrectsOpenSessions(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		// A migrated store has members without a join event.
		f.commitMember("migrated")
		eventstest.ApplyOperations(t, f.client, clientv3.OpDelete("h/", clientv3.WithPrefix()))
		eventstest.StartWorker(t, f.Run)
		leave := f.commitMember("returning")
		leave.Kind, leave.UnixMs, leave.Detail = roster.EventLeft, leave.UnixMs+1, "left"
		f.commitMember("late")
		f.requireHistory(2, "migrated ", "returning ", "late ")
		eventstest.CommitEvents(t, f.client, "returning", leave)
		f.requireHistory(3, "migrated ", "returning left", "late ")

		// The backup has "returning" as a member, and lacks "late".
		eventstest.ApplyOperations(t, f.client, clientv3.OpPut(store.GenerationKey, store.FormatGeneration(2)),
			clientv3.OpDelete(store.GetRosterPrefix("late"), clientv3.WithPrefix()), clientv3.OpDelete("h/late/", clientv3.WithPrefix()))
		f.requireHistory(4, "migrated ", "returning left", "late unknown")
		leave.UnixMs, leave.Detail = leave.UnixMs+60_000, "expired"
		eventstest.CommitEvents(t, f.client, "returning", leave)
		f.requireHistory(4, "migrated ", "returning left", "late unknown")
		require.Zero(t, testutil.ToFloat64(f.gapCount))
		backlog, err := f.tables.ListBacklog(t.Context(), 0, 4)
		require.NoError(t, err)
		require.Regexp(t, `"kind":"left".*"participant_id":"late".*"end_reason":"unknown"`, backlog[3].JSON)
	})
}

func TestRestoreOfNewerBackupReopensSessionThatAnOlderOneEnded(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		eventstest.StartWorker(t, f.Run)
		leave := f.commitMember("ada")
		leave.Kind, leave.UnixMs, leave.Detail = roster.EventLeft, leave.UnixMs+60_000, "left"
		f.requireHistory(1, "ada ")
		records, err := f.client.Read(t.Context(), store.GetRosterPrefix("ada"))
		require.NoError(t, err)
		f.replaceGeneration(2, clientv3.OpDelete(store.GetRosterPrefix("ada"), clientv3.WithPrefix()), clientv3.OpDelete("h/ada/", clientv3.WithPrefix()))
		f.requireHistory(2, "ada unknown")

		var puts []clientv3.Op
		for _, entry := range records.Entries {
			puts = append(puts, clientv3.OpPut(entry.Key, string(entry.Value)))
		}
		f.replaceGeneration(3, puts...)
		f.requireHistory(2, "ada ")
		eventstest.CommitEvents(t, f.client, "ada", leave)
		f.requireHistory(3, "ada left")
	})
}

func TestLeaveBeforeReconciliationReplacesUnknownEnd(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		stopWorker := eventstest.StartWorker(t, f.Run)
		leave := f.commitMember("ada")
		leave.Kind, leave.UnixMs, leave.Detail = roster.EventLeft, leave.UnixMs+60_000, "left"
		f.requireHistory(1, "ada ")
		f.replaceGeneration(2, clientv3.OpDelete(store.GetRosterPrefix("ada"), clientv3.WithPrefix()), clientv3.OpDelete("h/ada/", clientv3.WithPrefix()))
		f.requireHistory(2, "ada unknown")

		// The member of the newer backup leaves while no ingester runs, so no reconciliation sees it in a roster.
		stopWorker()
		f.replaceGeneration(3)
		eventstest.CommitEvents(t, f.client, "ada", leave)
		eventstest.StartWorker(t, f.Run)
		f.requireHistory(3, "ada left")
		leave.Detail = "expired"
		eventstest.CommitEvents(t, f.client, "ada", leave)
		f.requireHistory(3, "ada left")
	})
}

func TestErasedSessionReturnsNeitherAtRestoreNorAtItsEnd(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		eventstest.StartWorker(t, f.Run)
		leave := f.commitMember("ada")
		leave.Kind, leave.UnixMs, leave.Detail = roster.EventLeft, leave.UnixMs+1, "expired"
		f.requireHistory(1, "ada ")
		f.addFleetChange(roster.Event{Detail: eventdb.ActionErase, ParticipantID: "ada", UnixMs: leave.JoinUnixMs})
		f.waitUntilCurrent()
		require.NoError(t, f.tables.EraseParticipant(t.Context(), "ada"))
		eventstest.ApplyOperations(t, f.client, clientv3.OpPut(store.GenerationKey, store.FormatGeneration(2)))
		f.requireHistory(0)
		eventstest.CommitEvents(t, f.client, "ada", leave)
		f.requireHistory(0)

		laterSession := eventstest.NewSession(1, "ada", time.Now(), time.Hour)
		eventstest.CommitEvents(t, f.client, "art", laterSession[0])
		f.requireHistory(1, "ada ")
		eventstest.CommitEvents(t, f.client, "art", laterSession[1])
		f.commitSession("ada")
		f.requireHistory(4, "ada left", "ada left")
	})
}

// An upgrade that follows a rollback starts a new outbox.
func TestNewOutboxEndsOpenSessionsOfPreviousOne(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		previous := newFixture(t, cluster)
		stopWorker := eventstest.StartWorker(t, previous.Run)
		// The join gets a higher revision than any of the next store.
		for range 20 {
			previous.waitUntilCurrent()
		}
		previous.commitMember("ada")
		previous.requireHistory(1, "ada ")
		stopWorker()
		next := newFixture(t, cluster)
		_, _, err := next.readCursor(t.Context())
		require.ErrorContains(t, err, "another store with generation 1")
		// The rollback's restore has raised the generation.
		next.replaceGeneration(2)
		eventstest.StartWorker(t, next.Run)
		next.requireHistory(2, "ada unknown")
	})
}

func TestCompetingWorkersInsertEachEventOnceAndInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, databasetest.StartPostgreSQL(t).GetCluster())
	var expectedSessions []string
	commitSessions := func(sessionCount int) {
		var joins, leaves []clientv3.Op
		for index := range sessionCount {
			participantID := fmt.Sprint("s", len(expectedSessions))
			session, meetingID := eventstest.NewSession(1, participantID, time.Now(), time.Hour), fmt.Sprint("class-", index)
			joins, leaves = append(joins, eventstest.NewPut(t, 1, meetingID, session[0])), append(leaves, eventstest.NewPut(t, 1, meetingID, session[1]))
			expectedSessions = append(expectedSessions, participantID+" left")
		}
		eventstest.ApplyOperations(t, f.client, joins...)
		eventstest.ApplyOperations(t, f.client, leaves...)
	}
	for range 3 {
		commitSessions(maxBatchEventCount / 5)
	}
	// They ignore the election, as a paused holder of the lease does.
	for range 3 {
		eventstest.StartWorker(t, func(ctx context.Context) {
			for clock.Sleep(ctx, testInterval) {
				_ = f.runTerm(ctx)
			}
		})
	}
	for range 5 {
		f.waitUntilCurrent()
		commitSessions(50)
		f.compactStore()
	}
	f.requireHistory(2*len(expectedSessions), expectedSessions...)
}

func TestOtherDatabaseGetsNoEventUntilItIsAttached(t *testing.T) {
	t.Parallel()
	f := newFixture(t, &config.Cluster{Directory: t.TempDir()})
	_, _, err := f.readCursor(t.Context())
	require.NoError(t, err)
	other := fixture{New(f.client, eventdb.New(databasetest.Open(t, &config.Cluster{Directory: t.TempDir()})), f.logger, nil), t}
	f.commitSession("ada")
	require.ErrorIs(t, other.runTerm(t.Context()), events.ErrOtherDatabase)
	require.ErrorIs(t, other.WaitUntilCurrent(t.Context()), events.ErrOtherDatabase)
	databaseID, err := other.tables.ReadDatabaseID(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.outbox.AttachDatabase(t.Context(), databaseID))
	eventstest.StartWorker(t, other.Run)
	other.requireHistory(2, "ada left")
}

// requireAccess expects that a read and a write of tables return expected.
func requireAccess(t *testing.T, tables *eventdb.Tables, expected error) {
	t.Helper()
	_, err := tables.FindRecording(t.Context(), "absent")
	require.ErrorIs(t, err, expected)
	require.ErrorIs(t, tables.RecordSender(t.Context(), time.Now()), expected)
}

func TestHistoryContinuesInPostgreSQLAfterImport(t *testing.T) {
	t.Parallel()
	embeddedPath := filepath.Join(t.TempDir(), "history.db")
	f := newFixture(t, &config.Cluster{History: config.History{EmbeddedFile: embeddedPath}})
	stopWorker := eventstest.StartWorker(t, f.Run)
	f.commitSession("before")
	f.requireHistory(2, "before left")
	stopWorker()
	source, copyPath := databasetest.Open(t, &config.Cluster{History: config.History{EmbeddedFile: embeddedPath}}), embeddedPath+".copy"
	require.NoError(t, source.WriteSnapshot(t.Context(), copyPath))
	gatewayTables, recorderTables := eventdb.NewAttached(source, f.outbox), eventdb.NewUsed(source)
	f.commitSession("during")
	opened := databasetest.Open(t, databasetest.StartPostgreSQL(t).GetCluster())
	moved := fixture{New(f.client, eventdb.New(opened), f.logger, nil), t}
	require.ErrorIs(t, moved.runTerm(t.Context()), events.ErrOtherDatabase)
	for tables, expected := range map[*eventdb.Tables]error{
		gatewayTables: nil, recorderTables: nil, eventdb.NewAttached(opened, f.outbox): events.ErrOtherDatabase, eventdb.NewUsed(opened): events.ErrOtherDatabase,
	} {
		requireAccess(t, tables, expected)
	}
	_, err := opened.ImportEmbedded(t.Context(), embeddedPath+".absent")
	require.ErrorContains(t, err, "history.db.absent")
	_, err = opened.ImportEmbedded(t.Context(), embeddedPath)
	require.NoError(t, err)
	requireAccess(t, recorderTables, database.ErrRetired)
	requireAccess(t, gatewayTables, database.ErrRetired)
	eventstest.StartWorker(t, moved.Run)
	moved.requireHistory(4, "before left", "during left")
	requireAccess(t, eventdb.NewAttached(databasetest.Open(t, &config.Cluster{History: config.History{EmbeddedFile: copyPath}}), f.outbox), events.ErrOtherDatabase)
	_, err = opened.ImportEmbedded(t.Context(), embeddedPath)
	require.ErrorContains(t, err, "already has a history")
}

func TestWrongClocksOfControllersDeleteNoEvent(t *testing.T) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		f := newFixture(t, cluster)
		require.NoError(t, f.client.ReportClock(t.Context(), "global-1", time.Now().AddDate(-5, 0, 0)))
		f.commitSession("ada")
		eventstest.StartWorker(t, f.Run)
		f.waitUntilCurrent()
		require.NoError(t, f.client.ReportClock(t.Context(), "global-1", time.Now().AddDate(5, 0, 0)))
		require.NoError(t, f.deleteExpiredRows(t.Context()))
		f.requireHistory(2, "ada left")
	})
}
