package roster

import "time"

// IsCancelled reports whether the lesson is over, or its schedule was removed.
func (r *Roster) IsCancelled() bool { return r.schedule.status.IsRemoved || r.IsOver() }

// GetCancelledDuration returns the time from Head.CancelledSinceUnixMs until wallTime, or zero if that field is.
func (r *Roster) GetCancelledDuration(wallTime time.Time) time.Duration {
	return computeElapsedTime(r.head.CancelledSinceUnixMs, wallTime)
}

// isCancellationUnrecorded reports whether a change of the schedule has outdated Head.CancelledSinceUnixMs.
func (r *Roster) isCancellationUnrecorded() bool {
	return (r.head.CancelledSinceUnixMs != 0) != (r.GetWaitingCount() > 0 && r.IsCancelled())
}

// recordCancellation runs after a batch.
func (d *draft) recordCancellation() {
	if d.waitingCount == 0 || !d.roster.schedule.status.IsRemoved && !d.isOver() {
		d.head.CancelledSinceUnixMs = 0
	} else if d.head.CancelledSinceUnixMs == 0 {
		d.head.CancelledSinceUnixMs = d.unixMs
	}
}
