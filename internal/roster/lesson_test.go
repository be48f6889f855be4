package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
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

// setSchedule announces a lesson that starts at an offset from the wall time of all commits.
func (w *writer) setSchedule(offset time.Duration, policy signaling.LessonPolicy) {
	w.SetSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Unix(1000, 0).Add(offset).UnixMilli(), Policy: roster.ConvertPolicy(policy)})
	w.commitPending()
}

func TestScheduledLessonStartsWithItsPolicy(t *testing.T) {
	w := newWriter(t, roster.Options{})
	policy := signaling.LessonPolicy{BannedIDs: []string{"b"}, Settings: signaling.Settings{
		MuteAll: true, ChatDisabled: true, CamerasDisabled: true, ScreensDisabled: true, TeacherAbsence: signaling.AbsenceMute,
	}}
	w.setSchedule(time.Hour, policy)
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "1")).Err)
	w.requireCode(signaling.CodeBanned, w.makeRejoin("b", "1"))
	w.addMembers(signaling.RoleTeacher, "teacher")
	require.Equal(t, policy.Settings, w.GetSettings())
	w.requireCode("", w.makeRejoin("a", "1"))
	require.Zero(t, w.FindParticipant("a").MemberState)
	w.requireCode(signaling.CodeBanned, w.makeRejoin("b", "1"))

	w.moderate(signaling.ActionEnableChat, "")
	w.setSchedule(time.Hour, policy)
	require.False(t, w.GetSettings().ChatDisabled, "a new owner does not apply the policy again")
	w.setSchedule(time.Hour, signaling.LessonPolicy{BannedIDs: []string{"a"}})
	require.False(t, w.FindParticipant("a").IsMember(), "an edit applies to the running lesson")
}

func TestOpenLessonNeedsNoTeacherUntilItIsEnded(t *testing.T) {
	w := newWriter(t, roster.Options{})
	open := signaling.LessonPolicy{OpenWithoutTeacher: true}
	w.setSchedule(0, open)
	w.requireCode("", w.makeRejoin("a", "1"))
	w.moderateAsOperator(signaling.ActionEnd, "")
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "2")).Err)
	for _, offset := range []time.Duration{2 * time.Minute, time.Hour} {
		w.setSchedule(offset, open)
		w.requireWaiting(w.makeRejoin("a", "2"))
	}
	w.advanceWallTime(45 * time.Minute)
	w.requireCode("", w.makeRejoin("a", "2"))
}

// startNextSchedule announces a lesson that starts after delay, and commits at that time.
func (w *writer) startNextSchedule(delay time.Duration, previousStartUnixMs int64, policy signaling.LessonPolicy) {
	startTime := time.Unix(1000, 0).Add(delay)
	w.SetSchedule(&clusterpb.ScheduledLesson{StartUnixMs: startTime.UnixMilli(), PreviousStartUnixMs: previousStartUnixMs, Policy: roster.ConvertPolicy(policy)})
	w.commitPending()
	if commit := w.BeginCommit(startTime); commit != nil {
		status, version := w.store.Apply(w.ownerEpoch, commit)
		w.FinishCommit(w.now, status, version)
	}
	require.Nil(w.t, w.BeginCommit(startTime))
}

func TestTeacherWhoStaysEntersNextLessonWithoutEarlierDecisions(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionMute, "a")
	w.moderate(signaling.ActionBan, "b")
	w.moderate(signaling.ActionDisableChat, "")
	firstLessonID, eventCount := w.GetLesson().ID, len(w.store.ListEvents())
	policy := signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true}, BannedIDs: []string{"a"}}
	w.startNextSchedule(time.Hour, 0, policy)
	w.takeOver()
	require.Equal(t, policy.Settings, w.GetSettings())
	require.Equal(t, []signaling.LobbyParticipant{{ID: "a"}}, w.ListBans().Participants)
	require.Empty(t, w.FindParticipant("a").Permission)
	require.Equal(t, 1, w.GetMemberCount())

	var teacherEvents []roster.Event
	for _, event := range w.store.ListEvents()[eventCount:] {
		if event.ParticipantID == "teacher" {
			teacherEvents = append(teacherEvents, event)
		}
		if event.Kind == roster.EventLeft {
			require.Equal(t, firstLessonID, event.LessonID)
			require.EqualValues(t, roster.ReasonMeetingEnded, event.Detail)
		}
	}
	startUnixMs := firstLessonID + time.Hour.Milliseconds()
	require.Len(t, teacherEvents, 2)
	require.Equal(t, roster.Event{Kind: roster.EventJoined, UnixMs: startUnixMs, JoinUnixMs: startUnixMs, LessonID: startUnixMs, ParticipantID: "teacher", Role: signaling.RoleTeacher}, teacherEvents[1])

	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("b", "second")).Err)
	w.moderate(signaling.ActionUnban, "a")
	require.Same(t, roster.ErrWaiting, w.runRequest(w.makeRejoin("a", "second")).Err)
}

