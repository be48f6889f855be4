package engine

import (
	"encoding/binary"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/simulcast"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// maxUplinkCount is one uplink of each kind.
	maxUplinkCount = signaling.SourceScreen + 1
	// defaultAudioLevel, in -dBov, stands for ordinary speech if a publisher sends no level.
	defaultAudioLevel = 40
	// maxNACKCount bounds the sequence numbers per stream in one RTCP packet.
	maxNACKCount = 48
	// rtxHeaderBytes is the original sequence number at the start of an RTX payload (RFC 4588).
	rtxHeaderBytes = 2
	// publisherLimitKbps is announced to a publisher whose source exceeds overload.MaxSourceKbps. It
	// applies to the payload of all its sources together, and leaves room for headers and overshoot.
	publisherLimitKbps = overload.MaxSourceKbps * 4 / 5
)

// publishing is the receiving side of a session.
type publishing struct {
	session *session
	// uplinks has one entry for each of sourceCount sources, then the upper encodings of simulcast.
	uplinks      []*uplink
	sourceCount  int
	payloadTypes uplinkPayloadTypes
	// undeclaredCamera is nil if the offer has all SSRCs.
	undeclaredCamera *undeclaredCamera
	// overflow is nil without simulcast.
	overflow *simulcast.OverflowMonitor
	// needsReferenceTime adds a receiver reference time to the next RTCP packet. Each of the client's senders
	// answers it beside its next sender report, and thereby names one of the session's SSRCs.
	needsReferenceTime bool
	// probeWindow serves SSRC 0, on which Chromium probes before it sends media.
	probeWindow srtp.ReplayWindow
	// uplinks and its elements are stored here, which saves two cache misses per packet.
	uplinkPointers [maxUplinkCount]*uplink
	uplinkStorage  [maxUplinkCount]uplink
	recorder       twcc.Recorder
	// outageReportTime is that of the latest reportUplinkOutage.
	outageReportTime time.Duration
	clock            publisherClock
}

// uplink is one source, or one of its simulcast encodings, as its publisher sends it.
type uplink struct {
	session                *session
	stream                 *stream
	ssrc, rtxSSRC          uint32
	mediaWindow, rtxWindow srtp.ReplayWindow
	videoClock             videoClock
	// cutoff and mutedFrameCount of the smallest encoding apply to all encodings.
	cutoff          backlogCutoff
	mutedFrameCount uint32
	// merger is nil without simulcast. With it, the uplink carries one layer.
	merger *simulcast.Merger
	layer  int
	demand publisherDemand

	// These go into the session's next RTCP packet.
	lostSequences              []uint32
	needsKeyframe, needsReport bool
	// senderReport is the publisher's latest clock mapping, which arrived at senderReportTime.
	senderReport     rtcppacket.ClockMapping
	senderReportTime time.Duration

	// firstKeyframeDeadline is zero until a viewer waits for the connected publisher's first packet.
	firstKeyframeDeadline time.Duration

	workBucket     overload.Bucket
	earlyKeyframes earlyKeyframeBudget
	audio          audioReception
}

func (s *session) createUplinks(streams []*clusterpb.UplinkStream) {
	if len(streams) == 0 {
		return
	}
	s.publishing = &publishing{session: s, sourceCount: len(streams), payloadTypes: newUplinkPayloadTypes(&s.config)}
	s.publishing.uplinks = s.publishing.uplinkPointers[:0]
	for index, description := range streams {
		sourceID := signaling.MakeSourceID(s.config.Key.MemberIndex, signaling.SourceKind(description.Kind))
		stream := s.meeting.ensureStream(relay.StreamID{SourceID: uint32(sourceID), Generation: s.config.Key.TransportID})
		stream.uplink = &s.publishing.uplinkStorage[index]
		*stream.uplink = uplink{
			session: s, stream: stream, ssrc: description.Ssrc, rtxSSRC: description.RtxSsrc,
		}
		s.publishing.uplinks = append(s.publishing.uplinks, stream.uplink)
		if description.Rid != "" {
			s.publishing.undeclaredCamera = &undeclaredCamera{stream.uplink, description}
		}
		stream.updateForwarding()
	}
	for index, description := range streams {
		if len(description.UpperEncodings) > 0 {
			s.publishing.addUpperEncodings(s.publishing.uplinks[index], description.UpperEncodings)
		}
	}
}

// getUplinks returns one uplink for each source.
func (s *session) getUplinks() []*uplink {
	if s.publishing == nil {
		return nil
	}
	return s.publishing.uplinks[:s.publishing.sourceCount]
}

// findUplink returns the replay window of ssrc and its uplink. Both are nil for an unknown SSRC, and the uplink for probes.
func (p *publishing) findUplink(ssrc uint32) (*uplink, *srtp.ReplayWindow) {
	if ssrc == 0 {
		return nil, &p.probeWindow
	}
	for _, uplink := range p.uplinks {
		switch ssrc {
		case uplink.ssrc:
			return uplink, &uplink.mediaWindow
		case uplink.rtxSSRC:
			return uplink, &uplink.rtxWindow
		}
	}
	return nil, nil
}

