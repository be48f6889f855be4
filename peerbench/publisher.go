package main

import (
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

const (
	// A delta picture leaves as one burst, and the rest of a keyframe at about 9 Mbit/s.
	burstPacketCount = 8
	pacingInterval   = time.Millisecond
	// historyLength holds over 2 s of video for retransmission. It divides 2^16.
	historyLength = 512

	videoClockRate, audioClockRate = 90_000, 48_000
	// ntpEpochOffset is the seconds from 1900 to 1970.
	ntpEpochOffset = 2_208_988_800
)

// outgoingStream is one published SSRC.
type outgoingStream struct {
	ssrc                    uint32
	payloadType             uint8
	clockRate               int64
	packetCount, octetCount uint32
}

// publisher is the sending side of a session. It implements synthetic.Session.
type publisher struct {
	session      *session
	transport    *transport
	encoder      *synthetic.Encoder
	video, audio outgoingStream
	// sections is the start of the transport's offer.
	sections []mediaSection
	// demandEnds has, for each layer, the time after which no viewer requests it.
	demandEnds          [signaling.LayerCount]time.Duration
	pictureID           uint16
	isKeyframeRequested bool
	// nextSendTime is the state of the pacer, a token bucket.
	nextSendTime time.Duration
	// history has the latest encrypted video packets, by sequence number.
	history [historyLength][]byte
}

// startPublisher makes t carry the session's camera and microphone, and returns nil if it has neither.
func startPublisher(now time.Duration, t *transport) *publisher {
	planned, owner := t.session.plan, t.session.loop
	participant, media := planned.Participant, &owner.plan.Scenario.Media
	if !t.session.isPublisher() {
		return nil
	}
	// The seed is that of galemeet's generator, so the frame sizes have the same random stream.
	p := &publisher{
		session: t.session, transport: t, demandEnds: findDemandEnds(planned),
		encoder: synthetic.NewEncoder(generator.NewEncoderConfig(media), participant.DeriveSeed("session 0")),
		video:   outgoingStream{ssrc: 1000 + 2*uint32(planned.ID), payloadType: offeredVP9PayloadType, clockRate: videoClockRate},
		audio:   outgoingStream{ssrc: 1001 + 2*uint32(planned.ID), payloadType: offeredOpusPayloadType, clockRate: audioClockRate},
	}
	t.publisher, p.sections = p, appendSection(nil, kindVideo, p.video.ssrc)
	owner.repeatTask(now, media.GetFrameInterval(), planned.End, p.capturePicture)
	if participant.IsHost() && media.AudioKbps > 0 {
		p.sections = appendSection(p.sections, kindAudio, p.audio.ssrc)
		owner.repeatTask(now, synthetic.AudioFrameInterval, planned.End, func(now time.Duration) { p.encoder.PublishAudio(now, p) })
	}
	return p
}

// findDemandEnds gives a peer the uplink load that galemeet has, whose publishers stop unwatched layers.
func findDemandEnds(source *scenario.Session) (ends [signaling.LayerCount]time.Duration) {
	meeting := source.Participant.Meeting
	times := append(meeting.ListTileChangeTimes(), source.End)
	slices.Sort(times)
	for index, at := range times[:len(times)-1] {
		for _, viewer := range meeting.Members {
			if viewer.Sessions[0].Start >= times[index+1] {
				continue
			}
			for _, tile := range viewer.SelectTiles(at, nil, func(*scenario.Session) bool { return true }) {
				for layer := 0; tile.Source == source && layer <= tile.MaxLayer; layer++ {
					ends[layer] = times[index+1]
				}
			}
		}
	}
	return ends
}

func (p *publisher) capturePicture(now time.Duration) {
	if picture, isEncoded := p.encoder.PublishPicture(now, p); isEncoded {
		p.session.writeRecord(&history.SentPicture{
			Number: picture.Number, CapturedAt: picture.CaptureTime, IsKeyframe: picture.Keyframe, LayerCount: uint8(picture.LayerCount),
			BaseBytes: uint32(picture.LayerBytes[0]),
		})
	}
}

// GetMemberIndex implements synthetic.Session. It is the inverse of getSessionID.
func (p *publisher) GetMemberIndex() uint32 { return uint32(p.session.plan.ID) + 1 }

func getSessionID(memberIndex uint32) scenario.SessionID { return scenario.SessionID(memberIndex - 1) }

// SetLayerRates implements synthetic.Session. The uplink carries every layer.
func (p *publisher) SetLayerRates(signaling.SourceKind, [signaling.LayerCount]int32) error {
	return nil
}

// GetEncoderTarget implements synthetic.Session.
func (p *publisher) GetEncoderTarget(now time.Duration, _ signaling.SourceKind) client.EncoderTarget {
	layerCount := 1
	for layerCount < signaling.LayerCount && now < p.demandEnds[layerCount] {
		layerCount++
	}
	return client.EncoderTarget{
		Connected: p.transport.outbound != nil, KeyframeRequested: p.isKeyframeRequested, DemandedLayerCount: layerCount, LayerCount: layerCount,
	}
}

// PublishPicture implements synthetic.Session.
func (p *publisher) PublishPicture(now time.Duration, _ signaling.SourceKind, picture *client.Picture) error {
	p.pictureID++
	p.isKeyframeRequested = p.isKeyframeRequested && !picture.Keyframe
	owner := p.session.loop
	for _, packet := range packetizePicture(picture, p.pictureID, owner.plan.Scenario.Media.MaxPayloadBytes) {
		datagram := p.sealPacket(&p.video, picture.Timestamp, packet)
		p.history[p.video.packetCount%historyLength] = datagram
		p.nextSendTime = max(p.nextSendTime+pacingInterval, now-(burstPacketCount-1)*pacingInterval)
		owner.scheduleTask(max(now, p.nextSendTime), func(now time.Duration) { p.transport.sendDatagram(now, datagram) })
	}
	return nil
}

// PublishAudio implements synthetic.Session.
func (p *publisher) PublishAudio(now time.Duration, frame client.AudioFrame) error {
	if p.transport.outbound != nil {
		p.transport.sendDatagram(now, p.sealPacket(&p.audio, frame.Timestamp, mediaPacket{payload: frame.Data}))
	}
	return nil
}

// sealPacket numbers a stream's packets from 1.
func (p *publisher) sealPacket(stream *outgoingStream, timestamp uint32, packet mediaPacket) []byte {
	stream.packetCount++
	stream.octetCount += uint32(len(packet.payload))
	header := rtp.Header{
		Version: 2, Marker: packet.hasMarker, PayloadType: stream.payloadType,
		SequenceNumber: uint16(stream.packetCount), Timestamp: timestamp, SSRC: stream.ssrc,
	}
	datagram, _ := header.Marshal() // A header without extensions is always valid.
	return p.transport.outbound.SealRTP(append(datagram, packet.payload...), rtpheader.MinBytes, uint64(stream.packetCount))
}

func (p *publisher) handleFeedback(now time.Duration, packet rtcp.Packet) {
	if !slices.Contains(packet.DestinationSSRC(), p.video.ssrc) {
		return
	}
	switch feedback := packet.(type) {
	case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
		p.isKeyframeRequested = true
	case *rtcp.TransportLayerNack:
		for _, pair := range feedback.Nacks {
			for sequence := range pair.Range {
				if datagram := p.history[sequence%historyLength]; datagram != nil && uint16(p.video.packetCount)-sequence < historyLength {
					p.transport.sendDatagram(now, datagram)
				}
			}
		}
	}
}

func (p *publisher) listSenderReports(now time.Duration) (reports []rtcp.Packet) {
	wallTime := p.session.loop.start.Add(now)
	ntpTime := uint64(wallTime.Unix()+ntpEpochOffset)<<32 | uint64(wallTime.Nanosecond())<<32/uint64(time.Second)
	for _, stream := range []*outgoingStream{&p.video, &p.audio} {
		if stream.packetCount > 0 {
			reports = append(reports, &rtcp.SenderReport{
				SSRC: stream.ssrc, NTPTime: ntpTime, RTPTime: uint32(now.Microseconds() * stream.clockRate / 1e6),
				PacketCount: stream.packetCount, OctetCount: stream.octetCount,
			})
		}
	}
	return reports
}
