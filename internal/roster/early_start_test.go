package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) countChatBatches() int {
	batches, _ := w.ListChat(0)
	return len(batches)
}

func TestEarlyClassInheritsNothingFromClassThatHasGone(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		w := startClassBeforeNextLesson(t, signaling.LessonPolicy{BannedIDs: []string{"banned"}})
		w.requireCode("", w.makeChat("a", "first class"))
		w.moderate(signaling.ActionBan, "other")
		w.setAbsencePolicy(signaling.AbsenceEnd)
		if isRemoved {
			w.moderate(signaling.ActionRemove, "a")
		} else {
			w.leaveMeeting("a")
		}
		w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
		w.addMembers(signaling.RoleStudent, "early")
		require.Zero(t, w.countChatBatches())
		w.leaveMeeting("teacher")
		w.advanceWallTime(2 * time.Minute)
		require.True(t, w.FindParticipant("early").IsMember())
	}
}

func TestDecisionAfterClassHasLeftBelongsToNextLesson(t *testing.T) {
	for name, sendRequest := range map[string]func(*writer){
		"teacher":  func(w *writer) { w.moderate(signaling.ActionBan, "banned") },
		"operator": func(w *writer) { w.moderateAsOperator(signaling.ActionBan, "banned") },
		"chat":     func(w *writer) { w.requireCode("", w.makeChat("teacher", "second class")) },
	} {
		w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
		w.requireCode("", w.makeChat("a", "first class"))
		w.leaveMeeting("a")
		sendRequest(w)
		w.advanceWallTime(2 * time.Minute)
		require.Equal(t, 1, w.countChatBatches()+len(w.ListBans().Participants), name)
	}
}

func TestEndAfterClassHasLeftStartsNoLesson(t *testing.T) {
	w := startClassBeforeNextLesson(t, openPolicy)
	lessonID := w.GetLesson().ID
	w.leaveMeeting("a")
	w.moderate(signaling.ActionEnd, "")
	for _, event := range w.store.ListEvents() {
		require.Equal(t, lessonID, event.LessonID)
	}
	w.addMembers(signaling.RoleStudent, "early")
}

func TestEmptyLessonEndsBeforeNextStart(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	w.requireCode("", w.makeChat("a", "first class"))
	w.leaveMeeting("a", "teacher")
	require.Zero(t, w.GetLesson().ID)
	w.rejoinTeacher("second")
	w.moderateAsOperator(signaling.ActionBan, "banned")
	w.addMembers(signaling.RoleStudent, "early")
	w.advanceWallTime(2 * time.Minute)
	require.True(t, w.HasBans())
}

func TestBanOfLastStudentOutlastsLaterRequestsAndEmptyMeeting(t *testing.T) {
	w := startClassBeforeNextLesson(t, openPolicy)
	w.moderate(signaling.ActionBan, "a")
	w.storeSchedules(scheduleSet{0: openPolicy, 60: openPolicy})
	w.moderate(signaling.ActionMuteAll, "")
	w.requireCode("", w.makeChat("teacher", "text"))
	w.leaveMeeting("teacher")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("a", "second"))
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	require.Zero(t, w.GetSettings())
}

func TestAdmissionDoesNotLiftBanAfterClassHasLeft(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{BannedIDs: []string{"banned"}})
	w.moderate(signaling.ActionBan, "banned")
	w.moderate(signaling.ActionAdmit, "banned")
	w.leaveMeeting("a")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
}

func TestDepartureOfPreviousTeacherDoesNotRefuseEarlyClass(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true, TeacherAbsence: signaling.AbsenceEnd}})
	w.leaveMeeting("a")
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.moderate(signaling.ActionAdmit, "admitted")
	w.addMembers(signaling.RoleStudent, "admitted")
	w.leaveMeeting("teacher")
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.requireCode(signaling.CodeSessionEnded, w.makeUnmute("admitted"))
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	w.leaveMeeting("next-teacher")
	w.requireCode(signaling.CodeMeetingEnded, w.makeRejoin("early", "1"))
}

func TestEndAfterLastChatKeepsNextLessonOpen(t *testing.T) {
	w := startClassBeforeNextLesson(t, openPolicy)
	w.leaveMeeting("a")
	w.requireCode("", w.makeChat("teacher", "goodbye"))
	w.moderate(signaling.ActionEnd, "")
	w.addMembers(signaling.RoleStudent, "early")
}

func TestDecisionAfterRemovalOfLastStudentBelongsToNextLesson(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	w.moderate(signaling.ActionRemove, "a")
	w.moderate(signaling.ActionEnableLobby, "")
	w.requireWaiting(w.makeRejoin("early", "1"))
}

