package roster_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// moveTimeout is the documented time between the two calls of a move.
const moveTimeout = 10 * time.Second

var (
	openPolicy  = signaling.LessonPolicy{OpenWithoutTeacher: true}
	lobbyPolicy = signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true}}
)

// scheduleSet has the stored policies by their start, in minutes after the writer's initial wall time.
type scheduleSet map[int]signaling.LessonPolicy

// storeSchedules replaces the owner, and reports the nearest of schedules and its neighbors, as the global leader does.
// The schedules of the first call were added 10 minutes earlier.
func (w *writer) storeSchedules(schedules scheduleSet) {
	var nearest, previous *clusterpb.ScheduledLesson
	getDistance := func(scheduled *clusterpb.ScheduledLesson) time.Duration {
		return w.wallTime.Sub(time.UnixMilli(scheduled.StartUnixMs)).Abs()
	}
	addedTime, addedUnixMs := w.wallTime, map[int]int64{}
	if w.addedUnixMs == nil {
		addedTime = addedTime.Add(-10 * time.Minute)
	}
	for _, minute := range slices.Sorted(maps.Keys(schedules)) {
		addedUnixMs[minute] = cmp.Or(w.addedUnixMs[minute], addedTime.UnixMilli())
		current := &clusterpb.ScheduledLesson{StartUnixMs: time.Unix(1000+60*int64(minute), 0).UnixMilli(), Policy: roster.ConvertPolicy(schedules[minute]), AddedUnixMs: addedUnixMs[minute]}
		if nearest == nil || getDistance(current) <= getDistance(nearest) {
			nearest = &clusterpb.ScheduledLesson{StartUnixMs: current.StartUnixMs, Policy: current.Policy, AddedUnixMs: current.AddedUnixMs, Previous: previous, PreviousStartUnixMs: previous.GetStartUnixMs()}
		} else if nearest.Next == nil {
			nearest.Next = current
		}
		previous = current
	}
	w.nearest, w.addedUnixMs = nearest, addedUnixMs
	w.takeOver()
	w.commitPending()
}

func (w *writer) advanceWallTime(duration time.Duration) {
	w.wallTime = w.wallTime.Add(duration)
	w.commitPending()
}

// startScheduledClass returns a lesson with the members "teacher" and "a".
func startScheduledClass(t *testing.T, schedules scheduleSet) *writer {
	w := newWriter(t, roster.Options{})
	w.storeSchedules(schedules)
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.addMembers(signaling.RoleStudent, "a")
	return w
}

func TestEditAppliesWhileNextScheduleIsNearer(t *testing.T) {
	w := startScheduledClass(t, scheduleSet{0: {}, 60: {}})
	w.advanceWallTime(40 * time.Minute)
	w.storeSchedules(scheduleSet{0: {BannedIDs: []string{"a"}}, 60: lobbyPolicy})
	require.True(t, w.FindParticipant("a").IsBanned)
	require.False(t, w.GetSettings().Lobby)
}

func TestSmallMoveKeepsLessonInEitherOrder(t *testing.T) {
	for name, steps := range map[string][]scheduleSet{
		"deletion first":          {{-2: openPolicy}, {}, {0: openPolicy}},
		"addition first":          {{-2: openPolicy}, {-2: openPolicy, 0: openPolicy}, {0: openPolicy}},
		"to an earlier start":     {{2: openPolicy}, {0: openPolicy, 2: openPolicy}, {0: openPolicy}},
		"lesson was opened early": {{20: openPolicy}, {}, {22: openPolicy}},
		"after a short period":    {{-10: lobbyPolicy, 0: openPolicy}, {-10: lobbyPolicy}, {-10: lobbyPolicy, 2: openPolicy}},
		"first schedule is added": {{}, {0: openPolicy}},
	} {
		t.Run(name, func(t *testing.T) { requireMoveKeepsLesson(t, steps, moveTimeout) })
		t.Run(name+" without delay", func(t *testing.T) { requireMoveKeepsLesson(t, steps, 0) })
	}
}

