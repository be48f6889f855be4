package congestion

import "time"

const (
	// pacingLimitDuration is how long a pacingLimit applies after the latest overflow.
	pacingLimitDuration = time.Minute

	// A bucket whose rate carries the layers passes bursts quickly again within refillTimeout of an overflow.
	refillTimeout = 2 * stateDuration
)

// pacingLimit keeps keyframes from overflowing a token bucket whose rate carries the layers. Such a bucket
// refills between keyframes, so the estimate returns to the line rate, and the capacity bound withholds no layer.
type pacingLimit struct {
	// rate is the capacity at which a burst overflowed the queue. It applies until expiry.
	rate   rate
	expiry time.Duration
	// Loss that is reported until overflowDeadline belongs to the burst that has emptied the bucket.
	overflowDeadline time.Duration
	// hasRefilled means that such a rebound has followed. Otherwise the link's own rate had fallen, and may rise again.
	hasRefilled bool
}

func (l *pacingLimit) isAwaitingRefill(now time.Duration) bool {
	return now < l.expiry-pacingLimitDuration+refillTimeout
}

// updatePacingLimit sets the limit if loss accompanies a fall from previousCapacity to a rate that carries the layers.
func (c *Controller) updatePacingLimit(now time.Duration, r report, previousCapacity rate) {
	l, latest := &c.pacingLimit, c.capacity.latest
	if previousCapacity > hiddenLimitGain*latest {
		l.overflowDeadline = now + 2*UpdateInterval
	}
	if now < l.overflowDeadline {
		if r.lostCount > 1 && (now >= l.expiry || latest < l.rate*reboundGain) {
			l.rate, l.expiry, l.hasRefilled = latest, now+pacingLimitDuration, l.hasRefilled && now < l.expiry
		}
		// The first sample of the burst includes tokens.
		l.rate = min(l.rate, latest)
	}
	l.hasRefilled = l.hasRefilled || l.isAwaitingRefill(now) && c.capacity.provenRate > hiddenLimitGain*l.rate
	if l.rate < c.allocatedRate {
		l.expiry = 0
	}
}

// limitPacingRate returns the lower of pacedRate and the limit. The limit leaves headroom for a backlog to drain.
func (c *Controller) limitPacingRate(now time.Duration, pacedRate rate) rate {
	if l := &c.pacingLimit; now >= l.expiry || !l.hasRefilled && !l.isAwaitingRefill(now) {
		return pacedRate
	}
	return min(pacedRate, max(c.pacingLimit.rate, c.allocatedRate/raiseShare))
}
