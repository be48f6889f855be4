package engine

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

const (
	// announcementLifetime is how long a keyframe's number of layers overrides the
	// measured one. Viewers select their layer before its upper layers arrive.
	announcementLifetime = 300 * time.Millisecond
	// maxPayloadBytes admits the packets of browsers, and keeps a retransmission within an IP MTU of 1,300 bytes.
	maxPayloadBytes = 1200
)

// stream is one loop's copy of a source on one transport of its publisher.
// It is fed either by uplink or by a relay subscription to upstream.
type stream struct {
	source        *source
	id            relay.StreamID
	log           *packetlog.Log
	meter         allocation.Meter
	policer       overload.Policer
	keyframes     keyframe.Coalescer
	keyframeSizes keyframe.Sizes
	keyframeTimer keyframe.TransferTimer
	clockMapping  rtcppacket.ClockMapping

	// uplink is nil unless the publisher's transport is on this loop.
	uplink       *uplink
	upstream     Peer
	subscription upstreamSubscription
	// links are the relay subscriptions that this stream serves.
	links []link

	// reorderDeadline is when the cursors of an audio stream stop waiting for a missing packet, or zero.
	reorderDeadline time.Duration
	// keyframeRecoveryTime is the latest packetlog.Cursor.GetKeyframeRecoveryTime of a screen's viewers, here and downstream.
	keyframeRecoveryTime time.Duration
	// isTeacher gives an audio stream priority while it has speech.
	isTeacher bool
	// isRouted means that the gateway lists the stream as enabled.
	isRouted bool
	// isForwarded is true while the stream is in source.streams: it is routed and its publisher is committed.
	isForwarded bool
	// isPolled is true while the stream is in its loop's streamPoller.
	isPolled bool
	// isReceivingKeyframe is true from the first packet of a keyframe to its last.
	isReceivingKeyframe bool
}

func newStream(source *source, id relay.StreamID) *stream {
	created := &stream{source: source, id: id, log: source.createLog(id.Generation)}
	source.allStreams = append(source.allStreams, created)
	return created
}

func (s *source) createLog(generation uint16) *packetlog.Log {
	if s.isScreen {
		return packetlog.NewScreenLog(s.id, generation)
	}
	return packetlog.NewLog(s.id, generation, s.audio)
}

func (s *stream) getLoop() *Loop { return s.source.meeting.loop }

func (s *stream) setRoute(upstream Peer, isRouted bool) {
	if s.isRouted && (!isRouted || upstream != s.upstream) {
		s.endSubscription()
	}
	s.upstream, s.isRouted = upstream, isRouted
	s.updateForwarding()
}

// updateForwarding runs after a change of the route or the publisher. It removes a stream that has neither.
func (s *stream) updateForwarding() {
	isForwarded := s.isRouted && (s.uplink == nil || s.uplink.session.isCommitted)
	if isForwarded != s.isForwarded {
		s.isForwarded, s.links = isForwarded, nil
		if isForwarded && s.uplink != nil {
			s.uplink.discardPackets()
			s.uplink.cutOffMutedBacklog()
			s.uplink.audio.meter.enableTime = s.getLoop().now
		}
		if isForwarded {
			s.source.addStream(s)
		} else {
			s.source.removeStream(s)
		}
	}
	if !s.isRouted && s.uplink == nil {
		delete(s.source.meeting.streams, s.id)
		s.source.allStreams = slices.DeleteFunc(s.source.allStreams, func(candidate *stream) bool { return candidate == s })
	}
	s.source.startMaintenance()
}

// ingestPacket stores a packet from the publisher or from a relay, and passes it on.
// It returns false if the payload is malformed.
func (s *stream) ingestPacket(packet *packetlog.Packet) bool {
	hasVideo := !s.source.audio && len(packet.Payload) > 0
	if len(packet.Payload) > maxPayloadBytes || (hasVideo && packet.ParseVideoPayload() != nil) {
		return false
	}
	isInOrder := packet.Sequence >= s.log.GetNextSequence()
	entry := s.log.InsertPacket(s.getLoop().now, packet)
	if entry == nil {
		return true
	}
	if s.log.HasPendingRepairs() {
		s.startPolling()
	}
	if s.source.audio {
		s.forwardAudio(entry, isInOrder)
		return true
	}
	if hasVideo {
		s.observeVideo(entry)
	}
	if s.isForwarded {
		s.relayPacket(entry)
		s.source.hasRepair = s.source.hasRepair || !isInOrder
		s.source.markUpdated(computeCompletedLayers(entry, isInOrder))
	}
	return true
}

