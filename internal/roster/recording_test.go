package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) makeRecorderJoin() *roster.Request {
	request := w.makeJoin(signaling.RecorderID, signaling.RoleRecorder)
	request.SessionID = fmt.Sprint("recorder-", request.ID)
	return request
}

func startRecordedLesson(t *testing.T) *writer {
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.requireCode(signaling.CodeForbidden, w.makeRecorderJoin())
	w.moderate(signaling.ActionStartRecording, "")
	require.Equal(t, signaling.RecordingWaiting, w.GetSettings().Recording.Status)
	w.requireCode("", w.makeRecorderJoin())
	w.takeOver()
	require.Equal(t, signaling.Recording{Status: signaling.RecordingRunning, Scope: signaling.ScopeTeachers, StartUnixMs: w.wallTime.UnixMilli()}, w.GetSettings().Recording)
	return w
}

func TestRecorderIsNoMemberAndHasNoAttendanceEvents(t *testing.T) {
	w := newWriter(t, roster.Options{MaxMemberCount: 1})
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.moderate(signaling.ActionLock, "")
	w.moderate(signaling.ActionStartRecording, "")
	version, join := w.GetVersion(), w.makeRecorderJoin()
	for _, request := range []*roster.Request{join, {Origin: join.Origin, IsExpired: true}} {
		require.Nil(t, w.Submit(0, request))
		commit := w.BeginCommit(w.wallTime)
		require.Len(t, commit.Events, 1)
		require.Equal(t, roster.EventRecording, commit.Events[0].Kind)
		require.Equal(t, 1, commit.MemberCount)
		status, newVersion := w.store.Apply(w.ownerEpoch, commit)
		require.Nil(t, w.FinishCommit(0, status, newVersion).Outcomes[0].Err)
		require.Len(t, w.GetSnapshot().Members, 1)
		require.Empty(t, w.GetDelta(version, false).Updated)
		require.Empty(t, w.GetDelta(version, false).Removed)
	}
	require.Equal(t, signaling.RecordingWaiting, w.GetSettings().Recording.Status)
}

func TestPauseStopAndEndRemoveTheRecorder(t *testing.T) {
	for action, expectedStatus := range map[signaling.Action]signaling.RecordingStatus{
		signaling.ActionPauseRecording: signaling.RecordingPaused, signaling.ActionStopRecording: "", signaling.ActionEnd: "",
	} {
		w := startRecordedLesson(t)
		w.requireCode(signaling.CodeForbidden, w.makeRecorderJoin())
		w.moderate(action, "")
		require.Nil(t, w.FindRecorder(), action)
		require.Equal(t, expectedStatus, w.GetSettings().Recording.Status)
		w.requireCode(signaling.CodeForbidden, w.makeRecorderJoin())
	}
}

func TestScopeChangeReplacesTheRecorderAndResumeKeepsTheRecording(t *testing.T) {
	w := startRecordedLesson(t)
	expected := signaling.Recording{Status: signaling.RecordingWaiting, Scope: signaling.ScopeEveryone, StartUnixMs: w.wallTime.UnixMilli()}
	w.wallTime = w.wallTime.Add(time.Minute)
	w.moderate(signaling.ActionStartRecording, "")
	require.NotNil(t, w.FindRecorder())
	w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionStartRecording, Scope: signaling.ScopeEveryone}}))
	require.Nil(t, w.FindRecorder())
	w.moderate(signaling.ActionPauseRecording, "")
	w.moderate(signaling.ActionStartRecording, "")
	require.Equal(t, expected, w.GetSettings().Recording)
}

func TestLastDepartureEndsTheRecordingAndKeepsNoLessonState(t *testing.T) {
	w := startRecordedLesson(t)
	w.leaveMeeting("teacher")
	require.Nil(t, w.FindRecorder())
	require.False(t, w.NeedsRecorder())
	require.False(t, w.HasLessonState())
	w.wallTime = w.wallTime.Add(time.Second)
	w.addMembers(signaling.RoleTeacher, "other")
	require.Zero(t, w.GetSettings().Recording)
}

func TestRefusedRecordingActionsChangeNothing(t *testing.T) {
	w := startClass(t)
	w.requireCode(signaling.CodeInvalidRequest, w.makeModeration(signaling.ActionPauseRecording, ""))
	w.requireCode(signaling.CodeForbidden, w.makeRequest("a", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionStartRecording}}))
	start := w.makeModeration(signaling.ActionStartRecording, "")
	start.RecordingRefusal = &signaling.Error{Code: signaling.CodeRecordingUnavailable}
	w.requireCode(signaling.CodeRecordingUnavailable, start)
	start.RecordingRefusal = nil
	w.requireCode(signaling.CodeRecordingUnavailable, start)
	require.Zero(t, w.GetSettings().Recording)
}

