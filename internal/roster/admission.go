package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// errStartsNextLesson is no Outcome: the batch starts the next lesson, and the join stays in the queue.
var errStartsNextLesson = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the join starts the next scheduled lesson"}

// checkAdmission applies the lesson's settings and the schedules to a join that nothing else refuses. participant may be nil.
func (d *draft) checkAdmission(participant *Participant, sessionID string, join *Join) *signaling.Error {
	match, policy := d.matchSchedules(), d.getStartPolicy()
	switch {
	case match.next != nil && isNewcomer(participant, join) && d.canStartEarly(match.next, join.Member.Role):
		return errStartsNextLesson
	case join.Member.Role == signaling.RoleTeacher:
		return nil
	case d.head.IsEnded && !d.isLaterLessonOpen():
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
		participant.hasLobbyEntry(sessionID) && participant.LobbyEntry.needsTeacher(current, d.unixMs) {
		return ErrWaiting
	}
	return nil
}

// isNewcomer reports whether join is neither automatic nor of a participant who was admitted or removed. participant may be nil.
func isNewcomer(participant *Participant, join *Join) bool {
	return join.LessonID == 0 && (participant == nil || !participant.IsAdmitted && participant.Stops.Session == 0)
}

// canStartEarly reports whether a newcomer with role starts the lesson of next before its time.
func (d *draft) canStartEarly(next *schedule, role signaling.Role) bool {
	switch r := d.roster; {
	case d.memberCount == 0:
		return role == signaling.RoleTeacher || !next.needsTeacher()
	case d.memberCount > d.teacherCount || role == signaling.RoleTeacher:
		return false
	case r.banCount > 0 || r.muteCount > 0 || len(r.chat.batches) > 0 || len(d.events) > 0 || len(d.chat.Messages) > 0:
		// The teacher who is present would lose these.
		return false
	}
	nextActions := listPolicyActions(&next.policy)
	return !slices.ContainsFunc(listPolicyActions(&signaling.LessonPolicy{Settings: d.head.Settings}), func(action signaling.Moderate) bool {
		return !slices.Contains(nextActions, action)
	})
}

// isLaterLessonOpen reports whether a lesson after the ended one is about to start and needs no teacher.
func (d *draft) isLaterLessonOpen() bool {
	s := d.roster.lessonInput.schedule
	return s != nil && !s.needsTeacher() && d.head.Lesson.isLaterStart(s.startUnixMs) && d.unixMs >= s.startUnixMs-earlyArrivalMs
}
