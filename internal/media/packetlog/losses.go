package packetlog

import "time"

// RecordTransportSequence notes the transport-wide sequence number of the latest transmission of a video packet.
func (r *rewriter) RecordTransportSequence(index uint64, transportSequence uint16) {
	r.history[index%historyLength].transportSequence = transportSequence
}

// MarkEnhancementLost calls repair with the RTP sequence number of each packet above the base layer, since the latest
// keyframe, whose latest transmission has one of count transport-wide sequence numbers from first on.
func (c *Cursor) MarkEnhancementLost(first, count uint16, repair func(sequence uint16)) {
	if c.GetLayer() <= 0 {
		return
	}
	for index := max(c.keyframeIndex, c.current.firstIndex, c.nextIndex-min(c.nextIndex, historyLength)); index < c.nextIndex; index++ {
		sent := &c.history[index%historyLength]
		if sent.transportSequence-first >= count {
			continue
		}
		if packet := c.findSentPacket(&c.current, index); packet == nil || packet.Layer > 0 {
			sent.flags |= lostFlag
			repair(uint16(index))
		}
	}
}

// IsBeyondRepair follows a ReadRetransmission that has failed. It reports whether the viewer cannot decode
// without a keyframe: the packet follows the latest one, and no transmission of it is still on its way.
// The last one counts as lost if feedback says so, or if it is minInterval old at time now.
func (c *Cursor) IsBeyondRepair(now, minInterval time.Duration, sequence uint16) bool {
	age := uint64(uint16(c.nextIndex) - sequence)
	if age == 0 || age > c.nextIndex-c.keyframeIndex {
		return false
	}
	sent := &c.history[(c.nextIndex-age)%historyLength]
	return age > historyLength || sent.flags&(lostFlag|countMask) != maxRetransmissionCount || measureTickAge(now, sent.retransmissionTick) >= minInterval
}
