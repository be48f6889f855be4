package eventdb

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

const day, year = 24 * time.Hour, 365 * 24 * time.Hour

var startTime = time.Date(2030, 9, 2, 8, 0, 0, 0, time.UTC)

type fixture struct {
	*Tables
	t        *testing.T
	cursor   Cursor
	revision int64
}

func runWithTables(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	databasetest.RunWithEachEngine(t, func(t *testing.T, cluster *config.Cluster) {
		test(t, &fixture{Tables: New(databasetest.Open(t, cluster)), t: t})
	})
}

func (f *fixture) newCommit(rosterKey string, committed ...roster.Event) (batch []events.StoredEvent) {
	f.revision++
	for index, event := range committed {
		batch = append(batch, events.StoredEvent{Event: event, RosterKey: rosterKey, RosterVersion: store.NewVersion(1, f.revision), Index: index})
	}
	return batch
}

func (f *fixture) insertCommit(recordedTime time.Time, rosterKey string, committed ...roster.Event) {
	f.cursor.Inserted.UnixMs = recordedTime.UnixMilli()
	require.NoError(f.t, f.InsertEvents(f.t.Context(), &f.cursor, f.newCommit(rosterKey, committed...)))
}

// listSessions reads pages of two sessions, and returns "MEETING PARTICIPANT END_REASON" for each.
func (f *fixture) listSessions(filter Filter) (labels []string) {
	for after := (*SessionPosition)(nil); ; {
		sessions, err := f.ListSessions(f.t.Context(), filter, after, 2)
		require.NoError(f.t, err)
		if len(sessions) == 0 {
			return labels
		}
		for _, session := range sessions {
			labels, after = append(labels, fmt.Sprint(session.MeetingID, " ", session.ParticipantID, " ", session.EndReason)), &session.SessionPosition
		}
	}
}

func (f *fixture) listBacklog() []QueuedEvent {
	backlog, err := f.ListBacklog(f.t.Context(), math.MinInt64, 1000)
	require.NoError(f.t, err)
	return backlog
}

func (f *fixture) listAudit(meetingID string) []AuditEntry {
	entries, err := f.ListAudit(f.t.Context(), meetingID, nil, 1000)
	require.NoError(f.t, err)
	return entries
}

func (f *fixture) deliverBacklog() {
	require.NoError(f.t, f.ConfirmDelivery(f.t.Context(), f.listBacklog()))
	require.Empty(f.t, f.listBacklog())
}

func (f *fixture) requireQueueExpiry(confirmedTime time.Time, expectedDeletedCount, expectedDroppedCount int64) {
	f.t.Helper()
	deletedCount, droppedCount, err := f.ExpireQueue(f.t.Context(), confirmedTime, year, year)
	require.NoError(f.t, err)
	require.Equal(f.t, []int64{expectedDeletedCount, expectedDroppedCount}, []int64{deletedCount, droppedCount})
}

func TestRepeatedInsertionChangesNothing(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		// The first two sessions end in the millisecond in which all three begin.
		session := eventstest.NewSession(1, "ada", startTime, 0)
		batch := f.newCommit("math", session[0], session[1], session[0], session[1], session[0], roster.Event{Kind: roster.EventModerated, Detail: "lock"})
		staleCursor := f.cursor
		for range 2 {
			require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, batch))
			require.Equal(t, []string{"math ada left", "math ada left", "math ada "}, f.listSessions(Filter{}))
			require.Len(t, f.listBacklog(), len(batch))
			require.Len(t, f.listAudit("math"), 1)
		}
		require.ErrorIs(t, f.InsertEvents(t.Context(), &staleCursor, batch[:2]), ErrCursorChanged)
	})
}

func TestPartlyCommittedBatchShowsEachSessionOnce(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		session := eventstest.NewSession(1, "ada", startTime, time.Hour)
		// This order leaves the same two rows.
		f.insertCommit(startTime, "math", session[1], session[0])
		require.Equal(t, []string{"math ada left"}, f.listSessions(Filter{}))
	})
}

