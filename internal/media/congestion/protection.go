package congestion

import "time"

// protectionDuration is how long packets are protected after the last sign that repairs are late.
const protectionDuration = 30 * time.Second

// protection holds the expiry times of the two conditions of NeedsProtection. A receiver also requests
// packets that the path has delivered, so only transport-wide feedback is evidence of loss.
type protection struct {
	lateRepairExpiry, lossExpiry time.Duration
	// stallEnd is when feedback last arrived overdue. A stall of either end, not the round trip, delays the repairs of earlier packets.
	stallEnd time.Duration
}

func (p *protection) observeLoss(now time.Duration, r report) {
	if r.lostCount > 0 {
		p.lossExpiry = now + protectionDuration
	}
}

// ObserveRepair notes that the receiver has requested a packet that was ready to send age ago. If one
// more request for it would miss the picture's deadline, the transport needs protection.
func (c *Controller) ObserveRepair(now, age time.Duration) {
	if now-age > c.protection.stallEnd && age-c.delay.ownQueueDelay+c.roundTripTime > lateQueueDelay && !c.IsRecovering(now) {
		c.protection.lateRepairExpiry = now + protectionDuration
	}
}

// DependsOnProtection reports whether the path loses packets, and even their first requested retransmission is late.
func (c *Controller) DependsOnProtection(now time.Duration) bool {
	return now < min(c.protection.lateRepairExpiry, c.protection.lossExpiry) && c.roundTripTime > lateQueueDelay
}

// NeedsProtection reports whether the sender should repeat packets unasked, as far as its limits allow.
func (c *Controller) NeedsProtection(now time.Duration) bool {
	return now < min(c.protection.lateRepairExpiry, c.protection.lossExpiry) && !c.IsRecovering(now)
}
