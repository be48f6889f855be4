package lease

import (
	"math"
	"time"
)

const (
	// baseTimeoutShare is the whole lease. Silence counts from the last renewal, up to one renewal
	// interval before a stall, so a node survives every stall that is shorter than the rest of its lease.
	baseTimeoutShare = 1.0
	// longLeaseTimeoutShare replaces it for a longer lease, but leaves the same stalls harmless. The
	// rest of the lease hides the commit and the confirmation of the fence.
	longLeaseTimeoutShare = 0.8
	// lateShare of the timeout makes a node late. It must leave one renewal
	// interval, so that all nodes of a mass failure are late when the first
	// becomes overdue.
	lateShare = 2.0 / 3
	// refusingShare of the timeout is half a renewal interval after a missed renewal. That suffices for a node
	// whose port has refused a connection since its last renewal, as it does once the process has crashed.
	refusingShare = 3.0 / 8
	// gapSafetyFactor multiplies the second-longest recent gap into a timeout.
	gapSafetyFactor = 1.5
	// maxGapLeases bounds, in lease durations, the gaps that raise the timeout.
	// A longer gap is a fault, not scheduling delay.
	maxGapLeases = 4
	// gapHalfLife is the decay of the recent gaps.
	gapHalfLife = 5 * time.Second
)

// failureDetector adapts the suspicion timeout to the scheduling and network
// delay that a voter observes. It affects only liveness. On a healthy machine
// the timeout stays at its base; on an overloaded one, two long gaps protect all
// other nodes from a false fence. A single gap is more likely a fault of one node,
// and must not delay the next failover.
type failureDetector struct {
	leaseDuration time.Duration
	// longestGap and secondGap are the two longest gaps, decayed as of lastTickAt.
	longestGap, secondGap time.Duration
	lastTickAt            time.Duration
	// silenceCountsFrom is the end of the voter's own last stall. Requests that
	// arrived during a stall may still be in the socket's queue.
	silenceCountsFrom time.Duration
}

// observeGap records the interval between two requests of a holder that is alive.
func (d *failureDetector) observeGap(gap time.Duration) {
	if gap <= maxGapLeases*d.leaseDuration {
		d.longestGap, d.secondGap = max(d.longestGap, gap), max(d.secondGap, min(d.longestGap, gap))
	}
}

// advanceClock decays the gaps and detects a stall of the voter itself.
func (d *failureDetector) advanceClock(now time.Duration) {
	elapsed := now - d.lastTickAt
	d.lastTickAt = now
	decay := math.Exp2(-float64(elapsed) / float64(gapHalfLife))
	d.longestGap, d.secondGap = time.Duration(float64(d.longestGap)*decay), time.Duration(float64(d.secondGap)*decay)
	if elapsed > d.leaseDuration/2 {
		d.silenceCountsFrom = now
	}
}

func (d *failureDetector) getTimeout() time.Duration { return d.computeTimeout(baseTimeoutShare) }

// isOverdue takes a node's silence, and its equivalent for a node with the shortest lease.
func (d *failureDetector) isOverdue(silence, scaledSilence time.Duration) bool {
	return silence >= d.getTimeout() && scaledSilence >= d.computeTimeout(longLeaseTimeoutShare)
}

func (d *failureDetector) computeTimeout(leaseShare float64) time.Duration {
	return time.Duration(max(leaseShare*float64(d.leaseDuration), gapSafetyFactor*float64(d.secondGap)))
}

// getSilence returns how long a holder has been silent while the voter was running.
func (d *failureDetector) getSilence(now, heardAt time.Duration) time.Duration {
	return now - max(heardAt, d.silenceCountsFrom)
}
