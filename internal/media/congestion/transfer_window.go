package congestion

import "time"

const (
	// minWindowPacketCount fits a queue of 200 ms at 400 kbps.
	minWindowPacketCount = 8
	// minWindowSampleDuration spans two feedback packets.
	minWindowSampleDuration = 125 * time.Millisecond
	// windowPacketBytes is the IP size of a full packet.
	windowPacketBytes = 1250
)

// TransferWindow limits the packets in flight by the rate that feedback has confirmed, as TCP does. It is for
// a sender with seconds of backlog, which would send at the full estimate. That comes from short bursts, and
// behind a token bucket it is many times the sustained rate. The zero value is ready for use.
type TransferWindow struct {
	// packetRate is in packets per second.
	packetRate float64
	// sampleTime is the start of the current sample, and sampleCounters were the controller's at that time.
	sampleTime     time.Duration
	sampleCounters Counters
}

// GetSendBudget returns how many bytes the window lets leave at time now. Call it at least every UpdateInterval.
func (w *TransferWindow) GetSendBudget(now time.Duration, c *Controller) int {
	if elapsed := now - w.sampleTime; elapsed >= minWindowSampleDuration {
		sample := float64(c.counters.ReceivedPackets-w.sampleCounters.ReceivedPackets) / elapsed.Seconds()
		// A lower rate without a queue or loss only means that there was less to send.
		if sample > w.packetRate || c.delay.queueDelay > shortQueueDelay || c.counters.LostPackets > w.sampleCounters.LostPackets+1 {
			w.packetRate = sample
		}
		w.sampleTime, w.sampleCounters = now, c.counters
	}
	packetCount := max(int(w.packetRate*(c.roundTripTime+shortQueueDelay).Seconds()), minWindowPacketCount) - int(c.history.next-c.history.oldest)
	if now-c.pacer.lastSendTime >= solicitationInterval {
		// A receiver reports a lost packet only after a later one arrives.
		packetCount = max(packetCount, 1)
	}
	return packetCount * windowPacketBytes
}
