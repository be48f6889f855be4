package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// startPublishingPair adds "teacher" and "student", both with microphone and camera on.
func startPublishingPair(t *testing.T) *writer {
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.addMembers(signaling.RoleStudent, "student")
	return w
}

func (w *writer) expireStudent() {
	require.Nil(w.t, w.Connect(makeOrigin("teacher")))
	w.now += roster.DefaultMemberTimeout
	w.Tick(w.now, 0)
	w.commitPending()
	require.False(w.t, w.FindParticipant("student").IsMember())
}

func (w *writer) applyTeacherActions(actions ...signaling.Action) {
	for _, action := range actions {
		moderate := &signaling.Moderate{Action: action}
		if roster.ValidateModeration(moderate) != nil {
			moderate.ParticipantID = "student"
		}
		w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: moderate}))
	}
}

func (w *writer) makeStudentJoin(sessionID string) *roster.Request {
	request := w.makeJoin("student", signaling.RoleStudent)
	request.SessionID = sessionID
	return request
}

func (w *writer) makeAutomaticRejoin(sessionID string, seenVersion uint64) *roster.Request {
	request := w.makeStudentJoin(sessionID)
	request.Join.LessonID, request.Join.RosterVersion = w.GetLesson().ID, seenVersion
	return request
}

func TestRejoinKeepsStoppedSourcesOff(t *testing.T) {
	for name, test := range map[string]struct {
		actions  []signaling.Action
		expected signaling.MemberState
	}{
		"lock":            {[]signaling.Action{signaling.ActionLock}, signaling.MemberState{Microphone: true, Camera: true}},
		"stop_video":      {[]signaling.Action{signaling.ActionStopVideo}, signaling.MemberState{Microphone: true}},
		"disable_cameras": {[]signaling.Action{signaling.ActionDisableCameras, signaling.ActionEnableCameras}, signaling.MemberState{Microphone: true}},
		"mute":            {[]signaling.Action{signaling.ActionMute, signaling.ActionResetPermission}, signaling.MemberState{Camera: true}},
		"mute_all":        {[]signaling.Action{signaling.ActionMuteAll, signaling.ActionUnmuteAll}, signaling.MemberState{Camera: true}},
	} {
		for _, variant := range []string{"before_expiry", "after_expiry", "without_roster_version"} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				w := startPublishingPair(t)
				seenVersion := w.GetVersion()
				switch variant {
				case "after_expiry":
					w.expireStudent()
				case "without_roster_version":
					seenVersion = 0
				}
				w.applyTeacherActions(test.actions...)
				w.expireStudent()
				w.takeOver()
				w.requireCode("", w.makeAutomaticRejoin("second", seenVersion))
				require.Equal(t, test.expected, w.FindParticipant("student").MemberState)
			})
		}
	}
}

func TestRenewedJoinKeepsStoppedSourcesOff(t *testing.T) {
	w := startPublishingPair(t)
	w.applyTeacherActions(signaling.ActionStopVideo)
	w.requireCode("", w.makeStudentJoin("student+1"))
	require.False(t, w.FindParticipant("student").Camera)
	w.requireCode("", w.makeStudentJoin("manual"))
	require.True(t, w.FindParticipant("student").Camera)
}

func TestUnseenStopKeepsMeetingButNotLesson(t *testing.T) {
	w := startPublishingPair(t)
	w.expireStudent()
	require.False(t, w.HasJoinRefusals())
	w.applyTeacherActions(signaling.ActionStopVideo)
	require.True(t, w.HasJoinRefusals())
	require.False(t, w.HasLessonState(), "a stop keeps the meeting, but does not prolong the lesson")
}

func TestChangeCannotUndoUnseenModeration(t *testing.T) {
	for action, change := range map[signaling.Action]*signaling.Change{signaling.ActionStopVideo: {Camera: new(true)}, signaling.ActionLowerHand: {Hand: new(true)}} {
		w := startPublishingPair(t)
		change.RosterVersion = w.GetVersion()
		w.applyTeacherActions(action)
		w.requireCode(signaling.CodeForbidden, w.makeRequest("student", roster.Request{Change: change}))
		change.RosterVersion = w.GetVersion()
		w.requireCode("", w.makeRequest("student", roster.Request{Change: change}))
	}
}

func TestRejoinDisplacesNoLaterSession(t *testing.T) {
	w := startPublishingPair(t)
	seenVersions := []uint64{w.GetVersion(), 0}
	w.expireStudent()
	w.requireCode("", w.makeStudentJoin("phone"))
	for _, seenVersion := range seenVersions {
		w.requireCode(signaling.CodeSessionReplaced, w.makeAutomaticRejoin("laptop", seenVersion))
	}
	phoneVersion := w.GetVersion()
	w.expireStudent()
	w.requireCode(signaling.CodeSessionReplaced, w.makeAutomaticRejoin("laptop", seenVersions[0]))
	w.requireCode("", w.makeAutomaticRejoin("rejoined-phone+1", phoneVersion))
	w.requireCode("", w.makeAutomaticRejoin("rejoined-phone+2", phoneVersion))
}