// requireMoveKeepsLesson starts a lesson under steps[0] and stores the other steps after delay.
func requireMoveKeepsLesson(t *testing.T, steps []scheduleSet, delay time.Duration) {
	w := startScheduledClass(t, steps[0])
	w.moderateAsOperator(signaling.ActionBan, "banned")
	w.leaveMeeting("teacher")
	w.advanceWallTime(delay)
	for _, schedules := range steps[1:] {
		w.storeSchedules(schedules)
	}
	w.advanceWallTime(30 * time.Minute)
	require.True(t, w.FindParticipant("a").IsMember(), "the move ended the session of a")
	require.True(t, w.FindParticipant("banned").IsBanned)
	require.Zero(t, w.GetSettings(), "the lesson has the settings of another schedule")
}

func TestDeletionDoesNotBindLessonToNextShortPeriod(t *testing.T) {
	requireDeletionDoesNotRebindLesson(t, moveTimeout)
}

func TestEarlyDeletionDoesNotBindLessonToNextShortPeriod(t *testing.T) {
	requireDeletionDoesNotRebindLesson(t, 0)
}

// requireDeletionDoesNotRebindLesson starts a lesson and deletes its schedule after delay.
func requireDeletionDoesNotRebindLesson(t *testing.T, delay time.Duration) {
	w := startScheduledClass(t, scheduleSet{0: {}, 10: lobbyPolicy})
	w.advanceWallTime(delay)
	w.storeSchedules(scheduleSet{10: lobbyPolicy})
	assert.False(t, w.GetSettings().Lobby, "the lesson has the settings of another schedule")
	w.advanceWallTime(10 * time.Minute)
	require.False(t, w.FindParticipant("a").IsMember(), "the next scheduled start did not end the session of a")
}

func TestPostponementKeepsStudentsWaiting(t *testing.T) {
	w := newWriter(t, roster.Options{})
	for _, schedules := range []scheduleSet{{5: lobbyPolicy}, {}, {120: openPolicy}, {10: lobbyPolicy}} {
		w.storeSchedules(schedules)
		w.requireWaiting(w.makeRejoin("a", "1"))
	}
	w.addMembers(signaling.RoleTeacher, "teacher")
	require.True(t, w.GetSettings().Lobby)
}

func TestScheduleAddedToRunningLessonAppliesBeforeItsStart(t *testing.T) {
	w := startScheduledClass(t, scheduleSet{})
	w.storeSchedules(scheduleSet{10: lobbyPolicy})
	require.True(t, w.GetSettings().Lobby)
}

func TestEditBeforeLessonReleasesWaitingStudents(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.storeSchedules(scheduleSet{30: {}})
	w.requireWaiting(w.makeRejoin("a", "1"))
	w.storeSchedules(scheduleSet{30: openPolicy})
	w.requireCode("", w.makeRejoin("a", "1"))
}

func TestEditLiftsNoRestriction(t *testing.T) {
	w := startScheduledClass(t, scheduleSet{0: {}})
	w.setAbsencePolicy(signaling.AbsenceMute)
	w.storeSchedules(scheduleSet{0: {Settings: signaling.Settings{TeacherAbsence: signaling.AbsenceContinue}}})
	require.Equal(t, signaling.AbsenceMute, w.GetSettings().TeacherAbsence)
	w.leaveMeeting("teacher")
	for index, schedules := range []scheduleSet{{}, {0: openPolicy}} {
		w.storeSchedules(schedules)
		w.requireWaiting(w.makeRejoin("b", fmt.Sprint(index)))
	}
}

func TestEditAndMoveRepeatNoRestriction(t *testing.T) {
	policy := signaling.LessonPolicy{Settings: signaling.Settings{MuteAll: true}, BannedIDs: []string{"unbanned"}}
	w := startScheduledClass(t, scheduleSet{0: policy})
	w.moderate(signaling.ActionAllowToSpeak, "a")
	w.moderate(signaling.ActionUnban, "unbanned")
	policy.BannedIDs = append(policy.BannedIDs, "added")
	w.storeSchedules(scheduleSet{0: policy})
	w.storeSchedules(scheduleSet{-1: policy})
	require.Equal(t, signaling.PermissionSpeak, w.FindParticipant("a").Permission)
	require.Equal(t, []signaling.LobbyParticipant{{ID: "added"}}, w.ListBans().Participants)
}

// startClassBeforeNextLesson returns the lesson of startScheduledClass 2 minutes before one with nextPolicy.
func startClassBeforeNextLesson(t *testing.T, nextPolicy signaling.LessonPolicy) *writer {
	schedules := scheduleSet{0: openPolicy, 60: nextPolicy}
	w := startScheduledClass(t, schedules)
	w.advanceWallTime(58 * time.Minute)
	w.storeSchedules(schedules)
	return w
}

