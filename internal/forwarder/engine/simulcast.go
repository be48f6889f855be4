package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/simulcast"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// addUpperEncodings makes base the smallest encoding of a simulcast source. The others get uplinks of their own, which share its stream.
func (p *publishing) addUpperEncodings(base *uplink, encodings []*clusterpb.UplinkStream) {
	base.merger = simulcast.NewMerger(func(packet *packetlog.Packet) { base.stream.ingestPacket(packet) })
	if p.overflow = new(simulcast.OverflowMonitor); p.session.isAdopted {
		p.overflow.RemoveEarlierLimit()
	}
	for index, description := range encodings[:min(len(encodings), packetlog.TopLayer)] {
		p.uplinks = append(p.uplinks, &uplink{
			session: base.session, stream: base.stream, ssrc: description.Ssrc, rtxSSRC: description.RtxSsrc, merger: base.merger, layer: index + 1,
		})
	}
}

// appendSimulcastFeedback appends the transport-wide feedback and the rate limit. During an overflow it discards the camera's NACKs.
func (p *publishing) appendSimulcastFeedback(compound []byte, now time.Duration) []byte {
	if limitKbps, isDue := p.overflow.TakeLimit(now); isDue {
		compound = rtcppacket.AppendRateLimit(compound, forwarderSSRC, p.uplinks[p.sourceCount].stream.uplink.ssrc, uint32(limitKbps))
	}
	if !p.overflow.IsOverflowing(now) {
		return p.recorder.AppendFeedback(compound, forwarderSSRC, p.uplinks[0].ssrc)
	}
	for _, u := range p.uplinks {
		if u.merger != nil {
			u.lostSequences = u.lostSequences[:0]
		}
	}
	for p.recorder.HasPending() && len(compound) < twcc.MaxFeedbackBytes/2 {
		compound = p.recorder.AppendArrivals(compound, forwarderSSRC, p.uplinks[0].ssrc)
	}
	return compound
}

// getLog returns the log that has the sequence numbers of the uplink's SSRC.
func (u *uplink) getLog() *packetlog.Log {
	if u.merger != nil {
		return u.merger.GetLog(u.layer)
	}
	return u.stream.log
}

// mergePacket passes a packet of one encoding to the merger. It returns false if the payload is malformed.
func (u *uplink) mergePacket(packet *packetlog.Packet) bool {
	if len(packet.Payload) > maxPayloadBytes || len(packet.Payload) > 0 && packet.ParseVideoPayload() != nil {
		return false
	}
	now := u.session.loop.now
	u.merger.AddPacket(now, u.layer, packet)
	if u.merger.NeedsKeyframe(now) {
		u.stream.requestKeyframe(keyframe.PriorityUrgent)
	}
	if u.getLog().HasPendingRepairs() {
		u.stream.startPolling()
	}
	return true
}
