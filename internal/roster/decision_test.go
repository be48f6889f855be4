package roster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) leaveMeeting(participantIDs ...string) {
	for _, participantID := range participantIDs {
		w.requireCode("", w.makeRequest(participantID, roster.Request{Leave: true}))
	}
}

func (w *writer) requireWaiting(join *roster.Request) {
	require.Same(w.t, roster.ErrWaiting, w.runRequest(join).Err)
}

func (w *writer) makeModeration(action signaling.Action, participantID string) *roster.Request {
	return w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID}})
}

func (w *writer) setAbsencePolicy(policy signaling.AbsencePolicy) {
	w.requireCode("", &roster.Request{OperatorID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: policy}})
}

func TestAbsencePolicyAppliesWithoutOtherMembers(t *testing.T) {
	w := startClass(t)
	w.setAbsencePolicy(signaling.AbsenceMute)
	w.leaveMeeting("a", "b", "viewer", "teacher")
	w.requireCode("", w.makeRejoin("a", "second"))
	require.False(t, w.FindParticipant("a").Microphone)

	w = startClass(t)
	w.setAbsencePolicy(signaling.AbsenceEnd)
	w.Tick(roster.DefaultMemberTimeout, 0)
	w.commitPending()
	w.requireWaiting(w.makeRejoin("a", "second"))
}

func TestAbsencePolicyAppliesIfSetDuringAbsence(t *testing.T) {
	w := startClass(t)
	w.leaveMeeting("teacher")
	w.takeOver()
	w.setAbsencePolicy(signaling.AbsenceMute)
	require.False(t, w.FindParticipant("a").Microphone)
	w.moderateAsOperator(signaling.ActionUnmuteAll, "")
	w.requireCode("", w.makeUnmute("a"))
	w.rejoinTeacher("second")
	w.setAbsencePolicy(signaling.AbsenceEnd)
	require.Equal(t, 4, w.GetMemberCount())
}

func TestMuteAllRevokesPermissionOfAbsentParticipant(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionAllowToSpeak, "a")
	w.leaveMeeting("a", "b")
	require.Nil(t, w.Submit(0, w.makeModeration(signaling.ActionAllowToSpeak, "b")))
	require.Nil(t, w.Submit(0, w.makeModeration(signaling.ActionMuteAll, "")))
	require.Nil(t, w.Submit(0, w.makeModeration(signaling.ActionAllowToSpeak, "c")))
	w.commitPending()
	w.takeOver()
	for participantID, hasMicrophone := range map[string]bool{"a": false, "b": false, "c": true} {
		w.requireCode("", w.makeRejoin(participantID, "second"))
		require.Equal(t, hasMicrophone, w.FindParticipant(participantID).Microphone, participantID)
	}
}

func TestOperatorMutesTeacher(t *testing.T) {
	w := startClass(t)
	w.requireCode("", w.makeRequest("teacher", roster.Request{Change: &signaling.Change{Screen: new(true)}}))
	w.moderateAsOperator(signaling.ActionMute, "teacher")
	require.Equal(t, signaling.MemberState{Camera: true}, w.FindParticipant("teacher").MemberState)
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("teacher"))
	w.requireCode(signaling.CodeForbidden, w.makeModeration(signaling.ActionResetPermission, "teacher"))
	w.takeOver()
	w.rejoinTeacher("second")
	require.False(t, w.FindParticipant("teacher").Microphone)
	w.moderateAsOperator(signaling.ActionResetPermission, "teacher")
	w.rejoinTeacher("third")
	require.True(t, w.FindParticipant("teacher").Microphone)
}

func TestOnlyOperatorRestrictsTeacherBeforeFirstJoin(t *testing.T) {
	w := startClass(t)
	w.moderateAsOperator(signaling.ActionBan, "banned")
	w.moderateAsOperator(signaling.ActionMute, "muted")
	for _, participantID := range []string{"colleague", "banned", "muted"} {
		w.moderate(signaling.ActionMute, participantID)
		w.moderate(signaling.ActionBan, participantID)
	}
	w.requireCode(signaling.CodeBanned, w.makeJoin("colleague", signaling.RoleStudent))
	w.addMembers(signaling.RoleTeacher, "colleague", "muted")
	require.True(t, w.FindParticipant("colleague").Microphone)
	require.False(t, w.FindParticipant("muted").Microphone)
	w.requireCode(signaling.CodeBanned, w.makeJoin("banned", signaling.RoleTeacher))
	require.Equal(t, []signaling.LobbyParticipant{{ID: "banned"}}, w.ListBans().Participants)
}

func TestTeacherModeratesFormerTeacher(t *testing.T) {
	w := startClass(t)
	w.addMembers(signaling.RoleTeacher, "presenter")
	w.moderateAsOperator(signaling.ActionRemove, "presenter")
	w.moderate(signaling.ActionEnableLobby, "")
	w.requireCode(signaling.CodeForbidden, w.makeModeration(signaling.ActionAdmit, "presenter"))
	w.requireWaiting(w.makeRejoin("presenter", "second"))
	w.moderate(signaling.ActionAdmit, "presenter")

	w = newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleTeacher, "presenter")
	w.moderateAsOperator(signaling.ActionEnd, "")
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.moderate(signaling.ActionBan, "presenter")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("presenter", "second"))
}

// addFormerMembers lets memberCount participants join and leave.
func (w *writer) addFormerMembers(idPrefix string, memberCount int) {
	for index := range memberCount {
		participantID := fmt.Sprint(idPrefix, index)
		w.addMembers(signaling.RoleViewer, participantID)
		w.leaveMeeting(participantID)
	}
}