func TestEarlyClassInheritsNothingAfterBanOfLastStudent(t *testing.T) {
	w := startClassBeforeNextLesson(t, lobbyPolicy)
	w.requireCode("", w.makeChat("a", "first class"))
	w.moderate(signaling.ActionBan, "a")
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.moderate(signaling.ActionAdmit, "early")
	w.requireCode("", w.makeRejoin("early", "1"))
	require.Zero(t, w.countChatBatches(), "the early class must not get the previous chat")
}

func TestBansHoldUntilScheduledStartAfterBanOfLastStudent(t *testing.T) {
	w := startClassBeforeNextLesson(t, openPolicy)
	w.requireCode("", w.makeChat("a", "first class"))
	for _, participantID := range []string{"other", "unbanned", "a"} {
		w.moderate(signaling.ActionBan, participantID)
	}
	w.addMembers(signaling.RoleStudent, "early")
	require.Zero(t, w.countChatBatches())
	w.moderate(signaling.ActionUnban, "unbanned")
	w.addMembers(signaling.RoleStudent, "unbanned")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("a", "second"))
	w.requireCode(signaling.CodeBanned, w.makeRejoin("other", "1"))
	w.advanceWallTime(2 * time.Minute)
	w.requireCode("", w.makeRejoin("a", "third"))
	require.True(t, w.FindParticipant("early").IsMember())
}

func TestDepartureOfPreviousTeacherKeepsDecisionsOfNextLesson(t *testing.T) {
	for _, absence := range []signaling.AbsencePolicy{signaling.AbsenceEnd, signaling.AbsenceMute} {
		t.Run(string(absence), func(t *testing.T) {
			w := startClassBeforeNextLesson(t, signaling.LessonPolicy{Settings: signaling.Settings{TeacherAbsence: absence}})
			w.leaveMeeting("a")
			w.moderateAsOperator(signaling.ActionBan, "banned")
			w.moderateAsOperator(signaling.ActionDisableChat, "")
			w.leaveMeeting("teacher")
			w.addMembers(signaling.RoleTeacher, "next-teacher")
			w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
			require.Equal(t, signaling.Settings{TeacherAbsence: absence, ChatDisabled: true}, w.GetSettings())
		})
	}
}

func TestNewSessionOfPreviousTeacherKeepsLessonProvisional(t *testing.T) {
	w := startClassBeforeNextLesson(t, lobbyPolicy)
	w.leaveMeeting("a")
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.takeOver()
	w.rejoinTeacher("second")
	require.True(t, w.GetLesson().HasOnlyPreviousTeachers)
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	require.False(t, w.GetLesson().HasOnlyPreviousTeachers)
}

func TestAbsenceEndBesideLastStudentKeepsNextClassWaiting(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	w.setAbsencePolicy(signaling.AbsenceEnd)
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.leaveMeeting("teacher")
	w.requireCode(signaling.CodeMeetingEnded, w.makeUnmute("a"))
	w.takeOver()
	w.requireWaiting(w.makeRejoin("early", "1"))
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	w.requireCode("", w.makeRejoin("early", "1"))
}

func TestMoveAfterScheduledStartRenewsNoRuleOfEarlyStart(t *testing.T) {
	policy := signaling.LessonPolicy{OpenWithoutTeacher: true, Settings: signaling.Settings{TeacherAbsence: signaling.AbsenceMute}}
	w := startClassBeforeNextLesson(t, policy)
	w.moderate(signaling.ActionBan, "a")
	w.addMembers(signaling.RoleStudent, "early")
	w.advanceWallTime(3 * time.Minute)
	w.storeSchedules(scheduleSet{0: openPolicy, 65: policy})
	w.requireCode("", w.makeRejoin("a", "second"))
	w.moderate(signaling.ActionRemove, "a")
	w.leaveMeeting("early", "teacher")
	require.True(t, w.GetSettings().MuteAll)
}

func TestRefusedRequestStartsNoLesson(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{BannedIDs: []string{"banned"}, Settings: signaling.Settings{Locked: true}})
	lessonID := w.GetLesson().ID
	w.leaveMeeting("a")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
	w.requireCode(signaling.CodeLocked, w.makeRejoin("newcomer", "1"))
	forbidden := w.makeUnmute("teacher")
	forbidden.Change, forbidden.Moderate = nil, &signaling.Moderate{Action: signaling.ActionMute, ParticipantID: "teacher"}
	w.requireCode(signaling.CodeForbidden, forbidden)
	require.Equal(t, lessonID, w.GetLesson().ID)
}