func (p *publishing) handleRTP(datagram []byte, arrivalTime time.Duration) bool {
	s := p.session
	var header rtpheader.Header
	if header.Parse(datagram, s.extensionIDs) != nil {
		return false
	}
	uplink, window := p.findUplink(header.SSRC)
	camera := p.undeclaredCamera
	if camera != nil && window == nil {
		uplink, window = camera.uplink, camera.findWindow(header.PayloadType)
	}
	// The probes on SSRC 0 have no negotiated payload type, so they count only for the first session with the keys.
	isAddressedToSession := p.payloadTypes.containsType(header.PayloadType) || header.SSRC == 0 && !s.isAdopted
	if window == nil || !isAddressedToSession {
		return false
	}
	isFirstPacket := window.IsNewest(0)
	// Padding has no RID, so the RTX SSRC may be that of another encoding.
	if camera != nil && uplink == camera.uplink && header.SSRC != uplink.ssrc && camera.hasOtherRID(datagram) {
		return false
	}
	plaintext, ok := s.receiveContext.OpenNextRTP(datagram, header.Size, window)
	if !ok {
		return false
	}
	s.noteActivity()
	if isFirstPacket && camera != nil {
		camera.bindSSRC(window, header.SSRC)
	}
	if isFirstPacket && s.isAdopted {
		p.scheduleReferenceTime()
	}
	if header.HasTransportSequence {
		p.recorder.RecordPacket(arrivalTime, header.TransportSequence)
		if p.overflow != nil {
			p.overflow.ObservePacket(arrivalTime, header.TransportSequence, len(datagram)+ipOverheadBytes)
		}
		if p.recorder.IsFull() {
			p.scheduleFeedback(s.loop.now)
		}
		p.scheduleFeedback(s.loop.now + p.computeFeedbackInterval())
	}
	payload, err := header.ExtractPayload(plaintext)
	return err == nil && (uplink == nil || uplink.ingestPayload(&header, payload, arrivalTime))
}

func (u *uplink) ingestPayload(header *rtpheader.Header, payload []byte, arrivalTime time.Duration) bool {
	payloadTypes := u.session.publishing.payloadTypes
	sequence, expectedType := header.SequenceNumber, payloadTypes.vp9
	if header.SSRC != u.ssrc {
		if len(payload) <= rtxHeaderBytes {
			return true // A bandwidth probe.
		}
		sequence, payload, expectedType = binary.BigEndian.Uint16(payload), payload[rtxHeaderBytes:], payloadTypes.rtx
	} else if u.stream.source.audio {
		expectedType = payloadTypes.opus
	}
	extendedSequence, isValid := u.getLog().ExtendSequence(sequence)
	if header.PayloadType != expectedType || !u.allowPacket(extendedSequence) {
		return false
	}
	if !isValid {
		return true
	}
	if !u.stream.source.audio {
		payload = vp9.AddLayerIndexes(payload)
	}
	packet := packetlog.Packet{
		Payload:      payload,
		ArrivalTime:  arrivalTime,
		Sequence:     extendedSequence,
		Timestamp:    header.Timestamp,
		Marker:       header.Marker,
		CarriedLayer: packetlog.TopLayer,
		AudioLevel:   defaultAudioLevel,
	}
	if header.HasAudioLevel {
		packet.AudioLevel = header.AudioLevel
	}
	if len(payload) == 0 {
		packet.Layer = packetlog.PaddingLayer
	}
	if u.stream.source.audio {
		sendTime := u.measureUplink(&packet)
		u.observeAudio(&packet)
		u.limitAudioRate(&packet)
		u.applyBacklogCutoff(&packet, sendTime)
	} else if len(payload) > 0 {
		u.applyBacklogCutoff(&packet, u.videoClock.observePacket(u.session.loop.now, packet.Timestamp))
	}
	if u.merger != nil {
		return u.mergePacket(&packet)
	}
	return u.stream.ingestPacket(&packet)
}

// discardPackets removes what the publisher has sent while its source was not forwarded.
func (u *uplink) discardPackets() {
	u.stream.log.DiscardPackets()
	if u.merger != nil {
		u.merger.DiscardPackets()
	}
}

func (u *uplink) handleSenderReport(mapping rtcppacket.ClockMapping) {
	now := u.session.loop.now
	clock := &u.session.publishing.clock
	clock.observeSenderReport(now, mapping.NTPTime)
	u.videoClock.observeSenderReport(mapping.Timestamp, clock.sendTime)
	if u.layer > 0 {
		return
	}
	u.senderReport, u.senderReportTime, u.needsReport = mapping, now, true
	mapping.Timestamp += u.audio.timestampOffset
	if u.merger != nil {
		mapping.Timestamp += u.merger.GetTimestampOffset()
	}
	u.stream.clockMapping = mapping
	u.session.publishing.scheduleFeedback(now + u.session.publishing.computeFeedbackInterval())
}