func TestFiltersSelectSessionsAndLessons(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.insertCommit(startTime, "school-1.math/1", append(eventstest.NewSession(1, "ada", startTime, time.Minute), eventstest.NewSession(1, "ada", startTime.Add(time.Minute), time.Hour)...)...)
		f.insertCommit(startTime, "school-1.math/2", eventstest.NewSession(2, "bo", startTime.Add(day), time.Hour)[0])
		f.insertCommit(startTime, "school-1_art", eventstest.NewSession(1, "ada", startTime.Add(-day), time.Hour)...)
		f.insertCommit(startTime, "school-12.math", eventstest.NewSession(1, "ada", startTime.Add(2*day), time.Hour)...)
		const first, second, art, other = "school-1.math ada left", "school-1.math bo ", "school-1_art ada left", "school-12.math ada left"
		for filter, expected := range map[*Filter][]string{
			{}:                            {art, first, first, second, other},
			{MeetingIDPrefix: "school-1"}: {first, first, second, art},
			{MeetingIDPrefix: "school-1", ParticipantID: "ada"}: {art, first, first},
			{MeetingID: "school-1.math", LessonID: 2}:           {second},
			{From: startTime, To: startTime.Add(day)}:           {first, first},
			{ParticipantID: "bo", To: startTime}:                nil,
		} {
			require.Equal(t, expected, f.listSessions(*filter), "%+v", filter)
		}
		lessons, err := f.ListLessons(t.Context(), Filter{MeetingIDPrefix: "school-1"}, &LessonPosition{startTime.Add(-day).UnixMilli(), "school-1_art", 1}, 10)
		require.NoError(t, err)
		require.Equal(t, []Lesson{
			{LessonPosition{startTime.UnixMilli(), "school-1.math", 1}, startTime.Add(61 * time.Minute).UnixMilli(), false, 1},
			{LessonPosition{startTime.Add(day).UnixMilli(), "school-1.math", 2}, startTime.Add(day).UnixMilli(), true, 1},
		}, lessons)
		attended, err := f.ListLessons(t.Context(), Filter{ParticipantID: "bo"}, nil, 10)
		require.NoError(t, err)
		require.Equal(t, lessons[1:], attended)
	})
}

func TestPrefixSelectsTheMeetingsOfItsToken(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		meetingIDs := []string{"s1"}
		for character := range rune(128) {
			if meetingID := "s1" + string(character) + "z"; auth.ValidateID("", meetingID) == nil {
				meetingIDs = append(meetingIDs, meetingID, meetingID+".a", meetingID+"Z.a", meetingID+strings.Repeat("z", 28)+".a", meetingID+strings.Repeat("z", 29)+".a")
			}
		}
		slices.Sort(meetingIDs)
		for _, meetingID := range meetingIDs {
			f.insertCommit(startTime, meetingID, eventstest.NewSession(1, "ada", startTime, time.Hour)...)
		}
		for _, prefix := range []string{"s", "s1", "s1_", "s1-", "s1-z", "S1"} {
			for _, excludedNames := range [][]string{nil, {"s1-z", "s1_" + strings.Repeat("z", 29)}} {
				var expected []string
				for _, meetingID := range meetingIDs {
					if auth.MatchesMeetingPrefix(meetingID, prefix) && !auth.IsSchoolMeeting(meetingID, excludedNames) {
						expected = append(expected, meetingID+" ada left")
					}
				}
				require.Equal(t, expected, f.listSessions(Filter{MeetingIDPrefix: prefix, ExcludedSchoolNames: excludedNames}), "%s %q", prefix, excludedNames)
			}
		}
	})
}

func TestLessonExpiresWholeByItsRecordedTime(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		earlyTime, lateTime := startTime.Add(-time.Minute), startTime.Add(time.Minute)
		f.insertCommit(earlyTime, "fast-clock", append(eventstest.NewSession(1, "ada", startTime.Add(year), time.Hour), roster.Event{Kind: roster.EventModerated, UnixMs: startTime.Add(year).UnixMilli()})...)
		f.insertCommit(lateTime, "slow-clock", append(eventstest.NewSession(1, "ada", startTime.Add(-year), time.Hour), roster.Event{Kind: roster.EventModerated})...)
		f.insertCommit(earlyTime, "long", eventstest.NewSession(1, "ada", earlyTime, time.Second)...)
		f.insertCommit(lateTime, "long", eventstest.NewSession(1, "bo", earlyTime, time.Hour)...)
		f.insertCommit(earlyTime, "running", append(eventstest.NewSession(1, "cy", earlyTime, time.Second), eventstest.NewSession(1, "di", earlyTime, time.Second)[0])...)
		deletedCount, err := f.DeleteBefore(t.Context(), startTime)
		require.NoError(t, err)
		require.EqualValues(t, 2, deletedCount)
		require.Equal(t, []string{"slow-clock ada left", "long ada left", "long bo left", "running cy left", "running di "}, f.listSessions(Filter{}))
		require.Empty(t, f.listAudit("fast-clock"))
		require.Len(t, f.listAudit("slow-clock"), 1)
	})
}

