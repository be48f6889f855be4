package roster

import (
	"cmp"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// checkAdmission applies the lesson's settings and the schedules to a join that nothing else refuses. participant may be nil.
func (d *draft) checkAdmission(participant *Participant, sessionID string, join *Join) *signaling.Error {
	match, policy := d.matchSchedules(), d.getStartPolicy()
	switch {
	case match.next != nil && d.isJoinForNextLesson(match.next, participant, join):
		return errStartsNextLesson
	case join.Member.Role == signaling.RoleTeacher:
		return nil
	case d.head.IsEnded && !d.isLaterLessonOpen():
		return ErrWaiting
	case d.isSuspended() && (join.NeedsTeacher || d.head.Lesson.NeedsTeacher):
		return ErrWaiting
	case participant != nil && participant.IsAdmitted:
		return nil
	case match.next != nil && (match.next.needsTeacher() || d.head.Settings.Locked):
		// The participant may have come for the next lesson.
		return ErrWaiting
	case d.head.Settings.Locked || policy.Locked:
		return errLocked
	case d.head.Settings.Lobby || policy.Lobby:
		return ErrWaiting
	case d.teacherCount > 0:
		return nil
	}
	current := cmp.Or(match.own, d.roster.lessonInput.schedule)
	if join.NeedsTeacher || d.head.Lesson.NeedsTeacher || current.needsTeacher() ||
		participant.hasLobbyEntry(sessionID) && d.isWaitingForTeacher(participant.LobbyEntry, current) {
		return ErrWaiting
	}
	return nil
}

// isLaterLessonOpen reports whether a lesson after the ended one is about to start and needs no teacher.
func (d *draft) isLaterLessonOpen() bool {
	input, ended := &d.roster.lessonInput, &d.head.Lesson
	s := input.schedule
	if ended.ID != 0 || s == nil || s.needsTeacher() || d.unixMs < s.startUnixMs-earlyArrivalMs {
		return false
	}
	own := input.findSchedule(ended.ScheduleStartUnixMs)
	isAdded := own != nil && own != s && s.startUnixMs > d.head.ClosedLessonID && s.hasMoveTimedOut(d.unixMs)
	return isAdded || ended.isLaterStart(s.startUnixMs)
}
