package link

import "time"

const (
	// tcpSegmentBytes is the IP size of a full TCP segment.
	tcpSegmentBytes = 1500

	// minRetransmissionTimeout is Linux's lower bound on the variance term of TCP's timeout.
	minRetransmissionTimeout = 200 * time.Millisecond

	// maxRetransmissionCount bounds the attempts for one segment when LossRate is near 1.
	maxRetransmissionCount = 6
)

// SendReliable returns when a message of byteCount bytes, written to a TCP connection at now, is
// readable at the other end. The message gets the propagation delay and the jitter, and one
// retransmission timeout, with exponential backoff, for each random loss of one of its segments.
// It uses no capacity and ignores outages. Results never decrease, because a stream is ordered.
//
// Use a separate Link for each connection and direction, so that signaling does not change the
// random sequence of the media packets.
func (l *Link) SendReliable(now time.Duration, byteCount int) time.Duration {
	var longestRepair time.Duration
	for range max(1, (byteCount+tcpSegmentBytes-1)/tcpSegmentBytes) {
		longestRepair = max(longestRepair, l.drawRepairDelay())
	}
	l.lastStreamDelivery = max(l.lastStreamDelivery, now+l.config.Delay+l.drawJitter()+longestRepair)
	return l.lastStreamDelivery
}

// drawRepairDelay treats attempts as independent: a timeout is much longer than a loss burst.
func (l *Link) drawRepairDelay() time.Duration {
	var delay time.Duration
	timeout := 2*l.config.Delay + minRetransmissionTimeout
	for range maxRetransmissionCount {
		if !l.drawEvent(l.config.LossRate) {
			break
		}
		delay += timeout
		timeout *= 2
	}
	return delay
}
