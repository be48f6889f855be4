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
	// warningExpiry is protectionDuration after a repair that was nearly late, and started no protection.
	warningExpiry time.Duration
}

func (p *protection) observeLoss(now time.Duration, r report) {
	if r.lostCount > 0 {
		p.lossExpiry = now + protectionDuration
	}
}

// ObserveRepair notes that the receiver has requested a packet that was ready to send age ago. The transport needs
// protection if that repair is late, or if one more request would have been for two separate losses. A single one
// also occurs at low loss rates, and copies double the queue that a collapse of the link leaves.
func (c *Controller) ObserveRepair(now, age time.Duration) {
	p, readyTime := &c.protection, now-age
	switch {
	case readyTime <= p.stallEnd || age-c.delay.ownQueueDelay+c.roundTripTime <= lateQueueDelay || c.IsRecovering(now):
	case age >= lateQueueDelay || now < p.lateRepairExpiry || now < p.warningExpiry && readyTime > p.warningExpiry-protectionDuration:
		p.lateRepairExpiry = now + protectionDuration
	case now >= p.warningExpiry:
		p.warningExpiry = now + protectionDuration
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