func TestRejoinUndoesNoRemoval(t *testing.T) {
	w := startPublishingPair(t)
	seenVersions := []uint64{w.GetVersion(), 0}
	w.expireStudent()
	w.applyTeacherActions(signaling.ActionRemove)
	for _, seenVersion := range seenVersions {
		w.requireCode(signaling.CodeRemoved, w.makeAutomaticRejoin("laptop", seenVersion))
	}
}

func TestEndedSessionReportsItsLastRequest(t *testing.T) {
	w := startPublishingPair(t)
	leave := w.makeRequest("student", roster.Request{Leave: true})
	require.Nil(t, w.Submit(0, leave))
	require.Nil(t, w.Submit(0, &roster.Request{Origin: leave.Origin}))
	outcomes := w.commitPending()
	require.Equal(t, &signaling.AppliedRequest{RequestID: leave.ID, RosterVersion: outcomes[0].Version}, outcomes[1].Err.LastRequest)
}

func TestRejoinAfterRestoreReplacesOnlyEarlierSession(t *testing.T) {
	for expectedCode, revisionOffset := range map[signaling.ErrorCode]uint64{signaling.CodeSessionReplaced: 0, "": 100} {
		w := startPublishingPair(t)
		seenVersion := w.GetVersion() + revisionOffset
		w.expireStudent()
		w.requireCode("", w.makeStudentJoin("phone"))
		const generationIncrement = 1 << 40
		restored := *w.FindParticipant("student")
		restored.Session.JoinVersion += generationIncrement
		w.store.SetVersion(w.GetVersion() + generationIncrement)
		w.store.Apply(w.ownerEpoch, &roster.Commit{ExpectedVersion: w.GetVersion(), Participants: []*roster.Participant{&restored}})
		w.takeOver()
		w.requireCode(expectedCode, w.makeAutomaticRejoin("laptop", seenVersion))
	}
}

func TestRejoinTakesNoSourceOutOfForgottenRoom(t *testing.T) {
	w := startPublishingPair(t)
	w.expireStudent()
	rejoin := w.makeAutomaticRejoin("second", w.GetVersion())
	rejoin.Join.Room, rejoin.Join.Member.Screen = 1, true
	w.requireCode("", rejoin)
	require.Equal(t, signaling.MemberState{Camera: true}, w.FindParticipant("student").MemberState)
}

func TestRetryOfChatVoteAndCaptionGetsOriginalVersion(t *testing.T) {
	w := startPublishingPair(t)
	poll := &signaling.PollDefinition{Question: "Was it clear?", Options: []string{"yes", "no"}}
	w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionOpenPoll, Poll: poll}}))
	for _, request := range []*roster.Request{
		w.makeRequest("student", roster.Request{Chat: &signaling.Chat{Text: "text"}}),
		w.makeRequest("student", roster.Request{Vote: &signaling.Vote{PollID: w.FindLatestPoll().ID}}),
		w.makeRequest("teacher", roster.Request{Caption: &signaling.Caption{Text: "text"}}),
	} {
		first := w.runRequest(request)
		require.Nil(t, first.Err)
		for range 2 {
			w.applyTeacherActions(signaling.ActionLowerHand)
			require.Equal(t, first, w.runRequest(request))
			w.takeOver()
		}
	}
}

func TestRetryBehindBanInOneCommitGetsOriginalAnswer(t *testing.T) {
	for _, isFirstAttemptCommitted := range []bool{true, false} {
		w := startPublishingPair(t)
		poll := &signaling.PollDefinition{Question: "Was it clear?", Options: []string{"yes", "no"}}
		w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionOpenPoll, Poll: poll}}))
		w.requireCode("", w.makeModeration(signaling.ActionAllowCaptions, "student"))
		requests := []*roster.Request{
			w.makeRequest("student", roster.Request{Chat: &signaling.Chat{Text: "text"}}),
			w.makeRequest("student", roster.Request{Vote: &signaling.Vote{PollID: w.FindLatestPoll().ID}}),
			w.makeRequest("student", roster.Request{Caption: &signaling.Caption{Text: "text"}}),
		}
		var outcomes []roster.Outcome
		for _, request := range requests {
			require.Nil(t, w.Submit(w.now, request))
		}
		if isFirstAttemptCommitted {
			outcomes = w.commitPending()
		}
		require.Nil(t, w.Submit(w.now, w.makeModeration(signaling.ActionBan, "student")))
		for _, request := range append(requests, w.makeRequest("student", roster.Request{Chat: &signaling.Chat{Text: "later"}})) {
			require.Nil(t, w.Submit(w.now, request))
		}
		outcomes = append(outcomes, w.commitPending()...)
		for index := range requests {
			require.Nil(t, outcomes[index].Err)
			require.Equal(t, outcomes[index], outcomes[len(requests)+1+index], "isFirstAttemptCommitted is %v", isFirstAttemptCommitted)
		}
		require.Equal(t, signaling.CodeBanned, outcomes[len(outcomes)-1].Err.Code)
	}
}