func (s *stream) observeVideo(entry *packetlog.Packet) {
	now, ipBytes := s.getLoop().now, len(entry.Payload)+rtpOverheadBytes+ipOverheadBytes
	s.meter.AddPacket(entry.ArrivalTime, int(entry.Layer), ipBytes)
	if entry.IsUpperTemporal && entry.Layer == 0 {
		s.meter.ObserveUpperTemporalPacket(ipBytes)
	}
	if s.policer.AddPacket(now, int(entry.Layer), ipBytes) {
		s.source.refreshRates()
	}
	if entry.IsKeyframeStart() && entry == s.log.FindKeyframe() {
		s.keyframes.ObserveKeyframe(now)
		s.source.refreshRates()
		s.source.limitFanOut()
		s.isReceivingKeyframe = true
		s.keyframeSizes.StartKeyframe()
		s.keyframeTimer.StartKeyframe(entry.ArrivalTime)
		s.meter.ObserveKeyframe()
	} else if entry.ActiveLayerCount > 0 {
		if start := s.log.FindKeyframe(); start != nil && entry.ActiveLayerCount > start.ActiveLayerCount {
			s.keyframes.ObserveAddedLayers(now - start.ArrivalTime)
			// The keyframe's announcement would hide the new layers from the allocation.
			start.ActiveLayerCount = entry.ActiveLayerCount
			s.source.refreshRates()
		} else if s.log.IsKSVC() && int8(entry.ActiveLayerCount) <= s.source.rates.TopLayer {
			// The viewers of the removed layers get no picture until a keyframe, so they do not wait for the meter.
			s.meter.EndLayers(int(entry.ActiveLayerCount))
			s.source.refreshRates()
		}
	}
	if s.isReceivingKeyframe {
		s.measureKeyframe(now, entry, ipBytes)
	}
}

// measureKeyframe budgets keyframes by the time that the newest one took on the publisher's uplink, and
// layers by their size. A screen has its own rules for large pictures.
func (s *stream) measureKeyframe(now time.Duration, entry *packetlog.Packet, ipBytes int) {
	start := s.log.FindKeyframe()
	if start == nil {
		s.isReceivingKeyframe = false
		return
	}
	if entry.Timestamp == start.Timestamp && !s.source.isScreen {
		s.keyframeSizes.AddPacket(int(entry.Layer), ipBytes)
	}
	if entry.Sequence < start.Sequence {
		return
	}
	spacing := s.keyframes.ObserveTransfer(now, s.keyframeTimer.AddPacket(entry.ArrivalTime))
	if entry.Marker || entry.Timestamp != start.Timestamp {
		s.isReceivingKeyframe = false
		s.log.SetKeyframeSpacing(spacing)
		s.keyframeSizes.FinishKeyframe(s.log.IsIndependent())
		s.log.SetKeyframeKbps(s.keyframeSizes.GetKbps())
		s.log.SetMaxKeyframeBytes(s.keyframeSizes.GetMaxBytes())
	}
}

func computeCompletedLayers(entry *packetlog.Packet, isInOrder bool) uint8 {
	switch {
	case !isInOrder:
		return allLayers
	case entry.Marker && !entry.IsIndependent:
		return allLayers << entry.Layer
	case entry.EndOfFrame:
		return 1 << entry.Layer
	}
	return 0
}

func (s *stream) measureRates() allocation.Rates {
	now := s.getLoop().now
	rates := s.meter.GetRates(now)
	rates.KeyframeKbps = s.keyframeSizes.GetKbps()
	if kbps := &rates.CumulativeKbps; s.log.IsIndependent() || s.log.IsKSVC() {
		// A viewer gets only one of the layers.
		middleKbps := max(kbps[1]-kbps[0], kbps[0])
		kbps[1], kbps[2] = middleKbps, max(kbps[2]-kbps[1], middleKbps)
	}
	if start := s.log.FindKeyframe(); start != nil && start.ActiveLayerCount > 0 && now-start.ArrivalTime < announcementLifetime {
		rates.TopLayer = int8(min(start.ActiveLayerCount-1, start.CarriedLayer))
	}
	return rates
}

func (s *stream) requestKeyframe(priority keyframe.Priority) {
	if priority != keyframe.PriorityNone {
		s.keyframes.RequestKeyframe(s.getLoop().now, priority)
		s.startPolling()
	}
}
