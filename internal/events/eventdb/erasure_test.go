package eventdb

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// SQLite runs one write at a time.
func TestErasureIncludesRowOfOverlappingWrite(t *testing.T) {
	t.Parallel()
	tables := New(databasetest.Open(t, databasetest.StartPostgreSQL(t).GetCluster()))
	for _, write := range []struct {
		table, values  string
		runTransaction func(context.Context, func(*database.Transaction) error) error
	}{
		{"quality_summaries", "1, 1, 1, 'math', 'ada', ''", tables.database.RunTransaction},
		{"rejected_events", "'id', 1, 1, 400, 'ada', '', ''", tables.database.RunTransaction},
		{"webhook_events", "1, 1, 1, 1, 'id', 'ada', '', ''", tables.runExclusively},
	} {
		t.Run(write.table, func(t *testing.T) {
			erasureResult := make(chan error, 1)
			require.NoError(t, write.runTransaction(t.Context(), func(transaction *database.Transaction) error {
				_, err := transaction.ExecContext(t.Context(), "INSERT INTO "+write.table+" VALUES ("+write.values+")")
				go func() { erasureResult <- tables.EraseParticipant(t.Context(), "ada") }()
				for waiterCount := 0; err == nil && waiterCount == 0 && len(erasureResult) == 0; time.Sleep(time.Millisecond) {
					waiterCount, err = database.QueryValue[int](t.Context(), transaction, "SELECT count(*) FROM pg_locks WHERE NOT granted")
				}
				return err
			}))
			require.NoError(t, <-erasureResult)
			rowCount, err := database.QueryValue[int](t.Context(), tables.database, "SELECT count(*) FROM "+write.table)
			require.NoError(t, err)
			require.Zero(t, rowCount)
		})
	}
}

func newErasure(participantID string, untilTime time.Time) roster.Event {
	return roster.Event{Kind: events.KindChanged, Detail: ActionErase, ParticipantID: participantID, UnixMs: untilTime.UnixMilli()}
}

func (f *fixture) completeErasures() {
	for hadWork := true; hadWork; {
		var err error
		hadWork, err = f.ContinueErasures(f.t.Context())
		require.NoError(f.t, err)
	}
}

// Shards are inserted independently, and a scan inserts the fleet's records apart from those of the meetings.
func TestInsertedErasureCoversEarlierEventsInAnyOrder(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		erasureTime := startTime.Add(time.Minute)
		newEvents := func(participantID string, joinTime time.Time) []roster.Event {
			unixMs := joinTime.UnixMilli()
			return append(eventstest.NewSession(1, participantID, joinTime, time.Hour),
				roster.Event{Kind: roster.EventModerated, UnixMs: unixMs, ParticipantID: participantID, Name: "Name " + participantID},
				roster.Event{Kind: roster.EventModerated, UnixMs: unixMs, ActorID: participantID},
				roster.Event{Kind: roster.EventCaption, UnixMs: unixMs, LessonID: 1, ParticipantID: participantID, Detail: fmt.Sprintf(`{"start_unix_ms":%d}`, unixMs)})
		}
		for participantID, listBatches := range map[string]func(erasure, others []events.StoredEvent) [][]events.StoredEvent{
			"first": func(erasure, others []events.StoredEvent) [][]events.StoredEvent {
				return [][]events.StoredEvent{erasure, others}
			},
			"last": func(erasure, others []events.StoredEvent) [][]events.StoredEvent {
				return [][]events.StoredEvent{others, erasure}
			},
			"together": func(erasure, others []events.StoredEvent) [][]events.StoredEvent {
				return [][]events.StoredEvent{others[:1], slices.Concat(erasure, others[1:])}
			},
		} {
			meetingID := "class-" + participantID
			others := f.newCommit(meetingID, slices.Concat(newEvents(participantID, startTime), newEvents(participantID, erasureTime.Add(time.Millisecond)))...)
			for _, batch := range listBatches(f.newCommit(events.FleetID, newErasure(participantID, erasureTime)), others) {
				require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, batch))
				_, err := f.database.ExecuteStatement(t.Context(), "UPDATE webhook_state SET last_sequence_number = last_sequence_number + $1", 3*maxScannedEventCount)
				require.NoError(t, err)
			}
			f.completeErasures()
			// One session, two audit records, one caption and four webhook events are later than the erasure.
			rowCount, err := f.CountParticipantRows(t.Context(), participantID)
			require.NoError(t, err)
			require.EqualValues(t, 8, rowCount, participantID)
			sessions, err := f.ListSessions(t.Context(), Filter{MeetingID: meetingID}, nil, 10)
			require.NoError(t, err)
			require.Len(t, sessions, 1)
			require.Greater(t, sessions[0].JoinUnixMs, erasureTime.UnixMilli())
			require.Len(t, f.listAudit(meetingID), 4)
			require.Empty(t, f.listAudit(meetingID)[0].Name)
		}
	})
}