func TestBanOfOnlyStudentHoldsUntilNextStart(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	w.moderateAsOperator(signaling.ActionBan, "a")
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.addMembers(signaling.RoleTeacher, "colleague")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("a", "second"))
	w.advanceWallTime(2 * time.Minute)
	w.requireCode("", w.makeRejoin("early", "1"))
	require.False(t, w.HasBans())
}

func TestOnlyNewcomerStartsNextLessonEarly(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	firstLessonID := w.GetLesson().ID
	w.leaveMeeting("a")
	w.requireCode("", w.makeRejoin("a", "second"))
	w.moderateAsOperator(signaling.ActionRemove, "a")
	w.requireWaiting(w.makeRejoin("a", "third"))
	require.Equal(t, firstLessonID, w.GetLesson().ID)

	w.addMembers(signaling.RoleStudent, "early")
	require.Greater(t, w.GetLesson().ID, firstLessonID)
	w.advanceWallTime(2 * time.Minute)
	require.True(t, w.FindParticipant("early").IsMember())
}

func TestNextTeacherStartsLessonEarlyInEmptyMeeting(t *testing.T) {
	w := startClassBeforeNextLesson(t, lobbyPolicy)
	w.moderateAsOperator(signaling.ActionMuteAll, "")
	w.leaveMeeting("a", "teacher")
	require.Zero(t, w.GetLesson().ID)
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	require.Equal(t, lobbyPolicy.Settings, w.GetSettings())
}

func TestLockMakesNextClassWait(t *testing.T) {
	for _, nextPolicy := range []signaling.LessonPolicy{{}, openPolicy} {
		w := startClassBeforeNextLesson(t, nextPolicy)
		w.moderateAsOperator(signaling.ActionLock, "")
		w.requireWaiting(w.makeRejoin("early", "1"))
		w.advanceWallTime(2 * time.Minute)
		w.requireCode("", w.makeRejoin("early", "1"))
	}
}

func TestLaterScheduleEndsLessonWithoutTeacher(t *testing.T) {
	for _, nextPolicy := range []signaling.LessonPolicy{lobbyPolicy, openPolicy} {
		w := startClassBeforeNextLesson(t, nextPolicy)
		rejoin := w.makeRejoin("a", "second")
		rejoin.Join.LessonID = w.GetLesson().ID
		w.leaveMeeting("teacher")
		require.True(t, w.FindParticipant("a").IsMember())
		w.advanceWallTime(2 * time.Minute)
		require.Zero(t, w.GetLesson().ID)
		w.requireCode(signaling.CodeSessionEnded, w.makeUnmute("a"))
		if !nextPolicy.OpenWithoutTeacher {
			w.requireWaiting(rejoin)
			w.rejoinTeacher("second")
			w.requireWaiting(rejoin)
			w.moderateAsOperator(signaling.ActionAdmit, "a")
		}
		w.requireCode("", rejoin)
	}
}

func TestLessonOfFirstReleaseKeepsRunningUnderItsSchedule(t *testing.T) {
	for startMinute, upgradeMinute := range map[int]int{0: 1, 20: 60, 30: 25, 90: 95} {
		w := newWriter(t, roster.Options{})
		w.store.Apply(w.ownerEpoch, &roster.Commit{Head: &roster.Head{IndexLimit: 65}, Participants: []*roster.Participant{
			{Member: signaling.Member{ID: "a", Index: 1, Role: signaling.RoleStudent}, Session: roster.Session{ID: "a", JoinUnixMs: w.wallTime.UnixMilli()}},
			{Member: signaling.Member{ID: "banned"}, IsBanned: true},
		}})
		w.wallTime = w.wallTime.Add(time.Duration(upgradeMinute) * time.Minute)
		for range 2 {
			w.storeSchedules(scheduleSet{startMinute: {}, startMinute + 60: {}})
			require.True(t, w.FindParticipant("a").IsMember(), startMinute)
			require.True(t, w.HasBans())
		}
		w.advanceWallTime(time.Duration(startMinute+60-upgradeMinute) * time.Minute)
		require.False(t, w.HasBans())
	}
}
