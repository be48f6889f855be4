package roster

import (
	"cmp"
	"slices"
	"time"
)

const (
	// earlyArrivalMs is how long before a schedule's start a participant counts as arriving for its lesson.
	// It is also the largest move of a schedule that keeps its lesson.
	earlyArrivalMs = int64(15 * time.Minute / time.Millisecond)
	// preparationMs is how long before its schedule's start a teacher can open a lesson.
	preparationMs = int64(time.Hour / time.Millisecond)
	// moveTimeoutMs is the time that a portal has to delete the old start of a running lesson after it has added the new one.
	moveTimeoutMs = int64(10 * time.Second / time.Millisecond)
)

// scheduleMatch relates the stored schedules to the running lesson. It is zero between lessons.
type scheduleMatch struct {
	// own is the lesson's schedule, which may have been moved or added since the lesson began, or nil.
	own *schedule
	// next is the schedule of the lesson that replaces it, or nil. It is set once that one has started,
	// or is the nearest and starts within earlyArrivalMs.
	next *schedule
}

// getBoundStart returns the start of the lesson's schedule, or zero. A lesson that began long before
// the nearest schedule has that one's policy, but is another lesson.
func (l *Lesson) getBoundStart() int64 {
	if l.ID != 0 && !l.IsScheduleBound && l.ID < l.ScheduleStartUnixMs-preparationMs {
		return 0
	}
	return l.ScheduleStartUnixMs
}

// isEarlierStart and isLaterStart report whether a schedule with startUnixMs announces another lesson than l.
func (l *Lesson) isEarlierStart(startUnixMs int64) bool {
	return startUnixMs <= l.PreviousStartUnixMs || l.ScheduleStartUnixMs != 0 && startUnixMs < min(l.ID, cmp.Or(l.getBoundStart(), l.ID))-earlyArrivalMs
}

func (l *Lesson) isLaterStart(startUnixMs int64) bool {
	return l.NextStartUnixMs != 0 && startUnixMs >= l.NextStartUnixMs || startUnixMs > max(l.ID, l.getBoundStart())+earlyArrivalMs
}

// hasBegunDuringMoveTo reports whether the addition of s, before the lesson, and the deletion of the lesson's schedule are
// one move. The same calls can add a further period, so a slow move to a later start must keep the policy.
// An earlier start begins no lesson of its own, so only a move would apply its restrictions.
func (l *Lesson) hasBegunDuringMoveTo(s *schedule) bool {
	maxDelayMs := earlyArrivalMs
	if s.startUnixMs > l.ScheduleStartUnixMs && !s.hasPolicyOf(l) {
		maxDelayMs = moveTimeoutMs
	}
	return s.addedUnixMs > max(l.ScheduleAddedUnixMs, l.ID-maxDelayMs)
}

func (r *Roster) matchSchedules(lesson Lesson, unixMs int64) (match scheduleMatch) {
	input := &r.lessonInput
	if lesson.ID == 0 {
		return match
	}
	if r.isHeadUnwritten && lesson.ScheduleStartUnixMs == 0 {
		lesson.ScheduleStartUnixMs, lesson.IsScheduleBound = input.findMigratedStart(lesson.ID, unixMs), true
	}
	ownUnixMs := lesson.getBoundStart()
	isStored := ownUnixMs != 0 && (input.findSchedule(ownUnixMs) != nil || input.previousStartUnixMs == ownUnixMs)
	switch {
	case !isStored:
		for _, neighborUnixMs := range []*int64{&lesson.PreviousStartUnixMs, &lesson.NextStartUnixMs} {
			if s := input.findSchedule(*neighborUnixMs); s != nil && lesson.hasBegunDuringMoveTo(s) && unixMs < lesson.ID+moveTimeoutMs {
				*neighborUnixMs = 0
			}
		}
		ownUnixMs = input.findMovedStart(&lesson, cmp.Or(ownUnixMs, lesson.ID))
	case unixMs < ownUnixMs:
		// The lesson would have been bound to a nearer schedule, had that been stored when it began.
		ownUnixMs = cmp.Or(input.findMovedStart(&lesson, lesson.ID), ownUnixMs)
	}
	match.own = input.findSchedule(ownUnixMs)
	for _, s := range input.schedules {
		hasMoveTimedOut := s.hasMoveTimedOut(unixMs) && (match.own == nil || match.own.hasMoveTimedOut(unixMs))
		isLater := lesson.isLaterStart(s.startUnixMs) || ownUnixMs != 0 && s.startUnixMs > ownUnixMs && hasMoveTimedOut
		isImminent := s == input.schedule && s.startUnixMs-earlyArrivalMs <= unixMs
		if isLater && (s.hasStarted(unixMs) || match.next == nil && isImminent) {
			match.next = s
		}
	}
	return match
}

// hasMoveTimedOut reports whether a portal that added s for a move would have deleted the old start.
func (s *schedule) hasMoveTimedOut(unixMs int64) bool {
	return unixMs >= cmp.Or(s.seenUnixMs, unixMs)+moveTimeoutMs
}

// findSchedule returns the schedule with startUnixMs, or nil.
func (input *lessonInput) findSchedule(startUnixMs int64) *schedule {
	if index := slices.IndexFunc(input.schedules, func(s *schedule) bool { return s.startUnixMs == startUnixMs }); index >= 0 {
		return input.schedules[index]
	}
	return nil
}

// isNearer reports whether s starts nearer to referenceUnixMs than earlierUnixMs, which is zero for no schedule.
func (s *schedule) isNearer(earlierUnixMs, referenceUnixMs int64) bool {
	return earlierUnixMs == 0 || s.startUnixMs-referenceUnixMs < referenceUnixMs-earlierUnixMs
}

// findMovedStart returns the start nearest to referenceUnixMs that announces no other lesson than lesson, or zero.
func (input *lessonInput) findMovedStart(lesson *Lesson, referenceUnixMs int64) (startUnixMs int64) {
	for _, s := range input.schedules {
		if s.isNearer(startUnixMs, referenceUnixMs) && !lesson.isEarlierStart(s.startUnixMs) && !lesson.isLaterStart(s.startUnixMs) {
			startUnixMs = s.startUnixMs
		}
	}
	return startUnixMs
}

// findMigratedStart returns the start to which a lesson of the first release is bound, or zero. That release has
// not replaced the lesson at any start before unixMs, so it is the last of those, unless the lesson began nearer to the next.
func (input *lessonInput) findMigratedStart(lessonID, unixMs int64) (startUnixMs int64) {
	for _, s := range input.schedules {
		if s.hasStarted(unixMs) || s.startUnixMs-lessonID <= preparationMs && s.isNearer(startUnixMs, lessonID) {
			startUnixMs = s.startUnixMs
		}
	}
	return startUnixMs
}
