package score

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// listUnavailableTime returns the frame interval before the capture of each of the session's pictures that no forwarder
// could have delivered in time. At the last moment for forwarding such a picture, the uplink had lost a base-layer
// packet that it depends on less than one round trip earlier, and no other transmission of that packet had arrived.
// The time that a forwarder takes to request a repair, or the publisher to send it, makes no picture unavailable.
func (v *viewer) listUnavailableTime() intervals {
	type packetKey struct {
		number      uint32
		packetIndex uint16
	}
	arrivalTimes := map[packetKey]time.Duration{}
	for _, transmission := range v.UplinkTransmissions {
		if transmission.ArrivedAt != 0 {
			arrivalTimes[packetKey{transmission.Number, transmission.PacketIndex}] = transmission.ArrivedAt
		}
	}
	var unavailable []interval
	for _, lost := range v.UplinkTransmissions {
		lostIndex, isSent := v.FindSentPicture(lost.Number)
		if !isSent || lost.ArrivedAt != 0 {
			continue
		}
		// missing and deadline are times at the forwarder.
		delay := time.Duration(v.link.oneWayDelay.getValue(lost.SentAt))
		missing := makeInterval(lost.SentAt+delay, lost.SentAt+3*delay)
		if arrivedAt, hasArrived := arrivalTimes[packetKey{lost.Number, lost.PacketIndex}]; hasArrived {
			missing.End = min(missing.End, arrivedAt)
		}
		for offset, sent := range v.SentPictures[lostIndex:] {
			deadline := sent.CapturedAt + renderDeadline + delay
			if deadline >= missing.End || offset > 0 && sent.IsKeyframe {
				break
			}
			if missing.Contains(deadline) {
				unavailable = append(unavailable, makeInterval(sent.CapturedAt-v.meeting.Plan.Scenario.Media.GetFrameInterval(), sent.CapturedAt))
			}
		}
	}
	return scenario.MergeIntervals(unavailable...)
}
