package core

import (
	"time"
)

const (
	// These bound the time for which one call works on the backlog to a few milliseconds. The caller
	// needs about 30 microseconds for each write.
	maxStepsPerCall, maxWritesPerCall = 1000, 250
	// maxBacklogWriteCount pending writes keep the store busy, and leave room below maxPendingWriteCount for new meetings.
	maxBacklogWriteCount = 4000
)

// bulkChange is a change of more meetings than one call may handle, such as those of a lost zone.
type bulkChange struct {
	// remaining has the meetings for which changeMeeting has not run, in order.
	remaining     []*meeting
	changeMeeting func(now time.Duration, target *meeting)
	// finish, unless it is nil, runs after the last meeting.
	finish func()
}

func (l *Leader) startBulkChange(now time.Duration, change *bulkChange) {
	l.backlog = append(l.backlog, change)
	l.advanceBacklog(now)
}

// advanceBacklog continues the bulk changes in the order of their start. Each completed write calls it, so the store sets the pace.
// So does each tick, because a step may request no write.
func (l *Leader) advanceBacklog(now time.Duration) {
	if len(l.backlog) == 0 {
		return
	}
	writeLimit := min(l.countPendingWrites()+maxWritesPerCall, maxBacklogWriteCount)
	for stepCount := 0; len(l.backlog) > 0 && stepCount < maxStepsPerCall && l.countPendingWrites() < writeLimit; stepCount++ {
		change := l.backlog[0]
		if len(change.remaining) == 0 {
			if l.backlog = l.backlog[1:]; change.finish != nil {
				change.finish()
			}
			continue
		}
		target := change.remaining[0]
		if change.remaining = change.remaining[1:]; !target.isEnding {
			change.changeMeeting(now, target)
		}
	}
}