func TestPruningKeepsMutesAndAdmissions(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionMute, "a")
	w.leaveMeeting("a", "b")
	w.addFormerMembers("first-", signaling.MaxMeetingSize+10)
	w.moderate(signaling.ActionLock, "")
	w.requireCode("", w.makeRejoin("b", "second"))
	w.moderate(signaling.ActionUnlock, "")

	w.addFormerMembers("second-", 3*signaling.MaxMeetingSize)
	require.Nil(t, w.FindParticipant("first-0"), "the number of records is bounded")
	w.requireCode("", w.makeRejoin("a", "second"))
	require.False(t, w.FindParticipant("a").Microphone)
}

func TestMemberResumesDuringOutageThatStartsBeforeItsTimeout(t *testing.T) {
	w := startClass(t)
	w.Tick(roster.DefaultMemberTimeout, 0)
	require.NotNil(t, w.BeginCommit(time.Unix(1000, 0)))
	w.FinishCommit(0, roster.StatusUnknown, 0)
	require.Nil(t, w.Connect(makeOrigin("a")))
	w.commitPending()
	require.True(t, w.FindParticipant("a").IsMember())
	require.False(t, w.FindParticipant("b").IsMember())
}

func TestResumeIsRefusedWhileExpiryMayApply(t *testing.T) {
	w := startClass(t)
	w.Tick(roster.DefaultMemberTimeout, 0)
	for w.BeginCommit(time.Unix(1000, 0)).IsReadOnly() {
		w.FinishCommit(0, roster.StatusApplied, 0)
	}
	w.FinishCommit(0, roster.StatusUnknown, 0)
	err := w.Connect(makeOrigin("a"))
	require.NotNil(t, err)
	require.Equal(t, signaling.CodeUnavailable, err.Code)
}

func (w *writer) makeChat(participantID, text string) *roster.Request {
	return w.makeRequest(participantID, roster.Request{Chat: &signaling.Chat{Text: text}})
}

func TestRetryOfRefusedRequestGetsSameRefusal(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionMuteAll, "")
	w.moderate(signaling.ActionDisableChat, "")
	older, unmute, chat := w.makeUnmute("a"), w.makeUnmute("a"), w.makeChat("a", "question")
	w.requireCode(signaling.CodeForbidden, older)
	expectedOutcomes := []roster.Outcome{w.runRequest(unmute), w.runRequest(chat)}
	w.moderate(signaling.ActionUnmuteAll, "")
	w.moderate(signaling.ActionEnableChat, "")
	for _, expected := range expectedOutcomes {
		require.Equal(t, signaling.CodeForbidden, expected.Err.Code)
		require.Equal(t, expected, w.runRequest(expected.Request))
	}
	require.NotNil(t, w.runRequest(older).Err)
	require.False(t, w.FindParticipant("a").Microphone)
	w.requireCode("", w.makeUnmute("a"))
}

// requireNoEffect checks that request is acknowledged without a write.
func (w *writer) requireNoEffect(request *roster.Request) {
	expectedVersion := w.GetVersion()
	w.requireCode("", request)
	require.Equal(w.t, expectedVersion, w.GetVersion())
}

func TestRetryOfTrimmedChatMessageIsNotStoredAgain(t *testing.T) {
	w := startClass(t)
	chat := w.makeChat("a", "question")
	w.requireCode("", chat)
	for range roster.MaxChatHistoryBytes / signaling.MaxChatBytes {
		w.requireCode("", w.makeChat("b", strings.Repeat("x", signaling.MaxChatBytes)))
	}
	w.takeOver()
	w.requireNoEffect(chat)
}

func TestChatAndChangeShareRequestIDs(t *testing.T) {
	w := startClass(t)
	for _, requests := range [][2]*roster.Request{{w.makeChat("a", "first"), w.makeUnmute("a")}, {w.makeUnmute("a"), w.makeChat("a", "second")}} {
		w.requireCode("", requests[0])
		requests[1].ID = requests[0].ID
		w.requireNoEffect(requests[1])
	}
}

func TestStudentMayUndoStopAudio(t *testing.T) {
	for action, participantID := range map[signaling.Action]string{signaling.ActionStopAudio: "a", signaling.ActionStopAllAudio: ""} {
		w := startClass(t)
		staleVersion := w.GetVersion()
		w.moderate(action, participantID)
		require.Equal(t, signaling.MemberState{Camera: true}, w.FindParticipant("a").MemberState, action)
		require.True(t, w.FindParticipant("teacher").Microphone)
		stale := w.makeUnmute("a")
		stale.Change.RosterVersion = staleVersion
		w.requireCode(signaling.CodeForbidden, stale)
		w.requireCode("", w.makeUnmute("a"))
	}
}

func TestMemberWithOpenMicrophoneIsAskedToSpeakUntilItAnswers(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionAllowToSpeak, "a")
	require.True(t, w.getReplica().Members["a"].AskedToSpeak)
	w.requireCode("", w.makeRequest("a", roster.Request{Change: &signaling.Change{Hand: new(false)}}))
	require.False(t, w.getReplica().Members["a"].AskedToSpeak)
}

func TestStopAudioEndsTurnUntilMuteAllIsLifted(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionMuteAll, "")
	for range 2 {
		w.moderate(signaling.ActionAllowToSpeak, "a")
		require.True(t, w.getReplica().Members["a"].AskedToSpeak)
		w.requireCode("", w.makeUnmute("a"))
		require.False(t, w.getReplica().Members["a"].AskedToSpeak)
		w.moderate(signaling.ActionStopAudio, "a")
		w.requireCode(signaling.CodeForbidden, w.makeUnmute("a"))
	}
	w.moderate(signaling.ActionMute, "b")
	w.moderate(signaling.ActionStopAudio, "b")
	w.moderate(signaling.ActionUnmuteAll, "")
	w.requireCode("", w.makeUnmute("a"))
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("b"))
}