func TestNewestRetentionAppliesInAnyOrder(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		newChange := func(action string) []events.StoredEvent {
			return f.newCommit(events.FleetID, roster.Event{Kind: events.KindChanged, Detail: action})
		}
		older, newer, recordings := newChange("set_retention:48h0m0s"), newChange("set_retention:72h0m0s"), newChange("set_recording_retention:24h0m0s")
		for _, batch := range [][]events.StoredEvent{recordings, newer, older} {
			require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, batch))
		}
		for kind, expected := range map[RetentionKind]time.Duration{HistoryRetention: 3 * day, RecordingRetention: day} {
			retention, err := f.ReadRetention(t.Context(), kind)
			require.NoError(t, err)
			require.Equal(t, expected, retention)
		}
	})
}

func TestCompletionOfErasureKeepsWhatItsRefillKeeps(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.insertCommit(startTime, "earlier", eventstest.NewSession(1, "ada", startTime, time.Second)...)
		scope := &events.ErasureScope{Versions: []uint64{store.NewVersion(1, f.revision)}, UntilUnixMs: startTime.UnixMilli()}
		record := f.newCommit(events.FleetID, newErasure("ada", startTime.Add(time.Minute)))
		record[0].Erasure = scope
		require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, record))
		f.insertCommit(startTime, "later", eventstest.NewSession(1, "ada", startTime.Add(time.Hour), time.Second)...)
		require.NoError(t, f.EraseParticipant(t.Context(), "ada"))
		require.Equal(t, []string{"later ada left"}, f.listSessions(Filter{}))
		require.Len(t, f.listBacklog(), 2)
	})
}

// After a gap, the database lacks the join of a session that is still open.
func TestErasureSparesLaterSessionWhoseJoinIsLost(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		erasureTime := startTime.Add(time.Minute)
		f.insertCommit(erasureTime, events.FleetID, newErasure("ada", erasureTime))
		for meetingID, joinTime := range map[string]time.Time{"earlier": erasureTime, "later": erasureTime.Add(time.Millisecond)} {
			f.insertCommit(erasureTime, meetingID, eventstest.NewSession(1, "ada", joinTime, time.Hour)[1])
		}
		require.Equal(t, []string{"later ada left"}, f.listSessions(Filter{}))
		require.Len(t, f.listBacklog(), 1)

		members := f.newCommit("present", eventstest.NewSession(1, "ada", erasureTime.Add(time.Hour), time.Hour)[0])
		corrections, err := f.ListCorrections(t.Context(), &f.cursor, members, members[0].RosterVersion, func(string) bool { return true })
		require.NoError(t, err)
		require.Len(t, corrections, 1)
	})
}

// requireLegacyErasureOfOpenSession checks a session that b5090c41 has erased, whose gateway's clock was an hour ahead.
// Its tombstone has no row in erasure_versions.
func (f *fixture) requireLegacyErasureOfOpenSession() {
	_, err := f.database.ExecuteStatement(f.t.Context(), "INSERT INTO erasures VALUES ('ada', $1, 0, 0)", startTime.UnixMilli())
	require.NoError(f.t, err)
	session := eventstest.NewSession(1, "ada", startTime.Add(time.Hour), time.Hour)
	members := f.newCommit("math", session[0])
	corrections, err := f.ListCorrections(f.t.Context(), &f.cursor, members, members[0].RosterVersion, func(string) bool { return true })
	require.NoError(f.t, err)
	f.insertCommit(startTime, "math", session[1])
	require.Empty(f.t, f.listSessions(Filter{}), "the erased session is recorded again")
	require.Empty(f.t, corrections)
	require.Empty(f.t, f.listBacklog())
}

func TestLegacyErasureCoversOpenSessionOfFastClock(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.cursor.ReconciledGeneration = 1
		f.requireLegacyErasureOfOpenSession()

		// The upgrade inserts the records of the recent erasures again.
		f.insertCommit(startTime, events.FleetID, newErasure("ada", startTime))
		f.insertCommit(startTime, "art", eventstest.NewSession(1, "ada", startTime.Add(time.Hour), time.Hour)[1])
		require.Empty(t, f.listSessions(Filter{}))

		f.insertCommit(startTime, "later", eventstest.NewSession(1, "ada", startTime.Add(3*time.Hour), time.Hour)...)
		// reportGap resets ReconciledGeneration.
		f.cursor.ReconciledGeneration = 0
		f.insertCommit(startTime, "lost", eventstest.NewSession(1, "ada", startTime.Add(5*time.Hour), time.Hour)[1])
		require.Equal(t, []string{"later ada left", "lost ada left"}, f.listSessions(Filter{}))
	})
}

func TestLegacyErasureCoversOpenSessionOfFastClockAfterGap(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "upgrade-records-erased-session", "the erased session is recorded again", func(t *testing.T) {
		f := &fixture{Tables: New(databasetest.Open(t, &config.Cluster{Directory: t.TempDir()})), t: t}
		f.requireLegacyErasureOfOpenSession()
	})
}
