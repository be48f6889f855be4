package forwarding

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// A class moves in one step. A larger meeting moves at 5,000 viewers per second, about the
	// handshake rate of six forwarder cores, so that an assembly needs 0.6 s.
	moveStepInterval  = 20 * time.Millisecond
	failoverStepCount = 100
	// plannedStepCount is lower, because media still flows and the handshakes compete with it.
	plannedStepCount = 20
)

// moveState has the members that need another forwarder.
type moveState struct {
	// Publishers go first and are not paced: nobody renders anything until they are back.
	publishers []*member
	// interrupted has viewers without media, and planned has viewers on a leaving forwarder.
	interrupted, planned []*member
	nextStepTime         time.Duration
	// failed has the members whose reservation found no forwarder. Each tick retries them.
	failed []*member
	// successors has the transports that are held, and may have others.
	successors []*transport
}

// needsMove reports whether m has no transport, and is getting none, on a forwarder that stays.
func (m *member) needsMove() bool {
	isStaying := func(t *transport) bool { return !t.isActive() || !t.forwarder.isLeaving }
	if newest := m.findNewestTransport(); newest != nil && (newest.isAwaitingCheck() || newest.releaseTime == 0 && isStaying(newest)) {
		return false
	}
	return m.isCommitted && m.findTransport(func(t *transport) bool { return !t.isActive() }) == nil
}

func (c *Coordinator) queueMove(m *member) {
	if m.isMoveQueued || !m.needsMove() {
		return
	}
	m.isMoveQueued = true
	switch moves := &c.moves; {
	case m.isPublisher():
		moves.publishers = append(moves.publishers, m)
	case m.findNewestTransport() == nil:
		moves.interrupted = append(moves.interrupted, m)
	default:
		moves.planned = append(moves.planned, m)
	}
}

func (c *Coordinator) setLeaving(f *forwarder, isLeaving bool) {
	if f.isLeaving == isLeaving {
		return
	}
	f.isLeaving = isLeaving
	for _, t := range f.listTransports() {
		if !isLeaving && !t.isAwaitingCheck() && t == t.member.findNewestTransport() {
			t.releaseTime = 0
			delete(c.expiring, t)
		}
		c.queueMove(t.member)
	}
}

func (c *Coordinator) retryMoves() {
	for _, m := range c.moves.failed {
		c.queueMove(m)
	}
	c.moves.failed = nil
}

func (c *Coordinator) startMoves(now time.Duration) {
	moves := &c.moves
	c.startMoveStep(now, &moves.publishers, len(moves.publishers))
	if now >= moves.nextStepTime && len(moves.interrupted)+len(moves.planned) > 0 {
		moves.nextStepTime = now + moveStepInterval
		c.startMoveStep(now, &moves.interrupted, failoverStepCount)
		c.startMoveStep(now, &moves.planned, plannedStepCount)
	}
	if len(moves.interrupted)+len(moves.planned) > 0 {
		c.wakeAt(moves.nextStepTime)
	}
}

func (c *Coordinator) startMoveStep(now time.Duration, queue *[]*member, limit int) {
	for limit > 0 && len(*queue) > 0 {
		m := (*queue)[0]
		*queue = (*queue)[1:]
		m.isMoveQueued = false
		switch {
		case !m.needsMove():
		case m.isConnected && m.isAdoptable() && !m.prefersNewConnection() && c.startAdoption(now, m):
			// Without a handshake, a move needs no pacing.
		default:
			c.startMove(now, m)
			limit--
		}
	}
}

// startMove tells m's client to make a new offer, or moves m's reservation. A client
// without a connection is told when it resumes.
func (c *Coordinator) startMove(now time.Duration, m *member) {
	if !m.HasMedia {
		// During recovery the reservation may exist on a forwarder that has not reported yet.
		if c.recoveryDeadline == 0 {
			c.startAdmission(now, m, Request{}).isMove = true
		}
		return
	}
	rehome := &signaling.Rehome{TransportID: m.lastTransportID}
	if old := m.findNewestTransport(); old != nil {
		rehome.TransportID, rehome.Planned = old.id, true
		if old.releaseTime == 0 {
			c.expireTransport(now, old)
		}
	}
	if m.isConnected {
		c.notifyMember(m, &signaling.ServerMessage{Rehome: rehome})
	}
}
