package client

import (
	"math"
	"math/rand/v2"
	"time"
)

// never is the deadline of a timer that is not running.
const never = time.Duration(math.MaxInt64)

// environment is what the parts of an Engine share: its I/O, its one timer and its configuration.
type environment struct {
	host     Host
	observer Observer
	// scheduledDeadline is the deadline of the host's timer, or never.
	scheduledDeadline time.Duration
	// isHandlingTimer defers Host.ScheduleTimer to the end of HandleTimer.
	isHandlingTimer bool
	isClosed        bool
	random          *rand.Rand
	// closeSession closes every part, and reports cause to the observer.
	closeSession func(now time.Duration, cause error)
	config       Config
}

// scheduleTimer ensures that HandleTimer runs no later than deadline.
func (e *environment) scheduleTimer(deadline time.Duration) {
	if deadline >= e.scheduledDeadline || e.isClosed {
		return
	}
	e.scheduledDeadline = deadline
	if !e.isHandlingTimer {
		e.host.ScheduleTimer(deadline)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise schedules the timer for it.
func (e *environment) pollDeadline(now, deadline time.Duration) bool {
	if now < deadline {
		e.scheduleTimer(deadline)
		return false
	}
	return !e.isClosed
}

// emitEvent calls the observer, which may close the session.
func (e *environment) emitEvent(now time.Duration, event Event) {
	if !e.isClosed {
		e.observer.ObserveEvent(now, event)
	}
}
