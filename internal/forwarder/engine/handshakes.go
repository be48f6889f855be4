package engine

import (
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

const (
	handshakeTimeout = 10 * time.Second
	// handshakeInterval spaces the starts of handshakes on one loop, after a burst of
	// handshakeBurstCount. It leaves about half of the core to media during a join storm.
	handshakeInterval   = 600 * time.Microsecond
	handshakeBurstCount = 16
	// lateHandshakeFactor slows handshakes while the admitted viewers are served late.
	lateHandshakeFactor = 4
	// flightPollInterval is the resolution of the retransmission timers.
	flightPollInterval = 10 * time.Millisecond
)

var errHandshakeTimeout = errors.New("the DTLS handshake timed out")

// handshakeQueue holds the handshakes of one loop, which runs them itself.
type handshakeQueue struct {
	waiting, running []*session
	// nextStartTime advances by handshakeInterval for each start.
	nextStartTime time.Duration
	// nextFlightTime is when a running handshake may next have a flight to repeat.
	nextFlightTime time.Duration
}

// findNextTime returns when the queue next has work, or limit if there is none before it.
func (q *handshakeQueue) findNextTime(limit time.Duration) time.Duration {
	if len(q.waiting) > 0 {
		limit = min(limit, q.nextStartTime)
	}
	if len(q.running) > 0 {
		limit = min(limit, q.nextFlightTime)
	}
	return limit
}

func (l *Loop) startHandshakes() {
	queue, interval := &l.handshakes, handshakeInterval
	if l.governor.IsLate() {
		interval *= lateHandshakeFactor
	}
	queue.nextStartTime = max(queue.nextStartTime, l.now-handshakeBurstCount*handshakeInterval)
	for len(queue.waiting) > 0 && queue.nextStartTime <= l.now {
		s := queue.waiting[0]
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		if s.isClosed {
			continue
		}
		s.connection.handshakeDeadline = l.now + handshakeTimeout
		s.connection.handshake = dtls.NewExchange(dtls.Config{
			Role:              dtls.RoleClient,
			Certificate:       l.config.Certificate,
			RemoteFingerprint: dtls.Fingerprint(s.config.Parameters.RemoteFingerprint),
			SendDatagram:      func(datagram []byte) { l.queueDatagram(datagram, s.address) },
		})
		queue.nextFlightTime = min(queue.nextFlightTime, s.connection.handshake.SendDueFlight(l.now))
		queue.running, queue.nextStartTime = append(queue.running, s), queue.nextStartTime+interval
	}
}

// repeatFlights also ends the handshakes that have timed out.
func (l *Loop) repeatFlights() {
	queue := &l.handshakes
	if l.now < queue.nextFlightTime {
		return
	}
	queue.nextFlightTime = l.now + handshakeTimeout
	queue.running = slices.DeleteFunc(queue.running, func(s *session) bool { return s.connection.handshake == nil })
	for _, s := range queue.running {
		if l.now >= s.connection.handshakeDeadline {
			s.finishHandshake(dtls.Result{}, errHandshakeTimeout)
		} else {
			queue.nextFlightTime = min(queue.nextFlightTime, max(s.connection.handshake.SendDueFlight(l.now), l.now+flightPollInterval))
		}
	}
}

func (s *session) finishHandshake(result dtls.Result, err error) {
	earlyDatagrams := s.connection.earlyDatagrams
	s.connection.handshake, s.connection.earlyDatagrams = nil, nil
	if s.isClosed {
		return
	}
	if err != nil {
		s.loop.counters.FailedHandshakes++
		s.reportTransportState()
		return
	}
	s.loop.counters.CompletedHandshakes++
	s.sendContext, s.receiveContext = &s.contexts.send, &s.contexts.receive
	s.sendContext.SetMasterKey(result.LocalKey)
	s.receiveContext.SetMasterKey(result.RemoteKey)
	s.startBandwidthEstimation()
	if s.config.IsSuccessor {
		s.viewing.successionTime = s.loop.now
	}
	s.reportTransportState()
	s.scheduleService(s.loop.now)
	for _, datagram := range earlyDatagrams {
		s.handleRTP(datagram.content, datagram.arrivalTime)
	}
}