func TestEndByPreviousTeacherKeepsBansOfNextLesson(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	w.moderate(signaling.ActionBan, "earlier")
	w.leaveMeeting("a")
	w.moderateAsOperator(signaling.ActionBan, "banned")
	w.moderate(signaling.ActionEnd, "")
	w.advanceWallTime(2 * time.Minute)
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
	w.requireCode("", w.makeRejoin("earlier", "1"))
}

func TestEndsKeepEveryBanOfUnusedLessonExceptThoseOfItsPolicy(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{OpenWithoutTeacher: true, BannedIDs: []string{"withdrawn"}})
	w.moderate(signaling.ActionBan, "a")
	w.addMembers(signaling.RoleStudent, "early")
	w.leaveMeeting("early")
	w.moderateAsOperator(signaling.ActionBan, "banned")
	w.moderateAsOperator(signaling.ActionBan, "colleague")
	w.moderate(signaling.ActionUnban, "colleague")
	w.moderate(signaling.ActionEnd, "")
	w.moderateAsOperator(signaling.ActionEnd, "")
	w.storeSchedules(scheduleSet{0: openPolicy, 60: openPolicy})
	colleague := w.makeRejoin("colleague", "1")
	colleague.Join.Member.Role = signaling.RoleTeacher
	for _, request := range []*roster.Request{w.makeRejoin("a", "second"), w.makeRejoin("banned", "1"), colleague} {
		w.requireCode(signaling.CodeBanned, request)
	}
	w.requireCode("", w.makeRejoin("withdrawn", "1"))
	w.advanceWallTime(2 * time.Minute)
	w.requireCode("", w.makeRejoin("a", "third"))
}

func TestEndOfUnusedLessonKeepsAPIBanThatItsPolicyRepeats(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{OpenWithoutTeacher: true, BannedIDs: []string{"policy-first"}})
	w.leaveMeeting("a")
	w.moderateAsOperator(signaling.ActionBan, "policy-first")
	w.moderateAsOperator(signaling.ActionBan, "api-first")
	w.storeSchedules(scheduleSet{0: openPolicy, 60: {OpenWithoutTeacher: true, BannedIDs: []string{"policy-first", "api-first", "policy-only"}}})
	w.takeOver()
	w.moderate(signaling.ActionEnd, "")
	w.storeSchedules(scheduleSet{0: openPolicy, 60: openPolicy})
	w.requireCode(signaling.CodeBanned, w.makeRejoin("policy-first", "1"))
	w.requireCode(signaling.CodeBanned, w.makeRejoin("api-first", "1"))
	w.requireCode("", w.makeRejoin("policy-only", "1"))
}

func TestLockOfNextLessonSparesAdmissionThatStartsIt(t *testing.T) {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{Settings: signaling.Settings{Locked: true}})
	admitted, other := w.makeRejoin("admitted", "1"), w.makeRejoin("other", "1")
	w.requireWaiting(admitted)
	w.requireWaiting(other)
	w.moderate(signaling.ActionBan, "a")
	require.Nil(t, w.Submit(0, &roster.Request{OperatorID: "portal", Moderate: &signaling.Moderate{Action: signaling.ActionAdmit, ParticipantID: "admitted"}}))
	require.Equal(t, roster.ErrWaiting, w.CheckJoin(w.wallTime, admitted.Origin, admitted.Join))
	commit := w.BeginCommit(w.wallTime)
	require.Equal(t, roster.ErrWaiting, w.CheckJoin(w.wallTime, admitted.Origin, admitted.Join))
	status, version := w.store.Apply(w.ownerEpoch, commit)
	w.FinishCommit(0, status, version)
	require.Nil(t, w.CheckJoin(w.wallTime, admitted.Origin, admitted.Join))
	require.Equal(t, signaling.CodeLocked, w.CheckJoin(w.wallTime, other.Origin, other.Join).Code)
}

func TestEditAfterStartKeepsBansOfEmptyEarlyLesson(t *testing.T) {
	for _, startMinute := range []int{60, 61} {
		w := startClassBeforeNextLesson(t, openPolicy)
		w.leaveMeeting("a")
		w.moderateAsOperator(signaling.ActionBan, "banned")
		w.leaveMeeting("teacher")
		w.advanceWallTime(10 * time.Minute)
		w.storeSchedules(scheduleSet{0: openPolicy, startMinute: lobbyPolicy})
		require.True(t, w.HasDecisionsForStartAfter(w.wallTime.Add(-10*time.Minute)))
		require.False(t, w.HasDecisionsForStartAfter(w.wallTime.Add(-7*time.Minute)))
	}
}

