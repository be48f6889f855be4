package roster

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// A lesson whose students and viewers have gone is over once the next one is imminent. If teachers stay, the
// replacement waits for the first request that belongs to the next lesson: a leave or an end must add no attendance to it.

// errStartsNextLesson is no Outcome: the request stays in the queue until a commit has started the next lesson.
var errStartsNextLesson = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the request starts the next scheduled lesson"}

// isLessonOver reports whether the running lesson, with studentCount students and viewers, is to be replaced by m.next.
func (m scheduleMatch) isLessonOver(lesson *Lesson, studentCount int) bool {
	return m.next != nil && studentCount == 0 && lesson.LastEviction == ""
}

// isNextDue reports whether m.next replaces the running lesson without a request.
func (m scheduleMatch) isNextDue(lesson *Lesson, memberCount int, unixMs int64) bool {
	return m.next.hasStarted(unixMs) || m.isLessonOver(lesson, memberCount)
}

// isProvisional reports whether the lesson has neither reached its scheduled start nor had another teacher's join.
// The teachers of the previous one may not know that it has begun.
func (l *Lesson) isProvisional(unixMs int64) bool {
	return l.HasOnlyPreviousTeachers && l.isBeforeStart(unixMs)
}

func (l *Lesson) isBeforeStart(unixMs int64) bool {
	return !l.HasReachedStart && unixMs < l.ScheduleStartUnixMs
}

// hasTeacherJoined reports whether the running lesson has or had a teacher.
func (d *draft) hasTeacherJoined() bool {
	return d.teacherCount > 0 || d.head.Lesson.IsTeacherAbsent || d.hasTeacherLeft
}

// recordTeacherJoin updates Lesson.HasOnlyPreviousTeachers before participant gets a session as a teacher.
func (d *draft) recordTeacherJoin(participant *Participant) {
	lesson, latest := &d.head.Lesson, participant.findLatestSession()
	isReturning := d.head.PreviousLessonID != 0 && latest != nil && latest.JoinUnixMs >= d.head.PreviousLessonID
	if !d.hasTeacherJoined() {
		// This is the lesson's first teacher.
		isEarly := lesson.isBeforeStart(d.unixMs) && d.unixMs >= lesson.ScheduleStartUnixMs-earlyArrivalMs
		if isEarly && lesson.PreviousStartUnixMs != 0 && d.head.PreviousLessonID == 0 && d.head.ClosedLessonID == 0 {
			// The sessions of the previous schedule's lesson were deleted with their meeting, so participant may be its teacher.
			d.head.PreviousLessonID, isReturning = lesson.ID, true
		}
		lesson.HasOnlyPreviousTeachers = isReturning && isEarly
	} else if !isReturning && participant.Role != signaling.RoleTeacher {
		// moveToLesson has cleared the role of every participant who has not been in this lesson.
		lesson.HasOnlyPreviousTeachers = false
	}
}

// recordPreviousLesson updates Head.PreviousLessonID before the running lesson ends.
func (d *draft) recordPreviousLesson() {
	switch lesson := &d.head.Lesson; {
	case lesson.ID == 0 || lesson.isProvisional(d.unixMs):
	case d.unixMs >= lesson.getBoundStart():
		d.head.PreviousLessonID = lesson.ID
	case d.hasTeacherJoined():
		d.head.PreviousLessonID = 0
	}
}

func (d *draft) countStudents() int { return d.memberCount - d.teacherCount }

// isRequestForNextLesson reports whether request, which is no join, would be void before it reached a student.
func (d *draft) isRequestForNextLesson(request *Request) bool {
	isDecision := request.Chat != nil || request.Moderate != nil && request.Moderate.Action != signaling.ActionEnd
	if d.head.Lesson.LastEviction == ReasonBanned {
		isDecision = request.Moderate != nil && d.admitsNewcomer(request)
	}
	return isDecision && d.countStudents() == 0 && d.matchSchedules().next != nil && (request.Moderate == nil || d.checkModeration(request) == nil)
}

