// Package overload keeps a forwarder within its CPU and its egress limit. It
// measures both, and decides how long packets are coalesced and which viewers
// lose enhancement layers. It never touches base layers or audio, and does no I/O.
package overload

import (
	"sync"
	"time"
)

const (
	// limitShare is the part of the egress limit at which sending is paced. The rest covers bursts.
	limitShare = 0.97
	// burstAllowance is how far ahead of the paced rate the loops may send.
	burstAllowance = 15 * time.Millisecond
	// egressWindow is the period over which egress utilization is measured.
	egressWindow = 500 * time.Millisecond
)

// EgressLimiter paces the loops of one forwarder together. It is safe for
// concurrent use. A nil EgressLimiter sets no limit.
type EgressLimiter struct {
	nanosecondsPerByte float64

	mutex sync.Mutex
	// drainTime is when the charged bytes would have left at the paced rate.
	drainTime time.Duration
	// windowUsage is the link time charged since windowStart.
	windowStart, windowUsage time.Duration
	utilization              float64
}

// NewEgressLimiter returns a limiter for an IP-level rate, or nil if limitKbps is zero.
func NewEgressLimiter(limitKbps uint64) *EgressLimiter {
	if limitKbps == 0 {
		return nil
	}
	return &EgressLimiter{nanosecondsPerByte: 8e6 / (limitShare * float64(limitKbps))}
}

// ChargeBytes records sent bytes and returns the time from which more may be sent.
func (e *EgressLimiter) ChargeBytes(now time.Duration, ipBytes int) time.Duration {
	if e == nil {
		return 0
	}
	linkTime := time.Duration(float64(ipBytes) * e.nanosecondsPerByte)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.drainTime = max(e.drainTime, now) + linkTime
	e.windowUsage += linkTime
	return e.drainTime - burstAllowance
}

// GetUtilization returns the recent egress as a share of the paced rate.
func (e *EgressLimiter) GetUtilization(now time.Duration) float64 {
	if e == nil {
		return 0
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if elapsed := now - e.windowStart; elapsed >= egressWindow {
		e.utilization = float64(e.windowUsage) / float64(elapsed)
		e.windowStart, e.windowUsage = now, 0
	}
	return e.utilization
}

// GetPacedKbps returns the rate at which sending is paced, or zero for no limit.
func (e *EgressLimiter) GetPacedKbps() float64 {
	if e == nil {
		return 0
	}
	return 8e6 / e.nanosecondsPerByte
}