func TestScheduleReplacesRunningLessonUnlessItIsItsOwn(t *testing.T) {
	const day = 24 * time.Hour
	for name, testCase := range map[string]struct {
		// The lesson starts at offset 0, when the nearest schedule has firstOffset.
		firstOffset, secondOffset time.Duration
		isFirstPrevious, isNext   bool
	}{
		"moved":                       {0, 10 * time.Minute, false, false},
		"next short slot":             {0, 10 * time.Minute, true, true},
		"first schedule has expired":  {0, day, false, true},
		"opened early":                {40 * time.Minute, 40 * time.Minute, false, false},
		"left open since yesterday":   {day, day, false, true},
		"next one is stored later":    {day, 40 * time.Minute, false, true},
		"its own one is stored later": {day, 5 * time.Minute, false, false},
	} {
		w := newWriter(t, roster.Options{})
		w.setSchedule(testCase.firstOffset, signaling.LessonPolicy{})
		w.addMembers(signaling.RoleTeacher, "teacher")
		w.addMembers(signaling.RoleStudent, "a")
		lesson, previousStartUnixMs := w.GetLesson(), int64(0)
		if testCase.isFirstPrevious {
			previousStartUnixMs = lesson.ScheduleStartUnixMs
		}
		w.startNextSchedule(testCase.secondOffset, previousStartUnixMs, signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true}})
		require.Equal(t, testCase.isNext, w.GetLesson().ID != lesson.ID, name)
		require.Equal(t, testCase.isNext, !w.FindParticipant("a").IsMember(), name)
		require.True(t, w.GetSettings().Lobby, name)
	}
}

func TestRosterStoredWithoutLessonKeepsItsDecisions(t *testing.T) {
	w := newWriter(t, roster.Options{})
	muted := &roster.Participant{
		Member:     signaling.Member{ID: "a", Index: 1, Role: signaling.RoleStudent, Permission: signaling.PermissionMuted},
		IsAdmitted: true, Session: roster.Session{ID: "a", JoinUnixMs: 500_000},
	}
	banned := &roster.Participant{Member: signaling.Member{ID: "b"}, IsBanned: true, EndedSessions: []roster.Session{{ID: "b", JoinUnixMs: 400_000}}}
	head := roster.Head{Settings: signaling.Settings{Locked: true}, IndexLimit: 65}
	w.store.Apply(w.ownerEpoch, &roster.Commit{Head: &head, Participants: []*roster.Participant{muted, banned}})
	w.takeOver()
	w.requireCode("", w.makeRejoin("a", "second"))
	require.False(t, w.FindParticipant("a").Microphone)
	w.requireCode(signaling.CodeBanned, w.makeRejoin("b", "second"))
	w.requireCode(signaling.CodeLocked, w.makeRejoin("c", "first"))
	state, _ := w.store.ReadState()
	require.EqualValues(t, 400_000, state.Head.Lesson.ID)
}

func TestRosterStoredAfterEndHasNoAdmissions(t *testing.T) {
	w := newWriter(t, roster.Options{})
	admitted := &roster.Participant{Member: signaling.Member{ID: "a"}, IsAdmitted: true, EndedSessions: []roster.Session{{ID: "a", JoinUnixMs: 400_000}}}
	w.store.Apply(w.ownerEpoch, &roster.Commit{Head: &roster.Head{IsEnded: true}, Participants: []*roster.Participant{admitted}})
	w.takeOver()
	w.addMembers(signaling.RoleTeacher, "teacher")
	w.moderate(signaling.ActionLock, "")
	w.requireCode(signaling.CodeLocked, w.makeRejoin("a", "second"))
}
