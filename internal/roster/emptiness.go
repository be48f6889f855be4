package roster

import (
	"slices"
	"time"
)

// GetEmptyDurations returns the times until wallTime from Head.EmptySinceUnixMs and from Head.UnusedSinceUnixMs.
// Each is zero if that field is.
func (r *Roster) GetEmptyDurations(wallTime time.Time) (emptyDuration, unusedDuration time.Duration) {
	return computeElapsedTime(r.head.EmptySinceUnixMs, wallTime), computeElapsedTime(r.head.UnusedSinceUnixMs, wallTime)
}

// computeElapsedTime returns zero if sinceUnixMs is zero or after wallTime.
func computeElapsedTime(sinceUnixMs int64, wallTime time.Time) time.Duration {
	if sinceUnixMs == 0 {
		return 0
	}
	return max(wallTime.Sub(time.UnixMilli(sinceUnixMs)), 0)
}

// HasJoinRefusals reports whether the end of a lesson, a removal or a stopped source must still reach a client without a connection.
func (r *Roster) HasJoinRefusals() bool {
	if r.head.ClosedLessonID != 0 || r.head.Stops.Session != 0 {
		return true
	}
	for participant := range r.listRecords() {
		if participant.LobbyEntry.Version != 0 && participant.Stops.Session != 0 || r.restrictsRejoin(participant) {
			return true
		}
	}
	return false
}

// recordEmptiness runs after a batch.
func (d *draft) recordEmptiness() {
	hasMemberLeft := slices.ContainsFunc(d.events, func(event Event) bool { return event.Kind == EventLeft })
	if d.memberCount > 0 {
		d.head.EmptySinceUnixMs = 0
	} else if hasMemberLeft {
		d.head.EmptySinceUnixMs = d.unixMs
	}
	if d.memberCount > 0 || d.waitingCount > 0 {
		d.head.UnusedSinceUnixMs = 0
	} else if hasMemberLeft || d.roster.GetWaitingCount() > 0 {
		d.head.UnusedSinceUnixMs = d.unixMs
	}
}
