package engine

import (
	"cmp"
	"slices"
	"time"
)

// narrowLinkHeadroom is the ratio of the estimate to the allocated rate below which a link is narrow.
const narrowLinkHeadroom = 1.75

// serviceQueue serves the sessions on narrow links first. One keyframe for hundreds of viewers occupies a
// loop or its egress for over 100 ms. A wide link makes up for that wait at once. A narrow one would
// stay idle, and needs seconds to recover the time (journal/load-shedding.md).
type serviceQueue struct {
	narrow, wide timerWheel
	// wasNarrowLast limits the preference to every other service. Many narrow links would otherwise
	// take all the time of a loop that is short of CPU, because punctual services are small and frequent.
	wasNarrowLast bool
	// expedited sessions go before all others.
	expedited []*session
}

func (q *serviceQueue) setTime(now time.Duration) {
	q.narrow.tick, q.wide.tick = convertToTick(now), convertToTick(now)
}

// scheduleSession makes s due at serviceTime, unless it is already due earlier.
func (q *serviceQueue) scheduleSession(s *session, serviceTime time.Duration) {
	if s.hasNarrowLink {
		q.narrow.scheduleSession(s, serviceTime)
	} else {
		q.wide.scheduleSession(s, serviceTime)
	}
}

// expediteSession serves s next. A repair is a round trip older than the pictures that wait, so its deadline is the earliest.
func (q *serviceQueue) expediteSession(s *session) { q.expedited = append(q.expedited, s) }

// popDueSession returns the next session to serve, or nil, and how long it has been due.
func (q *serviceQueue) popDueSession(now time.Duration) (*session, time.Duration) {
	if len(q.expedited) > 0 {
		s := q.expedited[0]
		q.expedited = slices.Delete(q.expedited, 0, 1)
		dueTick := cmp.Or(s.serviceTick, convertToTick(now))
		s.serviceTick = 0
		return s, now - time.Duration(dueTick)*tickDuration
	}
	wheels := [...]*timerWheel{&q.narrow, &q.wide}
	if q.wasNarrowLast && q.wide.tick < q.narrow.tick {
		wheels[0], wheels[1] = wheels[1], wheels[0]
	}
	for _, wheel := range wheels {
		if s := wheel.popDueSession(now); s != nil {
			q.wasNarrowLast = wheel == &q.narrow
			s.finishPrefetch()
			wheel.prefetchNextSessions(convertToTick(now))
			return s, wheel.measureLateness(now)
		}
	}
	return nil, 0
}

// measureLateness returns the longest time for which a session has been due.
func (q *serviceQueue) measureLateness(now time.Duration) time.Duration {
	return max(q.narrow.measureLateness(now), q.wide.measureLateness(now))
}

// findNextTime returns the time of the next entry, or limit if there is none before it.
func (q *serviceQueue) findNextTime(limit time.Duration) time.Duration {
	return q.narrow.findNextTime(q.wide.findNextTime(limit))
}
