package engine

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/simulcast"
)

// addUpperEncodings makes base the smallest encoding of a simulcast source. The others get uplinks of their own, which share its stream.
func (p *publishing) addUpperEncodings(base *uplink, encodings []*clusterpb.UplinkStream) {
	base.merger = simulcast.NewMerger(func(packet *packetlog.Packet) { base.stream.ingestPacket(packet) })
	for index, description := range encodings[:min(len(encodings), packetlog.TopLayer)] {
		p.uplinks = append(p.uplinks, &uplink{
			session: base.session, stream: base.stream, ssrc: description.Ssrc, rtxSSRC: description.RtxSsrc, merger: base.merger, layer: index + 1,
		})
	}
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
