package generator

import (
	"runtime"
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
	s.loop.deferredTasks = append(s.loop.deferredTasks, deferredTask{s, s.now, task})
}

// deferHandshakeInput takes a DTLS datagram. A session has at most one such task, so the retransmissions
// that a late loop causes do not lengthen its queue.
func (s *session) deferHandshakeInput(datagram *packet) {
	if s.handshakeInput = append(s.handshakeInput, datagram); len(s.handshakeInput) > 1 {
		return
	}
	s.deferTask(func(now time.Duration) {
		input := s.handshakeInput
		s.handshakeInput = nil
		for _, queued := range input {
			s.engine.HandleDatagram(now, queued.remote, queued.payload)
			s.loop.packets.releasePacket(queued)
		}
		// This runs the handshake's goroutine, so that the loop's never waits behind many of them.
		runtime.Gosched()
	})
}

// runInOrder runs the task of a signaling event now, unless it is costly or would overtake a deferred one.
// It does not wait for DTLS: a heartbeat that did would make the client repeat its TLS handshake too.
func (s *session) runInOrder(isCostly bool, task func(now time.Duration)) {
	if !isCostly && s.deferredMessageCount == 0 {
		task(s.now)
		return
	}
	s.deferredMessageCount++
	s.deferTask(func(now time.Duration) {
		s.deferredMessageCount--
		task(now)
	})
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
		if next.owner.advanceTime(l.clockTime); !next.owner.isClosed {
			next.run(next.owner.now)
		}
		l.clockTime = l.generator.readClock()
	}
}
