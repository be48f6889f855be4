package promisecheck

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// meanLessonDuration is the mean time from a teacher's restriction to the end of the lesson.
const meanLessonDuration = 2 * time.Second

// runLessonStep replaces runStep in a meeting whose teacher starts, restricts and ends one lesson after another.
func (w *workload) runLessonStep(now time.Duration) {
	w.advanceSessions(now)
	for _, id := range slices.Concat([]string{teacherID}, churningIDs) {
		switch s := w.current[id]; {
		case id != teacherID && w.highestVersion == 0:
		case s == nil || s.hasEnded():
			if w.isDue(time.Second) {
				w.startSession(id)
			}
		case s.join == nil || s.roster.version == 0:
		case id != teacherID || s.isRequestPending:
			w.updateTiles(now, s)
		case !s.roster.settings.ChatDisabled:
			s.isRequestPending = true
			s.engine.Moderate(now, signaling.Moderate{Action: signaling.ActionDisableChat})
		case w.isDue(meanLessonDuration):
			s.isRequestPending = true
			s.engine.Moderate(now, signaling.Moderate{Action: signaling.ActionEnd})
		}
	}
}

// findLessonEndTimes returns, by lesson ID, when a client first learned of the lesson's end.
func (m *meeting) findLessonEndTimes() map[int64]time.Duration {
	endTimes := map[int64]time.Duration{}
	recordEnd := func(s *session, endTime time.Duration) {
		if known, isKnown := endTimes[s.lessonID]; !isKnown || endTime < known {
			endTimes[s.lessonID] = endTime
		}
	}
	for _, acknowledged := range m.requests {
		if acknowledged.version != 0 && acknowledged.isAction("", signaling.ActionEnd) {
			recordEnd(acknowledged.session, acknowledged.endTime)
		}
	}
	for _, s := range m.sessions {
		if refusal, isRefused := errors.AsType[*signaling.Error](s.endCause); isRefused && s.join != nil && refusal.Code == signaling.CodeMeetingEnded {
			recordEnd(s, s.endTime)
		}
	}
	return endTimes
}

// findUnfinishedLesson requires that a lesson has ended after since, and that no member remains in one that ended before.
func (w *workload) findUnfinishedLesson(since time.Duration) string {
	endTimes := w.findLessonEndTimes()
	for _, s := range w.current {
		if endTime, hasEnded := endTimes[s.lessonID]; hasEnded && endTime < since && s.isMember() {
			return fmt.Sprintf("%v is still in lesson %d", s, s.lessonID)
		}
	}
	for _, endTime := range endTimes {
		if endTime > since {
			return ""
		}
	}
	return w.id + " has ended no lesson"
}

// checkLessons compares the lesson of each join with the ends that the teacher requested.
func (m *meeting) checkLessons() {
	endTimes := m.findLessonEndTimes()
	mayHaveEnded := func(lessonID int64, at time.Duration) bool {
		return slices.ContainsFunc(m.requests, func(r *request) bool {
			return r.isAction("", signaling.ActionEnd) && r.session.lessonID == lessonID && r.mayApply() && r.startTime < at
		})
	}
	joined := slices.DeleteFunc(slices.Clone(m.sessions), func(s *session) bool { return s.join == nil })
	for _, s := range joined {
		if endTime, hasEnded := endTimes[s.lessonID]; hasEnded && s.join.startTime > endTime {
			m.reportViolation("join of an ended lesson", "%v joined lesson %d, which had ended at %v", s, s.lessonID, endTime)
		}
		if s.lessonID != joined[0].lessonID && !mayHaveEnded(joined[0].lessonID, s.join.endTime) {
			m.reportViolation("lesson changed", "%v joined lesson %d, expected %d", s, s.lessonID, joined[0].lessonID)
		}
		if len(endTimes) == 0 {
			continue
		}
		if refusal, isRefused := errors.AsType[*signaling.Error](s.endCause); isRefused && (refusal.Code != signaling.CodeMeetingEnded || !mayHaveEnded(s.lessonID, s.endTime)) {
			m.reportViolation("eviction", "%v ended at %v with %v", s, s.endTime, refusal)
		}
		if s.role == signaling.RoleTeacher && s.firstRoster.settings != (signaling.Settings{}) {
			m.reportViolation("inherited setting", "%v started lesson %d with %+v", s, s.lessonID, s.firstRoster.settings)
		}
		if s.role != signaling.RoleTeacher && !s.followsTeacher() {
			m.reportViolation("lesson without a teacher", "%v joined lesson %d at version %d", s, s.lessonID, s.join.version)
		}
	}
}

// followsTeacher reports whether a teacher had joined the lesson of s when s did.
func (s *session) followsTeacher() bool {
	return slices.ContainsFunc(s.meeting.sessions, func(teacher *session) bool {
		return teacher.mayHaveStartedLesson(s) || teacher.isUnacknowledgedTeacherOf(s)
	})
}

// isUnacknowledgedTeacherOf reports whether s is a teacher in the roster of student's join, and had no acknowledgement
// by then. A teacher that remains from an earlier lesson had one.
func (s *session) isUnacknowledgedTeacherOf(student *session) bool {
	member, join := student.firstRoster.members[s.participantID], s.requests[1]
	return s.role == signaling.RoleTeacher && member.Role == signaling.RoleTeacher && student.firstRoster.version == student.join.version &&
		join != nil && join.startTime < student.join.endTime && s.endTime > student.join.startTime &&
		(s.join == nil || s.join.version > student.join.version)
}

// mayHaveStartedLesson reports whether s is a teacher that may have joined the lesson of student before it.
func (s *session) mayHaveStartedLesson(student *session) bool {
	if s.join != nil {
		return s.role == signaling.RoleTeacher && s.lessonID == student.lessonID && s.join.version <= student.join.version
	}
	join := s.requests[1]
	return s.role == signaling.RoleTeacher && join != nil && join.mayApply() && join.startTime < student.join.endTime && s.endTime > student.join.startTime
}