func TestReturningTeacherDoesNotCloseNextLesson(t *testing.T) {
	for name, departure := range map[string]roster.Request{
		"leave": {Leave: true},
		"end":   {Moderate: &signaling.Moderate{Action: signaling.ActionEnd}},
	} {
		t.Run(name, func(t *testing.T) {
			w := startClassBeforeNextLesson(t, signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true, TeacherAbsence: signaling.AbsenceEnd}})
			w.leaveMeeting("a", "teacher")
			w.requireWaiting(w.makeRejoin("early", "1"))
			w.moderateAsOperator(signaling.ActionBan, "banned")
			for _, sessionID := range []string{"second", "third"} {
				w.advanceWallTime(time.Second)
				w.takeOver()
				w.rejoinTeacher(sessionID)
				request := w.makeRequest("teacher", departure)
				request.SessionID = sessionID
				w.requireCode("", request)
				w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
			}
			if name == "leave" {
				w.requireWaiting(w.makeRejoin("early", "1"))
			}
		})
	}
}

func TestReturningTeacherEndsLessonThatDidNotBeginEarly(t *testing.T) {
	for name, prepareMeeting := range map[string]func(*writer){
		"another teacher has joined": func(w *writer) { w.addMembers(signaling.RoleTeacher, "next-teacher") },
		"the start is not imminent":  func(w *writer) { w.storeSchedules(scheduleSet{0: openPolicy, 80: {}}) },
		"the start has passed":       func(w *writer) { w.advanceWallTime(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
			w.leaveMeeting("a", "teacher")
			prepareMeeting(w)
			for _, sessionID := range []string{"second", "third"} {
				w.advanceWallTime(time.Second)
				w.rejoinTeacher(sessionID)
				w.moderateAsOperator(signaling.ActionBan, "banned")
				w.moderateAsOperator(signaling.ActionEnd, "")
				require.False(t, w.HasBans())
			}
		})
	}
}

func TestKeptBanIsLiftedForLaterPeriodButNotForMove(t *testing.T) {
	for name, test := range map[string]struct {
		// schedules are stored at minute 58, and the nearest of them is reported again at joinMinute.
		schedules  scheduleSet
		joinMinute int
		expected   signaling.ErrorCode
	}{
		"short period has started":       {scheduleSet{60: {}, 73: {}}, 73, ""},
		"short period is the nearest":    {scheduleSet{60: {}, 75: {}}, 74, ""},
		"long period is the nearest":     {scheduleSet{60: {}, 80: {}}, 71, ""},
		"period after a cancelled one":   {scheduleSet{80: {}}, 71, ""},
		"own period is the nearest":      {scheduleSet{60: {}, 80: {}}, 69, signaling.CodeBanned},
		"move awaits its deletion":       {scheduleSet{60: {}, 65: {}}, 64, signaling.CodeBanned},
		"move awaits its addition":       {scheduleSet{105: {}}, 61, signaling.CodeBanned},
		"start of completed move passes": {scheduleSet{65: {}}, 80, signaling.CodeBanned},
	} {
		t.Run(name, func(t *testing.T) {
			w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
			w.leaveMeeting("a")
			w.moderate(signaling.ActionBan, "banned")
			w.moderate(signaling.ActionEnd, "")
			w.storeSchedules(test.schedules)
			w.advanceWallTime(time.Duration(test.joinMinute-58) * time.Minute)
			w.storeSchedules(test.schedules)
			w.advanceWallTime(moveTimeout)
			w.addMembers(signaling.RoleTeacher, "next-teacher")
			w.requireCode(test.expected, w.makeRejoin("banned", "1"))
		})
	}
}

func TestSlowMovePastItsNewStartKeepsBan(t *testing.T) {
	w := endWithKeptBan(t)
	w.storeSchedules(scheduleSet{60: {}, 65: {}})
	w.advanceWallTime(8 * time.Minute)
	w.storeSchedules(scheduleSet{60: {}, 65: {}})
	w.storeSchedules(scheduleSet{65: {}})
	w.addMembers(signaling.RoleTeacher, "next-teacher")
	w.requireCode(signaling.CodeBanned, w.makeRejoin("banned", "1"))
}

func TestShortOpenPeriodAfterSkippedOneAdmitsStudents(t *testing.T) {
	schedules := scheduleSet{0: {}, 4: {}, 8: openPolicy}
	w := startScheduledClass(t, schedules)
	w.moderate(signaling.ActionEnd, "")
	w.advanceWallTime(8 * time.Minute)
	w.storeSchedules(schedules)
	w.advanceWallTime(moveTimeout)
	w.requireCode("", w.makeRejoin("b", "1"))
}
