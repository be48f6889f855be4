package engine

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

const (
	handshakeTimeout = 10 * time.Second
	// handshakeInterval spaces the starts of handshakes on one loop, after a burst of
	// handshakeBurstCount. It leaves about half of the core to media during a join storm.
	handshakeInterval   = 1250 * time.Microsecond
	handshakeBurstCount = 16
	// These bound a loop's runnable handshake goroutines. Go's scheduler has no
	// priorities, so the loop and the lease renewal would wait for every one of them.
	minStepLimit, maxStepLimit = 3, 16
	// minStormSessionCount keeps the step limit low when a few sessions join a nearly empty loop.
	minStormSessionCount = 192
	// stepTimeout ends a step whose handshake stops reading, so that its peer cannot block the others.
	stepTimeout = 100 * time.Millisecond
	// maxHandshakeInputCount holds the longest flight. A peer repeats what is dropped.
	maxHandshakeInputCount = 8
)

// association is a session's DTLS handshake, and the keys that a successor may adopt.
type association struct {
	session *session
	// handshake is set while it runs.
	handshake dtls.Exchange
	// handshakeInput waits for the handshake's next step.
	handshakeInput [][]byte
	earlyDatagrams []earlyDatagram

	// keys is clusterpb.Association.Keys, or nil unless the session is adoptable and has them.
	keys []byte
	// reportedSequence is the last reported clusterpb.Association.TransportSequence.
	reportedSequence uint16
}

type earlyDatagram struct {
	content     []byte
	arrivalTime time.Duration
}

// handshakeQueue schedules the handshakes of one loop, which run on their own goroutines. A step is a
// handshake's start or its reaction to input. Steps begin only between two rounds of sending.
type handshakeQueue struct {
	// unstarted sessions wait for their start, and withInput ones have a handshakeInput.
	unstarted, withInput []*session
	// nextStartTime advances by handshakeInterval for each start.
	nextStartTime time.Duration
	steps         [maxStepLimit]handshakeStep
	// stepLimit is the number of steps that may run, or zero before the first round.
	stepLimit int
	group     sync.WaitGroup
}

// handshakeStep is running until its deadline, which is zero after it has ended.
type handshakeStep struct {
	session  *session
	deadline time.Duration
}

// findNextTime returns when the queue next has work, or limit if there is none before it. The end of a step wakes the loop.
func (q *handshakeQueue) findNextTime(limit time.Duration) time.Duration {
	for _, step := range q.steps[:max(q.stepLimit, 1)] {
		if len(q.withInput) > 0 {
			limit = min(limit, step.deadline)
		} else if len(q.unstarted) > 0 {
			limit = min(limit, max(step.deadline, q.nextStartTime))
		}
	}
	return limit
}

func (q *handshakeQueue) endStep(s *session) {
	for index := range q.steps {
		if q.steps[index].session == s {
			q.steps[index] = handshakeStep{}
		}
	}
}

func popSession(queue *[]*session) *session {
	s := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return s
}

func (l *Loop) advanceHandshakes() {
	if !l.governor.AllowsStarts() {
		return
	}
	// The handshakes' share of the CPU grows with their share of the sessions. After a failover, the
	// first viewers of an empty loop would otherwise take the CPU from all those that have no media yet.
	waitingCount := len(l.handshakes.unstarted) + len(l.handshakes.withInput)
	stepLimit := 2 * maxStepLimit * waitingCount / max(len(l.sessions.byFragment), minStormSessionCount)
	l.handshakes.stepLimit = min(max(stepLimit, minStepLimit), maxStepLimit)
	if l.governor.IsLate() && l.governor.IsShedding() {
		// Steps that have begun keep the CPU however late the loop becomes.
		l.handshakes.stepLimit = 1
	}
	for index := range l.handshakes.stepLimit {
		if step := &l.handshakes.steps[index]; step.deadline <= l.now {
			if step.session = l.beginHandshakeStep(); step.session == nil {
				return
			}
			step.deadline = l.now + stepTimeout
		}
	}
}

// beginHandshakeStep prefers a started handshake to a new one. It returns nil if none is ready.
func (l *Loop) beginHandshakeStep() *session {
	queue := &l.handshakes
	for len(queue.withInput) > 0 {
		if s := popSession(&queue.withInput); s.association.handshake != nil {
			for _, datagram := range s.association.handshakeInput {
				s.association.handshake.DeliverDatagram(datagram)
			}
			s.association.handshakeInput = nil
			return s
		}
	}
	queue.nextStartTime = max(queue.nextStartTime, l.now-handshakeBurstCount*handshakeInterval)
	for len(queue.unstarted) > 0 && queue.nextStartTime <= l.now {
		if s := popSession(&queue.unstarted); !s.isClosed {
			queue.nextStartTime += handshakeInterval
			s.association.startHandshake()
			return s
		}
	}
	return nil
}

// queueStart puts a publisher before the waiting viewers, which may have nothing to watch without it.
func (q *handshakeQueue) queueStart(s *session) {
	isPublisher := func(queued *session) bool { return len(queued.config.Parameters.UplinkStreams) > 0 }
	index := len(q.unstarted)
	for isPublisher(s) && index > 0 && !isPublisher(q.unstarted[index-1]) {
		index--
	}
	q.unstarted = slices.Insert(q.unstarted, index, s)
}

func (a *association) queueHandshakeInput(datagram []byte) (isQueued bool) {
	input, queue := &a.handshakeInput, &a.session.loop.handshakes
	if len(*input) == maxHandshakeInputCount {
		return false
	}
	if *input = append(*input, bytes.Clone(datagram)); len(*input) == 1 {
		queue.withInput = append(queue.withInput, a.session)
	}
	return true
}

func (a *association) startHandshake() {
	s := a.session
	loop := s.loop
	loop.handshakes.group.Add(1)
	a.handshake = loop.config.StartHandshake(dtls.Config{
		Role:              dtls.RoleClient,
		Certificate:       loop.config.Certificate,
		RemoteFingerprint: dtls.Fingerprint(s.config.Parameters.RemoteFingerprint),
		SendDatagram: func(datagram []byte) {
			loop.postTask(func() {
				if !s.isClosed {
					loop.queueDatagram(datagram, s.address)
				}
			})
		},
		OnIdle: func() { loop.postTask(func() { loop.handshakes.endStep(s) }) },
	}, handshakeTimeout, func(result dtls.Result, err error) {
		defer loop.handshakes.group.Done()
		loop.postTask(func() { a.finishHandshake(result, err) })
	})
}

func (a *association) finishHandshake(result dtls.Result, err error) {
	s := a.session
	defer s.containPanic()
	earlyDatagrams := a.earlyDatagrams
	a.handshake, a.handshakeInput, a.earlyDatagrams = nil, nil, nil
	s.loop.handshakes.endStep(s)
	if s.isClosed {
		return
	}
	if err != nil {
		s.loop.counters.FailedHandshakes++
		s.reportTransportState()
		return
	}
	s.loop.counters.CompletedHandshakes++
	a.installKeys(result.LocalKey, result.RemoteKey)
	if s.publishing == nil {
		return
	}
	for _, datagram := range earlyDatagrams {
		s.publishing.handleRTP(datagram.content, datagram.arrivalTime)
	}
}
