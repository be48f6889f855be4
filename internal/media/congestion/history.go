package congestion

import "time"

const (
	// historyCapacity covers more than a second of a gallery of 25 tiles.
	historyCapacity = 1024

	// A history entry holds the size in its low historySizeBits bits, and above them the send time in
	// units of 2^historyTimeShift ns (131 µs), which wraps after 275 s.
	historySizeBits  = 11
	historySizeMask  = 1<<historySizeBits - 1
	historyTimeShift = 17
	historyTimeMask  = 1<<(32-historySizeBits) - 1
)

// sendHistory remembers the send time and size of the packets in flight, in 4 bytes each.
type sendHistory struct {
	// Sequence numbers in [oldest, next) are in flight. next-oldest is at most historyCapacity.
	oldest, next uint16
	// bytesInFlight is the sum of their sizes.
	bytesInFlight int32
	// oldestSendTime is the send time of the packet at oldest, or of an earlier one that the history has displaced.
	oldestSendTime time.Duration
	entries        [historyCapacity]uint32
}

func (h *sendHistory) addPacket(now time.Duration, ipBytes int) uint16 {
	switch h.next - h.oldest {
	case 0:
		h.oldestSendTime = now
	case historyCapacity:
		h.removeOldest(now)
	}
	size := min(max(ipBytes, 1), historySizeMask)
	h.entries[h.next%historyCapacity] = uint32(now>>historyTimeShift)<<historySizeBits | uint32(size)
	h.bytesInFlight += int32(size)
	h.next++
	return h.next - 1
}

func (h *sendHistory) isInFlight(sequence uint16) bool { return sequence-h.oldest < h.next-h.oldest }

// RecordRepeatedPacket records a copy of the packet with the transport-wide sequence number, which
// the receiver has requested. That packet counts as lost: feedback would report the arrival of the copy.
// The copy always counts as part of the next packet: the repairs of an overflow are a queue before feedback shows one.
func (c *Controller) RecordRepeatedPacket(sequence uint16, ipBytes int) {
	if h := &c.history; h.isInFlight(sequence) {
		h.bytesInFlight -= int32(h.entries[sequence%historyCapacity] & historySizeMask)
		h.entries[sequence%historyCapacity] &^= historySizeMask
	}
	c.repeatedBytes = min(c.repeatedBytes+int32(ipBytes), historySizeMask)
}

// getPacket returns a packet in flight. ipBytes is zero if it was repeated.
func (h *sendHistory) getPacket(now time.Duration, sequence uint16) (sendTime time.Duration, ipBytes int32) {
	entry := h.entries[sequence%historyCapacity]
	return decodeSendTime(now, entry), int32(entry & historySizeMask)
}

// removeOldest returns the oldest packet in flight, of which there must be one.
func (h *sendHistory) removeOldest(now time.Duration) (sendTime time.Duration, ipBytes int32) {
	sendTime, ipBytes = h.getPacket(now, h.oldest)
	h.oldest++
	h.bytesInFlight -= ipBytes
	return sendTime, ipBytes
}

func (h *sendHistory) isEmpty() bool { return h.oldest == h.next }

func (h *sendHistory) updateOldestSendTime(now time.Duration) {
	h.oldestSendTime = decodeSendTime(now, h.entries[h.oldest%historyCapacity])
}

func decodeSendTime(now time.Duration, entry uint32) time.Duration {
	nowUnits := now >> historyTimeShift
	ageUnits := (uint32(nowUnits) - entry>>historySizeBits) & historyTimeMask
	return (nowUnits - time.Duration(ageUnits)) << historyTimeShift
}

// DiscardPacketsInFlight gives up the feedback for the packets that went to a failed path, which would block the
// next path for a round trip. It returns the age of the oldest one. There must be one.
func (c *Controller) DiscardPacketsInFlight(now time.Duration) time.Duration {
	h := &c.history
	h.oldest, h.bytesInFlight = h.next, 0
	c.delay.interruptSequence()
	return now - h.oldestSendTime
}