func TestErasureLeavesOnlyItsOwnRecord(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.insertCommit(startTime, "math", append(eventstest.NewSession(1, "ada", startTime, time.Hour), eventstest.NewSession(1, "ada", startTime.Add(day), 0)[0], eventstest.NewSession(1, "bo", startTime, 0)[0],
			roster.Event{Kind: roster.EventModerated, ParticipantID: "ada", Name: "Name ada", ActorID: "bo"}, roster.Event{Kind: roster.EventModerated, ActorID: "ada"})...)
		f.insertCommit(startTime, events.FleetID, roster.Event{Kind: events.KindChanged, Detail: ActionErase, ParticipantID: "ada"})
		require.NoError(t, f.SetAside(t.Context(), f.listBacklog()[0], 400))
		err := f.EraseParticipant(t.Context(), "ada")
		require.NoError(t, err)
		rejected, err := f.ListRejected(t.Context(), "", 10)
		require.NoError(t, err)
		_, _, err = f.ContinueCommand(t.Context(), NewReplayCommand(startTime))
		require.NoError(t, err)
		require.Equal(t, []string{"math bo "}, f.listSessions(Filter{}))
		require.Len(t, f.listAudit("math"), 2)
		require.NotContains(t, fmt.Sprint(f.listAudit("math"), f.listBacklog(), rejected), "ada")
		require.Equal(t, "ada", f.listAudit(events.FleetID)[0].ParticipantID)
	})
}

func TestReplayIncludesEventsBeforeSlowClusterClock(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		for _, offset := range []time.Duration{-day, 0, -2 * day, -2 * day, -2 * day} {
			f.insertCommit(startTime.Add(offset), "math", roster.Event{Kind: roster.EventModerated, UnixMs: startTime.Add(offset).UnixMilli()})
		}
		f.deliverBacklog()
		backlogCount, _, err := f.ContinueCommand(t.Context(), NewReplayCommand(startTime))
		require.NoError(t, err)
		require.EqualValues(t, 4, backlogCount)
		require.Len(t, f.listBacklog(), 4)
	})
}

func TestQueueExpiresWhileClockStaysFast(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.RecordSender(t.Context(), startTime))
		f.insertCommit(startTime, "math", eventstest.NewSession(1, "ada", startTime.Add(10*year), time.Hour)...)
		f.deliverBacklog()
		f.insertCommit(startTime, "math", eventstest.NewSession(1, "bo", startTime.Add(10*year), time.Hour)...)
		f.requireQueueExpiry(startTime.Add(2*day), 0, 0)
		f.requireQueueExpiry(startTime.Add(60*day), 2, 0)
		f.requireQueueExpiry(startTime.Add(year+day), 2, 2)
	})
}

func TestReplayOfExpiredEventsIsRefused(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.insertCommit(startTime, "math", eventstest.NewSession(1, "ada", startTime, 0)...)
		// Without a webhook, no event counts as dropped.
		f.requireQueueExpiry(startTime.Add(4*day), 2, 0)
		err := f.CheckReplay(t.Context(), startTime)
		var refusal *ReplayRangeError
		require.ErrorAs(t, err, &refusal)
		err = f.CheckReplay(t.Context(), refusal.EarliestTime)
		require.NoError(t, err)
	})
}

func TestStaleConfirmationSkipsNoEvent(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		f.insertCommit(startTime, "math", eventstest.NewSession(1, "ada", startTime, time.Hour)...)
		backlog := f.listBacklog()
		require.NoError(t, f.ConfirmDelivery(t.Context(), backlog[1:]), "a replay has moved the cursor back")
		require.NoError(t, f.ConfirmDelivery(t.Context(), []QueuedEvent{{SequenceNumber: 1, ID: "lost"}, backlog[1]}), "the database has assigned the numbers again")
		require.Equal(t, backlog, f.listBacklog())
	})
}
