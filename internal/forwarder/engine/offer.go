package engine

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

// Two thirds of a loop's work is the system call on a finished batch, which any thread can make. A late loop
// offers its batches to the idle ones, so that the slowest core or the largest meeting does not limit the forwarder.
const (
	minOfferLateness = 10 * time.Millisecond
	// offerPollInterval is a fraction of the time to send a batch.
	offerPollInterval = 50 * time.Microsecond
)

// The states of a batchOffer. Only the loop that sets offerTaken may use the batch until it sets offerSent.
const (
	offerFree = iota
	offerOpen
	offerTaken
	offerSent
)

// batchOffer holds the one batch of a loop that another loop may send.
type batchOffer struct {
	_ cpu.CacheLinePad
	// isEnabled is true while the loop is late.
	isEnabled atomic.Bool
	state     atomic.Int32
	batch     sendBatch
	_         cpu.CacheLinePad
}

func (l *Loop) updateOffering(hasDueSessions bool) {
	isEnabled := hasDueSessions && l.isBound && l.wheel.measureLateness(l.now) >= minOfferLateness
	if isEnabled != l.offer.isEnabled.Load() {
		l.offer.isEnabled.Store(isEnabled)
	}
}

func (l *Loop) withdrawOffers() {
	l.offer.isEnabled.Store(false)
	l.settleOffer(true)
}

// joinBatch precedes the session's messages in the current batch, which keeps them behind those in the offered one.
func (s *session) joinBatch() {
	batch := &s.loop.batch
	batch.followsOffer = batch.followsOffer || s.batchNumber == s.loop.offer.batch.number
	s.batchNumber = batch.number
}

// takeOffer sends the offered batch if no loop has taken it yet. It may run on any loop.
func (l *Loop) takeOffer() (isTaken bool) {
	if l.offer.state.Load() != offerOpen || !l.offer.state.CompareAndSwap(offerOpen, offerTaken) {
		return false
	}
	l.transmitBatch(&l.offer.batch)
	l.offer.state.Store(offerSent)
	return true
}

// settleOffer sends the loop's own offered batch, unless another loop has taken it. If that loop is
// still sending, it returns false or, with shouldWait, waits.
func (l *Loop) settleOffer(shouldWait bool) (isFree bool) {
	if l.offer.state.Load() == offerFree {
		return true
	}
	for l.takeOffer(); l.offer.state.Load() != offerSent; sleepThread(offerPollInterval) {
		if !shouldWait {
			return false
		}
	}
	l.recycleBatch(&l.offer.batch)
	l.offer.state.Store(offerFree)
	return true
}

// sendOfferedBatch sends one batch of another loop. If there is none, it reports whether some loop is late.
func (l *Loop) sendOfferedBatch() (hasSent, isOfferExpected bool) {
	for offset := 1; offset < len(l.siblings); offset++ {
		sibling := l.siblings[(l.index+offset)%len(l.siblings)]
		if sibling.takeOffer() {
			return true, true
		}
		isOfferExpected = isOfferExpected || sibling.offer.isEnabled.Load()
	}
	return false, isOfferExpected
}
