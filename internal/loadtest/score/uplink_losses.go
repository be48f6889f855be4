package score

import (
	"slices"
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

// rendersAvailablePictures is rendersTile without the source's unavailableTime. The other parts of a gap are summed, and
// the window is extended by the omitted time. The tile must not resume above the layer that fitsCapacity has charged.
func (v *viewer) rendersAvailablePictures(s *span, at, end time.Duration) bool {
	unavailable, pictures := s.source.unavailableTime, v.pictures[s.source.ID]
	if len(unavailable) == 0 {
		return false
	}
	later := pictures.selectCompleted(makeInterval(at, Never))
	first := slices.IndexFunc(later, func(current picture) bool { return current.isRendered })
	if first < 0 {
		return false
	}
	window := makeInterval(later[first].capturedAt, later[first].capturedAt+end-at)
	for _, omitted := range unavailable.Intersect(makeInterval(window.Start, Never)) {
		if omitted.Start < window.End {
			window.End += omitted.GetDuration()
		}
	}
	window.End = min(window.End, v.getLastCapture(s))
	if later[first].completedAt-at >= freezeThreshold {
		// The wait must be due to the uplink. It is judged from the oldest picture that could still have rendered.
		window.Start = at - renderDeadline - v.getPropagation(s.source, at)
		omitted := unavailable.Intersect(makeInterval(window.Start, later[first].capturedAt))
		if later[first].completedAt-at-omitted.GetDuration() >= freezeThreshold {
			return false
		}
	}
	chargedLayer := uint8(0)
	for _, current := range later.selectCompleted(makeInterval(at, at+fitWindow)) {
		chargedLayer = max(chargedLayer, current.layer)
	}
	return !v.isSuspended(s.source.ID, at) &&
		!slices.ContainsFunc(later.selectCaptured(window), func(current picture) bool { return current.layer > chargedLayer }) &&
		!slices.ContainsFunc(pictures.findGaps(intervals{window}, freezeThreshold), func(gap interval) bool {
			return intervals{gap}.Subtract(unavailable).GetDuration() >= freezeThreshold
		})
}
