package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestScheduleAddedBeforeBoundOneBindsLesson(t *testing.T) {
	w := startScheduledClass(t, scheduleSet{50: {}})
	w.advanceWallTime(time.Minute)
	w.storeSchedules(scheduleSet{2: lobbyPolicy, 50: {}})
	require.True(t, w.GetSettings().Lobby)
	w.advanceWallTime(48 * time.Minute)
	require.True(t, w.FindParticipant("a").IsMember())
	w.advanceWallTime(time.Minute)
	require.False(t, w.FindParticipant("a").IsMember())
}

func TestFirstScheduleWithPastStartBindsLesson(t *testing.T) {
	w := startScheduledClass(t, scheduleSet{})
	w.storeSchedules(scheduleSet{-16: lobbyPolicy})
	require.True(t, w.GetSettings().Lobby)
}

func TestOpenLessonAddedAfterEndAdmitsStudents(t *testing.T) {
	for _, nearestMinute := range []int{-5, 50, 1440} {
		w := startScheduledClass(t, scheduleSet{nearestMinute: {}})
		w.moderate(signaling.ActionEnd, "")
		w.storeSchedules(scheduleSet{1: openPolicy, nearestMinute: {}})
		w.advanceWallTime(time.Minute)
		w.requireCode("", w.makeRejoin("b", "1"))
	}
}

func TestAddedOpenLessonAdmitsWaitingStudent(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.storeSchedules(scheduleSet{45: {}})
	w.requireWaiting(w.makeRejoin("a", "1"))
	w.storeSchedules(scheduleSet{0: openPolicy, 45: {}})
	w.requireCode("", w.makeRejoin("a", "1"))
}

func TestLessonThatBeginsDuringMoveFollowsNewStart(t *testing.T) {
	for _, newMinute := range []int{-2, 2} {
		w := newWriter(t, roster.Options{})
		w.storeSchedules(scheduleSet{0: {}})
		w.storeSchedules(scheduleSet{0: {}, newMinute: {}})
		w.addMembers(signaling.RoleTeacher, "teacher")
		w.addMembers(signaling.RoleStudent, "a")
		w.storeSchedules(scheduleSet{newMinute: {}})
		w.advanceWallTime(5 * time.Minute)
		w.storeSchedules(scheduleSet{newMinute: lobbyPolicy})
		require.True(t, w.FindParticipant("a").IsMember())
		require.True(t, w.GetSettings().Lobby)
	}
}

func TestEditAfterUpgradeRepeatsNoRestriction(t *testing.T) {
	policy := signaling.LessonPolicy{BannedIDs: []string{"unbanned"}}
	w := startScheduledClass(t, scheduleSet{0: policy})
	w.moderate(signaling.ActionUnban, "unbanned")
	state, _ := w.store.ReadState()
	state.Head.Lesson.ActionDigests = ""
	w.store.Apply(w.ownerEpoch, &roster.Commit{ExpectedVersion: state.Version, Head: &state.Head})
	w.storeSchedules(scheduleSet{0: policy})
	w.storeSchedules(scheduleSet{0: {BannedIDs: []string{"unbanned", "added"}}})
	require.Equal(t, []signaling.LobbyParticipant{{ID: "added"}}, w.ListBans().Participants)
}

func TestStartPolicyKeepsPermissionGivenBeforeLesson(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.storeSchedules(scheduleSet{0: {Settings: signaling.Settings{MuteAll: true}}})
	w.moderateAsOperator(signaling.ActionAllowToSpeak, "revoked")
	w.moderateAsOperator(signaling.ActionMuteAll, "")
	w.moderateAsOperator(signaling.ActionAllowToSpeak, "a")
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.addMembers(signaling.RoleStudent, "a", "revoked")
	w.requireCode("", w.makeUnmute("a"))
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("revoked"))
}

func TestLessonThatBeginsLateInMoveFollowsNewStart(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.storeSchedules(scheduleSet{0: openPolicy})
	w.storeSchedules(scheduleSet{0: openPolicy, 3: openPolicy})
	w.advanceWallTime(time.Minute)
	w.addMembers(signaling.RoleStudent, "a")
	w.storeSchedules(scheduleSet{3: openPolicy})
	w.advanceWallTime(5 * time.Minute)
	require.True(t, w.FindParticipant("a").IsMember())
}

// startLessonBeforeDeletion adds a start to that of minute 0, starts a lesson with "teacher" and "a" after delay, and deletes its schedule.
func startLessonBeforeDeletion(t *testing.T, ownPolicy signaling.LessonPolicy, addedMinute int, addedPolicy signaling.LessonPolicy, delay time.Duration) *writer {
	w := newWriter(t, roster.Options{})
	w.storeSchedules(scheduleSet{0: ownPolicy})
	w.storeSchedules(scheduleSet{0: ownPolicy, addedMinute: addedPolicy})
	w.advanceWallTime(delay)
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.addMembers(signaling.RoleStudent, "a")
	w.storeSchedules(scheduleSet{addedMinute: addedPolicy})
	return w
}

func TestEarlyDeletionDoesNotBindLessonToRecentlyAddedPeriod(t *testing.T) {
	for _, addedPolicy := range []signaling.LessonPolicy{lobbyPolicy, openPolicy, {BannedIDs: []string{"a"}}} {
		w := startLessonBeforeDeletion(t, signaling.LessonPolicy{}, 10, addedPolicy, time.Minute)
		require.False(t, w.GetSettings().Lobby, "the lesson has the settings of another schedule")
		require.True(t, w.FindParticipant("a").IsMember())
		w.advanceWallTime(9 * time.Minute)
		require.False(t, w.FindParticipant("a").IsMember(), "the added start did not end the session of a")
		require.Equal(t, addedPolicy.Settings, w.GetSettings())
	}
}

func TestLessonThatBeginsDuringMoveGetsRestrictionsOfNewStart(t *testing.T) {
	for addedMinute, delay := range map[int]time.Duration{3: moveTimeout - time.Second, -3: time.Minute} {
		w := startLessonBeforeDeletion(t, signaling.LessonPolicy{}, addedMinute, lobbyPolicy, delay)
		require.True(t, w.GetSettings().Lobby, "added minute %d", addedMinute)
		w.advanceWallTime(5 * time.Minute)
		require.True(t, w.FindParticipant("a").IsMember(), "added minute %d", addedMinute)
	}
}

func TestSlowMoveMayReorderBannedIDs(t *testing.T) {
	w := startLessonBeforeDeletion(t, signaling.LessonPolicy{BannedIDs: []string{"b", "c"}}, 3, signaling.LessonPolicy{BannedIDs: []string{"c", "b"}}, time.Minute)
	w.advanceWallTime(5 * time.Minute)
	require.True(t, w.FindParticipant("a").IsMember())
}

func TestTakeoverDoesNotRestartMoveTimeout(t *testing.T) {
	w := startScheduledClass(t, scheduleSet{-20: {}})
	w.storeSchedules(scheduleSet{-20: {}, 8: {}})
	w.advanceWallTime(moveTimeout)
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.takeOver()
	w.requireWaiting(w.makeRejoin("early", "1"))
}
