package generator

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// minDeferredMemberCount is the number of roster entries from which a message is costly.
const minDeferredMemberCount = 16

// deferredTask is costly work of a session, which a browser does not do on its media thread. A failover's
// handshakes, or an assembly's copies of one roster delta, would delay the media of all other sessions.
type deferredTask struct {
	owner    *session
	deadline time.Duration
	run      func(now time.Duration)
}

// deferTask runs task after the loop's due events, unless the session has closed by then.
func (s *session) deferTask(task func(now time.Duration)) {
	s.deferredCount++
	s.loop.deferredTasks = append(s.loop.deferredTasks, deferredTask{s, s.now, task})
}

// runInOrder runs task now, unless it is costly or would overtake a deferred one.
func (s *session) runInOrder(isCostly bool, task func(now time.Duration)) {
	if isCostly || s.deferredCount > 0 {
		s.deferTask(task)
	} else {
		task(s.now)
	}
}

func isCostlyMessage(message *signaling.ServerMessage) bool {
	return message.RequestID == 0 && (message.Roster != nil && len(message.Roster.Members)+message.Roster.Students.GetCount() >= minDeferredMemberCount ||
		message.Delta != nil && len(message.Delta.Updated)+message.Delta.Students.GetCount()+len(message.Delta.Removed) >= minDeferredMemberCount)
}

// runDeferredTasks runs tasks until deadline, and at least one.
func (l *loop) runDeferredTasks(deadline time.Duration) {
	for hasTime := true; hasTime && len(l.deferredTasks) > 0; hasTime = l.clockTime < deadline {
		next := l.deferredTasks[0]
		l.deferredTasks[0], l.deferredTasks = deferredTask{}, l.deferredTasks[1:]
		l.recordDelay(next.deadline)
		next.owner.deferredCount--
		if next.owner.advanceTime(l.clockTime); !next.owner.isClosed {
			next.run(next.owner.now)
		}
		l.clockTime = l.generator.readClock()
	}
}
