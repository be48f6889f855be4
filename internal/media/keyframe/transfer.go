package keyframe

import "time"

// maxTransferGap is the longest time between two packets that counts as transfer. An uplink that needs
// longer for one packet has under 40 kbps and carries no base layer, so a longer gap is an interruption.
const maxTransferGap = harmlessTransferTime

// TransferTimer measures how long one keyframe has occupied its publisher's uplink. It omits
// interruptions, such as an outage or an address change, which do not predict the next keyframe's cost.
type TransferTimer struct {
	lastArrivalTime, transferTime time.Duration
}

// StartKeyframe resets the timer at the arrivalTime of a keyframe's first packet.
func (t *TransferTimer) StartKeyframe(arrivalTime time.Duration) {
	*t = TransferTimer{lastArrivalTime: arrivalTime}
}

// AddPacket returns the transfer time up to the packet with arrivalTime.
func (t *TransferTimer) AddPacket(arrivalTime time.Duration) time.Duration {
	gap := max(arrivalTime-t.lastArrivalTime, 0)
	t.lastArrivalTime += gap
	if gap <= maxTransferGap {
		t.transferTime += gap
	}
	return t.transferTime
}
