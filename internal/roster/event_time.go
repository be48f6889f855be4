package roster

import "slices"

// Attendance and the meeting page order joins and chat messages by their times, which come from the wall clocks of
// successive owners. Within a running lesson, those times therefore never decrease.

// computeOrderedTime returns the time of the joins, departures and chat messages of a commit at unixMs.
func (r *Roster) computeOrderedTime(unixMs int64) int64 {
	if unixMs < r.lastOrderedUnixMs {
		return r.lastOrderedUnixMs + 1
	}
	return unixMs
}

// findLastOrderedTime returns the latest time of a join or a chat message in the running lesson of state, or zero.
func findLastOrderedTime(state State) (unixMs int64) {
	if state.Head.Lesson.ID == 0 {
		return 0
	}
	for _, participant := range state.Participants {
		for _, session := range append(slices.Clip(participant.EndedSessions), participant.Session) {
			if session.LessonID == state.Head.Lesson.ID {
				unixMs = max(unixMs, session.JoinUnixMs)
			}
		}
	}
	for _, batch := range state.Chat {
		for _, message := range batch.Messages {
			unixMs = max(unixMs, message.UnixMs)
		}
	}
	return unixMs
}