// admitsNewcomer reports whether request.Moderate admits a participant whom the running lesson has not admitted, banned or evicted last.
func (d *draft) admitsNewcomer(request *Request) bool {
	isNewcomer := func(participantID string) bool {
		participant := d.findRecord(participantID)
		return participantID != d.head.Lesson.LastEvictedID && (participant == nil || !participant.IsAdmitted && !participant.IsBanned)
	}
	action := request.Moderate.Action
	return action == signaling.ActionAdmit && isNewcomer(request.Moderate.ParticipantID) ||
		action == signaling.ActionAdmitAll && slices.ContainsFunc(request.LobbyIDs, isNewcomer)
}

// editPreviousBans follows endLesson. It calls edit with the previous and the new record of
// each participant who had any ban, as many as fit in the draft.
func (d *draft) editPreviousBans(edit func(previous Participant, edited *Participant)) {
	candidates := slices.Clone(d.edited)
	for element := d.roster.history.Back(); element != nil; element = element.Prev() {
		if participant := element.Value.(*Participant); d.editedByID[participant.ID] == nil {
			candidates = append(candidates, participant)
		}
	}
	for _, participant := range candidates {
		if previous := *participant; (previous.IsBanned || previous.HasPreviousBan || previous.IsBannedAsTeacher) && !d.isFull() {
			edit(previous, d.editRecord(participant.ID))
		}
	}
}

// isPeriodSkipped reports whether the start that followed an end has passed without a lesson, and a later period is the nearest.
// A waiting join can keep the meeting for that long.
func (input *lessonInput) isPeriodSkipped(head *Head, unixMs int64) bool {
	startUnixMs, nearest := head.Lesson.NextStartUnixMs, input.schedule
	if !head.IsEnded || head.Lesson.ID != 0 || startUnixMs == 0 || nearest == nil || nearest.startUnixMs <= startUnixMs {
		return false
	}
	isStored := input.findSchedule(startUnixMs) != nil
	if nearest.startUnixMs > startUnixMs+earlyArrivalMs {
		// The deletion of startUnixMs can be the first call of a move.
		return unixMs > startUnixMs && (isStored || nearest.isNearer(startUnixMs, unixMs))
	}
	// The addition of nearest can be the first call of a move, until it has been stored for earlyArrivalMs.
	hasSlowMoveTimedOut := unixMs >= nearest.addedUnixMs+earlyArrivalMs && (nearest.addedUnixMs != 0 || nearest.hasStarted(unixMs))
	return isStored && nearest.hasMoveTimedOut(unixMs) && hasSlowMoveTimedOut
}

// liftBansOfSkippedPeriod lifts the bans that the last end has kept. A later ban may be for the later period.
func (d *draft) liftBansOfSkippedPeriod() {
	d.editPreviousBans(func(previous Participant, edited *Participant) {
		if edited.HasPreviousBan = false; previous.Stops.Session <= d.head.Stops.Session {
			edited.IsBanned, edited.IsBannedAsTeacher = false, false
		}
	})
	d.head.Lesson.NextStartUnixMs = d.roster.lessonInput.schedule.startUnixMs
}

// hasPreviousBanFor reports whether a ban of the previous lesson still refuses a token with role. participant may be nil.
func (d *draft) hasPreviousBanFor(participant *Participant, role signaling.Role) bool {
	lesson := &d.head.Lesson
	isBeforeStart := lesson.isBeforeStart(d.unixMs) || lesson.ID == 0 && d.unixMs < lesson.NextStartUnixMs
	return participant != nil && participant.HasPreviousBan && participant.isBanApplicable(role) && isBeforeStart
}

// isJoinForNextLesson reports whether join starts the lesson of next before its time. participant may be nil.
func (d *draft) isJoinForNextLesson(next *schedule, participant *Participant, join *Join) bool {
	isTeacher, eviction := join.Member.Role == signaling.RoleTeacher, d.head.Lesson.LastEviction
	switch {
	case d.countStudents() > 0 || participant != nil && participant.IsAdmitted && !participant.hasBanFor(join.Member.Role):
		return false
	case eviction == "":
		return true
	case participant != nil && participant.ID == d.head.Lesson.LastEvictedID:
		return false
	case d.memberCount == 0:
		return isTeacher || !next.needsTeacher()
	}
	mustWait := next.needsTeacher() || d.head.Settings.Locked || d.head.Settings.Lobby
	return !isTeacher && (eviction != ReasonBanned || !mustWait)
}