// computeFeedbackInterval returns how long reports to the publisher may wait. They share the messages of a deferred service.
func (p *publishing) computeFeedbackInterval() time.Duration {
	return max(twcc.FeedbackInterval, p.session.batching.deferral+p.session.loop.governor.GetCoalescingDelay())
}

// scheduleFeedback makes RTCP for the publisher due at feedbackTime, unless it is due earlier.
func (p *publishing) scheduleFeedback(feedbackTime time.Duration) {
	s := p.session
	if s.feedbackTime == 0 || feedbackTime < s.feedbackTime {
		s.feedbackTime = feedbackTime
		s.scheduleService(feedbackTime)
	}
}

func (p *publishing) scheduleReferenceTime() {
	p.needsReferenceTime = true
	p.scheduleFeedback(p.session.loop.now + twcc.FeedbackInterval)
}

// isAwaitingFirstKeyframe reports whether the keyframe with which a publisher starts unasked may still arrive. In an
// adoption, it may have taken the previous path. If all its packets are lost, an unchanging screen reveals no gap.
func (u *uplink) isAwaitingFirstKeyframe(now time.Duration) bool {
	switch {
	case !u.getLog().IsEmpty():
		return false
	case !u.session.isConnected():
		return true
	case u.firstKeyframeDeadline == 0:
		u.firstKeyframeDeadline = now + keyframe.DeferredInterval
	}
	return !u.session.isAdopted && now < u.firstKeyframeDeadline
}

// sendRequests sends the stream's due repair and keyframe requests to the publisher, and reports whether repairs remain.
func (u *uplink) sendRequests() (hasPendingRepairs bool) {
	now := u.session.loop.now
	if !u.isAwaitingFirstKeyframe(now) && u.pollKeyframeRequest(now) {
		u.needsKeyframe = true
	}
	hasRequests := u.needsKeyframe && u.ssrc != 0
	for _, encoding := range u.session.publishing.uplinks {
		if encoding.stream == u.stream {
			lost := encoding.getLog().AppendRepairRequests(encoding.lostSequences, now)
			encoding.lostSequences = lost[:min(len(lost), maxNACKCount)]
			hasRequests, hasPendingRepairs = hasRequests || len(lost) > 0, hasPendingRepairs || encoding.getLog().HasPendingRepairs()
		}
	}
	if hasRequests && u.session.canSend() {
		// Every viewer of the source waits for this, so it does not queue behind their services.
		u.session.feedbackTime = now
		builder := &u.session.loop.builder
		builder.startBurst(u.session, now)
		builder.addRTCP()
		builder.sendBurst()
	}
	return hasPendingRepairs
}

// appendFeedback appends everything that is pending for the publisher.
func (p *publishing) appendFeedback(compound []byte, loop *Loop) []byte {
	if p.overflow == nil {
		compound = p.recorder.AppendFeedback(compound, forwarderSSRC, p.uplinks[0].ssrc)
	} else {
		compound = p.appendSimulcastFeedback(compound, loop.now)
	}
	if p.needsReferenceTime {
		compound = rtcppacket.AppendReferenceTime(compound, p.session.getSSRCBase()+forwarderSSRC, loop.now)
		p.needsReferenceTime = false
	}
	for _, upper := range p.uplinks[p.sourceCount:] {
		// The layers of simulcast change together, at keyframes of all encodings.
		upper.needsKeyframe = upper.stream.uplink.needsKeyframe
	}
	for _, u := range p.uplinks {
		if u.ssrc == 0 {
			continue // The feedback of an undeclaredCamera waits for its first packet.
		}
		if len(u.lostSequences) > 0 {
			compound = rtcppacket.AppendNACK(compound, forwarderSSRC, u.ssrc, u.lostSequences)
			loop.counters.RepairRequests += uint64(len(u.lostSequences))
		}
		if u.needsKeyframe {
			compound = rtcppacket.AppendPictureLoss(compound, forwarderSSRC, u.ssrc)
			loop.counters.KeyframeRequests++
		}
		if !u.mediaWindow.IsNewest(0) && u.stream.policer.IsBursting() {
			compound = rtcppacket.AppendRateLimit(compound, forwarderSSRC, u.ssrc, publisherLimitKbps)
			loop.counters.RateLimitRequests++
		}
		if u.needsReport {
			compound = rtcppacket.AppendReceiverReport(compound, forwarderSSRC, u.ssrc, u.audio.fractionLost,
				u.getLog().GetNextSequence()-1, u.senderReport.NTPTime, loop.now-u.senderReportTime)
		}
		u.lostSequences, u.needsKeyframe, u.needsReport = u.lostSequences[:0], false, false
	}
	return compound
}
