package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) rejoinTeacher(sessionID string) {
	request := w.makeJoin("teacher", signaling.RoleTeacher)
	request.SessionID = sessionID
	w.requireCode("", request)
}

func (w *writer) moderateAsOperator(action signaling.Action, participantID string) {
	w.requireCode("", &roster.Request{OperatorID: "portal", Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID}})
}

func TestNextLessonInheritsNoDecision(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		w := startClass(t)
		firstLessonID := w.GetLesson().ID
		w.moderate(signaling.ActionMute, "a")
		w.requireCode("", w.makeRequest("a", roster.Request{Leave: true}))
		w.moderate(signaling.ActionBan, "b")
		w.moderate(signaling.ActionDisableChat, "")
		w.moderateAsOperator(signaling.ActionEnd, "")
		if changesOwner {
			w.takeOver()
		}
		w.rejoinTeacher("second")
		require.Greater(t, w.GetLesson().ID, firstLessonID)
		require.Zero(t, w.GetSettings())
		require.Empty(t, w.ListBans().Participants)

		w.moderateAsOperator(signaling.ActionLock, "")
		w.requireCode(signaling.CodeLocked, w.makeRejoin("a", "second"))
		w.moderateAsOperator(signaling.ActionUnlock, "")
		w.moderateAsOperator(signaling.ActionEnableLobby, "")
		require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "second")).Err)
		w.moderateAsOperator(signaling.ActionDisableLobby, "")
		w.requireCode("", w.makeRejoin("a", "second"))
		require.True(t, w.FindParticipant("a").Microphone)
		w.requireCode("", w.makeRejoin("b", "second"))
	}
}

func TestRequestsBehindEndBelongToNextLesson(t *testing.T) {
	w := startClass(t)
	lessonID := w.GetLesson().ID
	teacherJoin := w.makeJoin("teacher", signaling.RoleTeacher)
	teacherJoin.SessionID = "second"
	for _, action := range []signaling.Action{signaling.ActionEnd, signaling.ActionLock} {
		require.Nil(t, w.Submit(0, &roster.Request{OperatorID: "portal", Moderate: &signaling.Moderate{Action: action}}))
	}
	require.Nil(t, w.Submit(0, teacherJoin))
	require.Nil(t, w.Submit(0, w.makeRejoin("a", "second")))
	commit := w.BeginCommit(time.Unix(2000, 0))
	require.Len(t, commit.Events, 5)
	for _, event := range commit.Events {
		require.Equal(t, lessonID, event.LessonID)
	}
	status, version := w.store.Apply(w.ownerEpoch, commit)
	w.FinishCommit(0, status, version)
	require.Equal(t, signaling.CodeLocked, w.commitPending()[2].Err.Code)
}

func TestAutomaticRejoinCannotEnterLaterLesson(t *testing.T) {
	w := startClass(t)
	rejoin := w.makeRejoin("a", "second")
	rejoin.Join.LessonID, rejoin.Join.RosterVersion = w.GetLesson().ID, w.GetVersion()
	w.requireCode("", rejoin)
	w.moderate(signaling.ActionEnd, "")
	w.rejoinTeacher("second")
	rejoin.SessionID = "third"
	w.requireCode(signaling.CodeMeetingEnded, rejoin)
}

func TestCamerasAndScreensCanBeForbidden(t *testing.T) {
	w := startClass(t)
	share := func(participantID string) *roster.Request {
		return w.makeRequest(participantID, roster.Request{Change: &signaling.Change{Screen: new(true)}})
	}
	w.requireCode("", share("a"))
	w.moderate(signaling.ActionAllowToSpeak, "a")
	w.moderate(signaling.ActionDisableScreens, "")
	require.Equal(t, signaling.MemberState{Microphone: true, Camera: true}, w.FindParticipant("a").MemberState)
	w.requireCode(signaling.CodeForbidden, share("a"))
	w.requireCode("", share("teacher"))
	w.moderate(signaling.ActionDisableCameras, "")
	w.requireCode("", w.makeRejoin("b", "second"))
	for participantID, hasCamera := range map[string]bool{"a": false, "b": false, "teacher": true} {
		require.Equal(t, hasCamera, w.FindParticipant(participantID).Camera, participantID)
	}
	w.moderate(signaling.ActionEnableScreens, "")
	w.requireCode("", share("a"))
}

const scheduledLessonID = 42

func (w *writer) setSchedule(policy signaling.LessonPolicy) {
	w.policy = &policy
	w.SetSchedule(scheduledLessonID, policy, lesson.Status{})
	w.commitPending()
}

