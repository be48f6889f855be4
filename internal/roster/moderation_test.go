package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func startClass(t *testing.T) *writer {
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.addMembers(signaling.RoleStudent, "a", "b")
	w.addMembers(signaling.RoleViewer, "viewer")
	return w
}

// moderate applies a teacher's action and then replaces the owner, so every test also shows that the action is durable.
func (w *writer) moderate(action signaling.Action, participantID string) {
	w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID}}))
	w.takeOver()
}

func (w *writer) makeUnmute(participantID string) *roster.Request {
	return w.makeRequest(participantID, roster.Request{Change: &signaling.Change{Microphone: new(true)}})
}

func (w *writer) makeRejoin(participantID, sessionID string) *roster.Request {
	request := w.makeJoin(participantID, signaling.RoleStudent)
	request.SessionID = sessionID
	return request
}

func TestOnlyTeacherModeratesAndNotAnotherTeacher(t *testing.T) {
	w := startClass(t)
	w.addMembers(signaling.RoleTeacher, "colleague")
	ban := &signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "colleague"}
	w.requireCode(signaling.CodeForbidden, w.makeRequest("a", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionEnd}}))
	w.requireCode(signaling.CodeForbidden, w.makeRequest("teacher", roster.Request{Moderate: ban}))
	w.requireCode(signaling.CodeInvalidRequest, w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionMute}}))
	w.requireCode("", &roster.Request{OperatorID: "portal", Moderate: ban})
	events := w.store.ListEvents()
	require.Equal(t, roster.Event{Kind: roster.EventModerated, UnixMs: 1000_000, LessonID: 1000_000, ParticipantID: "colleague", Detail: "ban", ActorID: "api/portal"}, events[len(events)-2])
}

func TestMuteOutlivesSessionAndMuteAllHasExceptions(t *testing.T) {
	w := startClass(t)
	require.Zero(t, w.FindParticipant("viewer").MemberState)
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("viewer"))

	w.moderate(signaling.ActionMute, "a")
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("a"))
	w.requireCode("", w.makeRejoin("a", "second"))
	require.Equal(t, signaling.MemberState{Camera: true}, w.FindParticipant("a").MemberState)

	w.moderate(signaling.ActionMuteAll, "")
	require.False(t, w.FindParticipant("b").Microphone)
	require.True(t, w.FindParticipant("teacher").Microphone)
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("b"))
	w.moderate(signaling.ActionAllowToSpeak, "viewer")
	w.requireCode("", w.makeUnmute("viewer"))
	w.moderate(signaling.ActionMuteAll, "")
	require.False(t, w.FindParticipant("viewer").Microphone)

	w.moderate(signaling.ActionUnmuteAll, "")
	require.False(t, w.FindParticipant("b").Microphone, "no action turns a microphone on")
	w.requireCode("", w.makeUnmute("b"))
}

func TestHandsKeepOrderOfRaising(t *testing.T) {
	w := startClass(t)
	for _, participantID := range []string{"b", "viewer", "a", "b"} {
		w.requireCode("", w.makeRequest(participantID, roster.Request{Change: &signaling.Change{Hand: new(true)}}))
		w.takeOver()
	}
	w.moderate(signaling.ActionLowerHand, "viewer")
	members := w.getReplica().Members
	require.Equal(t, []uint32{1, 0, 3}, []uint32{members["b"].HandOrder, members["viewer"].HandOrder, members["a"].HandOrder})
}

func TestLockLobbyAndBanDecideWhoMayJoin(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionLock, "")
	w.requireCode(signaling.CodeLocked, w.makeRejoin("new", "1"))
	w.requireCode("", w.makeRejoin("a", "reload"))
	w.moderate(signaling.ActionRemove, "a")
	w.requireCode(signaling.CodeRemoved, w.makeRejoin("a", "reload"))
	w.requireCode(signaling.CodeLocked, w.makeRejoin("a", "third"))
	w.moderate(signaling.ActionUnlock, "")

	w.moderate(signaling.ActionEnableLobby, "")
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("new", "1")).Err)
	w.moderate(signaling.ActionAdmit, "new")
	w.requireCode("", w.makeRejoin("new", "1"))
	w.moderate(signaling.ActionDisableLobby, "")

	w.moderate(signaling.ActionBan, "b")
	require.True(t, w.HasLessonState())
	w.requireCode(signaling.CodeBanned, w.makeRejoin("b", "second"))
	w.moderate(signaling.ActionUnban, "b")
	w.requireCode("", w.makeRejoin("b", "second"))
	require.False(t, w.HasLessonState())
}

func TestStudentsWaitAfterEndUntilTeacherReturns(t *testing.T) {
	w := startClass(t)
	end := w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionEnd}})
	require.Equal(t, w.runRequest(end), w.runRequest(end), "the retry is acknowledged although the session has ended")
	require.Zero(t, w.GetMemberCount())
	w.takeOver()
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "second")).Err)
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	w.requireCode("", w.makeRejoin("a", "second"))
}

func TestAbsencePolicyAppliesWhenLastTeacherIsGone(t *testing.T) {
	for policy, expected := range map[signaling.AbsencePolicy]struct {
		memberCount int
		isMuted     bool
	}{signaling.AbsenceContinue: {3, false}, signaling.AbsenceMute: {3, true}, signaling.AbsenceEnd: {0, false}} {
		w := startClass(t)
		w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: policy}}))
		reload := w.makeJoin("teacher", signaling.RoleTeacher)
		reload.SessionID = "reload"
		w.requireCode("", reload)
		require.True(t, w.FindParticipant("a").Microphone, "a teacher's new session is no absence")

		for _, participantID := range []string{"a", "b", "viewer"} {
			require.Nil(t, w.Connect(makeOrigin(participantID)))
		}
		w.Tick(roster.DefaultMemberTimeout, 0)
		w.commitPending()
		require.Equal(t, expected.memberCount, w.GetMemberCount(), policy)
		require.Equal(t, expected.isMuted, w.GetSettings().MuteAll, policy)
	}
}

func TestAllowToSpeakLiftsNoMute(t *testing.T) {
	w := startClass(t)
	for _, participantID := range []string{"a", "absent"} {
		w.moderate(signaling.ActionMute, participantID)
		w.requireCode(signaling.CodeForbidden, w.makeModeration(signaling.ActionAllowToSpeak, participantID))
		w.moderate(signaling.ActionStopAudio, participantID)
		require.Equal(t, signaling.PermissionMuted, w.FindParticipant(participantID).Permission)
	}
	w.requireCode(signaling.CodeForbidden, w.makeUnmute("a"))
	w.moderate(signaling.ActionResetPermission, "a")
	w.moderate(signaling.ActionAllowToSpeak, "a")
	w.requireCode("", w.makeUnmute("a"))
}
