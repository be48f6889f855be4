package engine

import "time"

const (
	// tickDuration is the resolution of service times.
	tickDuration = time.Millisecond
	// wheelLength, in ticks, exceeds the longest time for which a session is scheduled ahead.
	wheelLength = 256
)

// timerWheel orders sessions by service time, first in first out within a tick.
// Rescheduling leaves the old entry in place; it is skipped when its tick comes.
type timerWheel struct {
	buckets [wheelLength][]*session
	// tick is the earliest tick that may have entries, of which the first readCount have been passed.
	tick      int64
	readCount int
}

func convertToTick(time time.Duration) int64 { return int64(time / tickDuration) }

// scheduleSession makes s due at serviceTime, unless it is already due earlier.
func (w *timerWheel) scheduleSession(s *session, serviceTime time.Duration) {
	tick := max(convertToTick(serviceTime), w.tick)
	if s.serviceTick == 0 || tick < s.serviceTick {
		s.serviceTick = tick
		w.buckets[tick%wheelLength] = append(w.buckets[tick%wheelLength], s)
	}
}

// popDueSession returns the session that has been due for longest, or nil.
func (w *timerWheel) popDueSession(now time.Duration) *session {
	for nowTick := convertToTick(now); ; w.tick++ {
		bucket := &w.buckets[w.tick%wheelLength]
		for w.readCount < len(*bucket) {
			s := (*bucket)[w.readCount]
			if s.serviceTick == w.tick {
				w.readCount++
				s.serviceTick = 0
				return s
			}
			if s.serviceTick > w.tick && s.serviceTick%wheelLength == w.tick%wheelLength {
				// The wheel is more than one turn behind the clock. The entry moves on and is checked again.
				s.serviceTick = 0
				w.scheduleSession(s, time.Duration(w.tick+wheelLength-1)*tickDuration)
			}
			w.readCount++
		}
		clear(*bucket)
		*bucket, w.readCount = (*bucket)[:0], 0
		if w.tick >= nowTick {
			return nil
		}
	}
}

// measureLateness returns how long the next due session has waited.
func (w *timerWheel) measureLateness(now time.Duration) time.Duration {
	return time.Duration(convertToTick(now)-w.tick) * tickDuration
}

// findNextTime returns the time of the next entry, or limit if there is none before it.
func (w *timerWheel) findNextTime(limit time.Duration) time.Duration {
	for tick := w.tick; tick < min(w.tick+wheelLength, convertToTick(limit)); tick++ {
		if len(w.buckets[tick%wheelLength]) > 0 {
			return time.Duration(tick) * tickDuration
		}
	}
	return limit
}