func TestScheduledLessonStartsWithItsPolicy(t *testing.T) {
	w := newWriter(t, roster.Options{})
	policy := signaling.LessonPolicy{BannedIDs: []string{"b"}, Settings: signaling.Settings{
		MuteAll: true, ChatDisabled: true, CamerasDisabled: true, ScreensDisabled: true, TeacherAbsence: signaling.AbsenceMute,
	}}
	w.setSchedule(policy)
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "1")).Err)
	w.requireCode(signaling.CodeBanned, w.makeRejoin("b", "1"))
	w.addMembers(signaling.RoleTeacher, "teacher")
	require.Equal(t, policy.Settings, w.GetSettings())
	w.requireCode("", w.makeRejoin("a", "1"))
	require.Zero(t, w.FindParticipant("a").MemberState)
	w.requireCode(signaling.CodeBanned, w.makeRejoin("b", "1"))

	w.moderate(signaling.ActionEnableChat, "")
	w.takeOver()
	w.commitPending()
	require.False(t, w.GetSettings().ChatDisabled, "a new owner does not apply the policy again")
	w.setSchedule(signaling.LessonPolicy{BannedIDs: []string{"a"}})
	require.False(t, w.FindParticipant("a").IsMember(), "an edit applies to the running lesson")
}

func TestOpenLessonNeedsNoTeacherUntilItIsEnded(t *testing.T) {
	w := newWriter(t, roster.Options{})
	open := signaling.LessonPolicy{OpenWithoutTeacher: true}
	w.setSchedule(open)
	w.requireCode("", w.makeRejoin("a", "1"))
	w.moderateAsOperator(signaling.ActionEnd, "")
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "2")).Err)
}

func TestRestartedLessonKeepsItsIDAndRefusesEarlierRejoin(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.setSchedule(signaling.LessonPolicy{Settings: signaling.Settings{ChatDisabled: true}})
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.addMembers(signaling.RoleStudent, "a")
	rejoin := w.makeRejoin("a", "second")
	rejoin.Join.LessonID, rejoin.Join.RosterVersion = scheduledLessonID, w.GetVersion()
	w.moderate(signaling.ActionEnableChat, "")
	w.moderate(signaling.ActionEnd, "")
	w.rejoinTeacher("second")
	require.EqualValues(t, scheduledLessonID, w.GetLesson().ID)
	require.True(t, w.GetSettings().ChatDisabled)
	w.requireCode(signaling.CodeMeetingEnded, rejoin)
	rejoin.Join.RosterVersion = w.GetVersion()
	w.requireCode("", rejoin)
}

func TestPolicyEditLiftsNoRestrictionAndRepeatsNone(t *testing.T) {
	w := newWriter(t, roster.Options{})
	policy := signaling.LessonPolicy{Settings: signaling.Settings{MuteAll: true, ChatDisabled: true}, BannedIDs: []string{"a"}}
	w.setSchedule(policy)
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.moderate(signaling.ActionUnban, "a")
	w.moderate(signaling.ActionUnmuteAll, "")
	w.setAbsencePolicy(signaling.AbsenceMute)
	w.takeOver()
	policy.BannedIDs, policy.ChatDisabled, policy.TeacherAbsence, policy.OpenWithoutTeacher = []string{"b", "a"}, false, signaling.AbsenceContinue, true
	w.setSchedule(policy)
	require.Equal(t, signaling.Settings{ChatDisabled: true, TeacherAbsence: signaling.AbsenceMute}, w.GetSettings())
	require.Equal(t, []signaling.LobbyParticipant{{ID: "b"}}, w.ListBans().Participants)
	w.leaveMeeting("teacher")
	w.requireWaiting(w.makeJoin("a", signaling.RoleStudent))
}

func TestTokenOfUnscheduledLessonJoinsNoOtherOne(t *testing.T) {
	w := startClass(t)
	join := w.makeJoin("c", signaling.RoleStudent)
	join.Join.TokenLessonID = w.GetLesson().ID + 1
	w.requireCode(signaling.CodeMeetingEnded, join)
	join.Join.TokenLessonID--
	w.requireCode("", join)
}

func TestOperatorRequestForEndedLessonHasNoEffect(t *testing.T) {
	w := startClass(t)
	end := &roster.Request{OperatorID: "portal", OperatorLessonID: w.GetLesson().ID, Moderate: &signaling.Moderate{Action: signaling.ActionEnd}}
	w.requireCode("", end)
	w.rejoinTeacher("second")
	w.requireCode(roster.ErrOtherLesson.Code, end)
	require.Equal(t, 1, w.GetMemberCount())
}
