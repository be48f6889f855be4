package congestion

import "time"

// protectionDuration is how long packets are protected after the last sign that repairs are late.
const protectionDuration = 30 * time.Second

// ObserveRepair notes that the receiver has requested a packet that was ready to send age ago. If one
// more request for it would miss the picture's deadline, the transport needs protection.
func (c *Controller) ObserveRepair(now, age time.Duration) {
	if age-c.delay.ownQueueDelay+c.roundTripTime > lateQueueDelay && !c.IsRecovering(now) {
		c.protectionEnd = now + protectionDuration
	}
}

// NeedsProtection reports whether the sender should repeat packets unasked, as far as its limits allow.
func (c *Controller) NeedsProtection(now time.Duration) bool {
	return now < c.protectionEnd && !c.ceiling.isActive() && !c.IsRecovering(now)
}
