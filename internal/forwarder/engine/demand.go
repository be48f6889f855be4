package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

// Demand is a number of layers. It travels from a loop's subscribers through the relay links of each stream
// to the publisher, so that no loop receives a layer that nobody watches. The budget reserves nothing for those.

// demandHoldTime delays a decrease of the demand. Restoring a layer costs a keyframe.
const demandHoldTime = 2 * time.Second

// publisherDemand is what an uplink has told its publisher.
type publisherDemand struct {
	layerCount            int
	isMinimum, isReported bool
	// Until holdEndTime, viewers may still be about to subscribe, and the demand is at least heldLayerCount.
	holdEndTime    time.Duration
	heldLayerCount int
	lossLimit      lossLimit
}

// raiseDemand applies a new subscriber's layerCount at once.
func (s *source) raiseDemand(layerCount int) {
	if layerCount = s.limitDemand(layerCount); layerCount >= s.layerCount {
		s.demandHoldEnd = s.meeting.loop.now + demandHoldTime
	}
	if layerCount > s.layerCount {
		s.layerCount = layerCount
		s.propagateDemand()
	}
}

func (s *source) limitDemand(layerCount int) int {
	if s.meeting.loop.isBaseOnly.Load() {
		return min(layerCount, 1)
	}
	return layerCount
}

// recomputeDemand lets the demand fall, and repeats it upstream.
func (s *source) recomputeDemand() {
	layerCount := 0
	if s.audio && s.room.sessionCount > 0 {
		layerCount = 1
	}
	for _, slot := range s.subscribers {
		if layerCount == packetlog.LayerCount {
			break
		}
		layerCount = max(layerCount, s.limitDemand(int(slot.maxLayer)+1), slot.cursor.GetLayer()+1)
	}
	if now := s.meeting.loop.now; layerCount >= s.layerCount || now >= s.demandHoldEnd {
		s.layerCount, s.demandHoldEnd = layerCount, now+demandHoldTime
	}
	s.propagateDemand()
}

func (s *source) propagateDemand() {
	for _, stream := range s.streams {
		stream.propagateDemand()
	}
}

// computeDemand omits the links of the source's other stream. In a move, two forwarders
// each serve one stream to the other, and would keep up each other's demand.
func (s *stream) computeDemand() int {
	layerCount := s.source.layerCount
	for _, link := range s.links {
		layerCount = max(layerCount, int(link.layerCount))
	}
	return layerCount
}

func (s *stream) propagateDemand() {
	switch {
	case s.uplink == nil:
		s.sendSubscription()
	case s.getLoop().now < s.uplink.demand.holdEndTime:
		s.uplink.reportDemand(max(s.computeDemand(), s.uplink.demand.heldLayerCount), s.uplink.session.config.Key.TransportID > 1)
	default:
		s.uplink.reportDemand(s.computeDemand(), false)
	}
}

// holdDemand runs when the uplink's stream starts. Screens and a meeting's first cameras will be main tiles, and start with every layer.
// The gateway knows better what the viewers of an adopted publisher watch.
func (u *uplink) holdDemand() {
	source, cameraCount := u.stream.source, 0
	for _, other := range source.meeting.sources {
		if !other.audio && !other.isScreen && len(other.streams) > 0 {
			cameraCount++
		}
	}
	u.demand.holdEndTime, u.demand.heldLayerCount = source.meeting.loop.now+demandHoldTime, 1
	if u.session.config.Adopted == nil && (source.isScreen || cameraCount <= budget.SpeakerCount) {
		u.demand.heldLayerCount = packetlog.LayerCount
	}
}

// reportDemand tells the publisher of a video source how many layers are watched, if that has changed.
func (u *uplink) reportDemand(layerCount int, isMinimum bool) {
	demand, roundTripTime := &u.demand, u.session.bandwidth.controller.GetPathRoundTripTime()
	layerCount = min(layerCount, demand.lossLimit.updateLayerCount(u.session.loop.now, u.stream.log.GetLateLossTime(), roundTripTime))
	if u.stream.source.audio || demand.isReported && layerCount == demand.layerCount && isMinimum == demand.isMinimum {
		return
	}
	demand.layerCount, demand.isMinimum, demand.isReported = layerCount, isMinimum, true
	u.session.slotStatus.announceChange()
	u.session.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_LayerDemand{LayerDemand: &clusterpb.LayerDemand{
		Transport:  u.session.config.Key.ConvertToProto(),
		SourceId:   u.stream.id.SourceID,
		LayerCount: uint32(layerCount),
		IsMinimum:  isMinimum,
	}}})
}