func TestPolicyStartsTheRecordingOnce(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.policy = &signaling.LessonPolicy{Record: signaling.ScopeTeachers}
	w.takeOver()
	w.addMembers(signaling.RoleTeacher, "teacher")
	require.True(t, w.NeedsRecorder())
	w.moderate(signaling.ActionStopRecording, "")
	w.takeOver()
	w.addMembers(signaling.RoleStudent, "a")
	require.Zero(t, w.GetSettings().Recording)
}

func (w *writer) makeRecordingStart(scope signaling.RecordingScope) *roster.Request {
	return w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionStartRecording, Scope: scope}})
}

func TestOnlyThePolicyRecordsAfterTheLastDeparture(t *testing.T) {
	for _, test := range []struct{ policyScope, teacherScope, expectedScope signaling.RecordingScope }{
		{"", signaling.ScopeEveryone, ""},
		{signaling.ScopeTeachers, signaling.ScopeEveryone, signaling.ScopeTeachers},
		{signaling.ScopeEveryone, signaling.ScopeTeachers, signaling.ScopeTeachers},
		{signaling.ScopeEveryone, signaling.ScopeEveryone, signaling.ScopeEveryone},
	} {
		w := newWriter(t, roster.Options{})
		w.policy = &signaling.LessonPolicy{Record: test.policyScope, OpenWithoutTeacher: true}
		w.takeOver()
		w.addMembers(signaling.RoleTeacher, "teacher")
		w.requireCode("", w.makeRecordingStart(test.teacherScope))
		w.leaveMeeting("teacher")
		w.takeOver()
		w.wallTime = w.wallTime.Add(time.Second)
		w.addMembers(signaling.RoleStudent, "a")
		require.Equal(t, test.expectedScope != "", w.GetSettings().Recording.StartUnixMs == w.wallTime.UnixMilli(), test)
		require.Equal(t, test.expectedScope, w.GetSettings().Recording.Scope, test)
		require.Equal(t, test.expectedScope != "", w.NeedsRecorder(), test)
	}
}

func TestRecordingDisabledStopsTheRecordingAndOutlastsAnEdit(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		w := newWriter(t, roster.Options{})
		w.policy = &signaling.LessonPolicy{Record: signaling.ScopeTeachers}
		w.takeOver()
		w.addMembers(signaling.RoleTeacher, "teacher")
		w.requireCode("", w.makeRecorderJoin())
		if isPaused {
			w.moderate(signaling.ActionPauseRecording, "")
		}
		for _, policy := range []signaling.LessonPolicy{{RecordingDisabled: true}, {}, {Record: signaling.ScopeEveryone}} {
			w.policy = &policy
			w.takeOver()
			for _, scope := range []signaling.RecordingScope{signaling.ScopeEveryone, signaling.ScopeTeachers, ""} {
				w.requireCode(signaling.CodeRecordingDisabled, w.makeRecordingStart(scope))
				require.Zero(t, w.GetSettings().Recording)
				require.Nil(t, w.FindRecorder())
			}
		}
	}
}

func TestRecordingDisabledCancelsARecordingThatHasNotStarted(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.policy = &signaling.LessonPolicy{}
	w.takeOver()
	w.requireCode("", &roster.Request{OperatorID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionStartRecording}})
	// Version b5090c41 could store both fields.
	w.policy = &signaling.LessonPolicy{Record: signaling.ScopeEveryone, RecordingDisabled: true}
	w.takeOver()
	w.addMembers(signaling.RoleTeacher, "teacher")
	require.Zero(t, w.GetSettings().Recording)
}

func TestRestoreOfTheStoreEndsTheRecording(t *testing.T) {
	w := startRecordedLesson(t)
	state, _ := w.store.ReadState()
	state.MayLackChat = true
	w.Roster = roster.New(state, w.options, w.now)
	restoredStartUnixMs := w.GetSettings().Recording.StartUnixMs
	w.wallTime = w.wallTime.Add(time.Minute)
	w.requireCode("", w.makeRecordingStart(""))
	require.Nil(t, w.FindRecorder())
	require.Greater(t, w.GetSettings().Recording.StartUnixMs, restoredStartUnixMs)
}
