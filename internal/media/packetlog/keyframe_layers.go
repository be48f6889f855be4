package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

const (
	// pictureDeadline is the delay from which a picture is late.
	pictureDeadline = 400 * time.Millisecond
	// freezeDelay is the delay of a keyframe from which the late pictures behind it are a freeze.
	freezeDelay = pictureDeadline + maxSmoothSkip
	// uplinkDelayPacketCount packets cover over a second of a camera. Older ones may predate a change of route.
	uplinkDelayPacketCount = 200
)

// measureUplinkDelay returns how much longer packet took from its capture to the log than the fastest recent one.
// A keyframe that follows a large picture or another keyframe has spent that part of its deadline in the uplink's queue.
func (l *Log) measureUplinkDelay(packet *Packet) (delay time.Duration) {
	for sequence := max(l.tail, int64(packet.Sequence)-uplinkDelayPacketCount); sequence < int64(packet.Sequence); sequence++ {
		if earlier := l.findEntry(sequence); len(earlier.Payload) > 0 {
			captureInterval := time.Duration(int32(packet.Timestamp-earlier.Timestamp)) * time.Second / VideoClockRate
			delay = max(delay, packet.ArrivalTime-earlier.ArrivalTime-captureInterval)
		}
	}
	return delay
}

// dropLateLayers leaves out the enhancement layers of a keyframe that the link cannot deliver within remainingTime.
// It also lowers the target, so that the allocator decides whether they are worth another keyframe.
func (c *Cursor) dropLateLayers(remainingTime time.Duration) {
	maxKbps := time.Duration(c.linkKbps) * max(remainingTime, 0) / keyframe.MaxTransferTime
	for c.linkKbps > 0 && c.layer > 0 && time.Duration(c.log.keyframeKbps[c.layer]) > maxKbps {
		c.layer--
		c.target = int8(c.layer)
	}
}

// mustTruncateKeyframe reports whether a keyframe must end with packet, the last one of a lower layer, because
// the next layer is above the target or would be late. Unlike dropLateLayers, it knows the size of that layer,
// as far as it has arrived, and the time that the lower ones have taken. A layer that has begun cannot be
// left out, so isKnown is false while the rest of it could still freeze the tile.
func (c *Cursor) mustTruncateKeyframe(now time.Duration, packet *Packet) (isTruncated, isKnown bool) {
	if !packet.Intra || c.linkKbps == 0 || c.IsQueueing() {
		return false, true
	}
	start := c.log.FindKeyframe()
	if start == nil || start.Timestamp != packet.Timestamp {
		return false, true
	}
	// The wait for a repair from the publisher says nothing about this link, so the delay counts from the latest repair.
	layerBytes, isComplete, delay := 0, false, c.log.keyframeUplinkDelay+c.measureQueueDelay(now, start)
	for sequence := int64(start.Sequence); sequence < c.log.head && !isComplete; sequence++ {
		entry := c.log.findEntry(sequence)
		if entry.missing {
			delay = 0
		} else if following := c.log.findEntry(sequence + 1); following != nil && following.ArrivalTime < entry.ArrivalTime {
			delay = min(delay, c.measureQueueDelay(now, entry))
		}
		if sequence > c.next {
			layerBytes, isComplete = layerBytes+len(entry.Payload), entry.EndOfFrame
		}
	}
	if c.target <= int8(packet.Layer) || delay+c.projectTransferTime(layerBytes) > pictureDeadline {
		return true, true
	}
	return false, isComplete || delay+c.projectTransferTime(int(c.log.maxKeyframeBytes[packet.Layer+1])) <= freezeDelay
}

// projectTransferTime returns the time until byteCount further bytes have passed the link.
func (c *Cursor) projectTransferTime(byteCount int) time.Duration {
	return c.linkDelay + time.Duration(byteCount)*8*time.Millisecond/time.Duration(c.linkKbps)
}
