package roster

import (
	"slices"
	"time"
)

// GetEmptyDurations returns the times until wallTime from the last member's departure, and from the later of that
// and the end of the last wait in the lobby. Each is zero if it is unknown.
func (r *Roster) GetEmptyDurations(wallTime time.Time) (emptyDuration, unusedDuration time.Duration) {
	getElapsed := func(unixMs int64) time.Duration {
		if unixMs == 0 {
			return 0
		}
		return max(wallTime.Sub(time.UnixMilli(unixMs)), 0)
	}
	emptyDuration = getElapsed(r.head.EmptySinceUnixMs)
	if r.hasAnyLobbyEntry() {
		return emptyDuration, getElapsed(r.head.LobbyEmptySinceUnixMs)
	}
	return emptyDuration, emptyDuration
}

// HasDecisionsForStartAfter reports whether a lesson that began early has decisions, or has left them
// at its end, and its scheduled start is after wallTime.
func (r *Roster) HasDecisionsForStartAfter(wallTime time.Time) bool {
	lesson := &r.head.Lesson
	// A start that is further from the last departure is that of a later lesson.
	isEndedEarly := lesson.ID == 0 && wallTime.UnixMilli() < lesson.NextStartUnixMs && lesson.NextStartUnixMs <= r.head.EmptySinceUnixMs+earlyArrivalMs
	// The meeting has no member, so a lesson without IsTeacherAbsent has had no teacher.
	isStartedByStudent := r.head.PreviousLessonID != 0 && !lesson.IsTeacherAbsent &&
		lesson.ID < lesson.ScheduleStartUnixMs && lesson.ScheduleStartUnixMs <= lesson.ID+earlyArrivalMs
	return (isEndedEarly || (lesson.HasOnlyPreviousTeachers || isStartedByStudent) && wallTime.UnixMilli() < lesson.ScheduleStartUnixMs) && r.hasDecisions()
}

// IsAwaitingNextLesson reports whether a scheduled start after the last departure is imminent at wallTime, or
// has passed by less than maxDelay. That lesson needs the ended sessions to recognize the previous one's teachers.
func (r *Roster) IsAwaitingNextLesson(wallTime time.Time, maxDelay time.Duration) bool {
	head, input := &r.head, &r.lessonInput
	return (head.Lesson.ID != 0 || head.PreviousLessonID != 0) && slices.ContainsFunc(input.schedules, func(s *schedule) bool {
		remainingMs := s.startUnixMs - wallTime.UnixMilli()
		// Only the meeting's deletion clears IsEnded without a teacher, unless the nearest schedule announces a later lesson.
		prolongsWait := head.IsEnded && (s != input.schedule || !head.Lesson.isLaterStart(s.startUnixMs))
		return head.EmptySinceUnixMs < s.startUnixMs && remainingMs > -maxDelay.Milliseconds() && remainingMs <= earlyArrivalMs && !prolongsWait
	})
}

// SetLobbyEmpty reports whether no join waits, so that the next commit stores the end of the last wait for a later owner.
func (r *Roster) SetLobbyEmpty(isEmpty bool) {
	r.lessonInput.hasLastWaitEnded = isEmpty && r.head.EmptySinceUnixMs != 0 && r.hasAnyLobbyEntry()
}

func (r *Roster) hasAnyLobbyEntry() bool {
	for _, element := range r.records {
		if element.Value.(*Participant).LobbyEntry.Version != 0 {
			return true
		}
	}
	return false
}

func (r *Roster) hasEmptinessChange() bool {
	return r.lessonInput.hasLastWaitEnded != (r.head.LobbyEmptySinceUnixMs != 0) && r.memberCount == 0
}

// recordEmptiness runs after a batch.
func (d *draft) recordEmptiness() {
	if d.memberCount > 0 {
		d.head.EmptySinceUnixMs = 0
	} else if slices.ContainsFunc(d.events, func(event Event) bool { return event.Kind == EventLeft }) {
		d.head.EmptySinceUnixMs, d.head.LobbyEmptySinceUnixMs = d.unixMs, 0
	}
	if d.memberCount > 0 || !d.roster.lessonInput.hasLastWaitEnded {
		d.head.LobbyEmptySinceUnixMs = 0
	} else if d.head.LobbyEmptySinceUnixMs == 0 || slices.ContainsFunc(d.edited, func(p *Participant) bool { return p.LobbyEntry.Version > d.roster.version }) {
		d.head.LobbyEmptySinceUnixMs = d.unixMs
	}
}
