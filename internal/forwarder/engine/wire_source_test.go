package engine

import (
	"encoding/binary"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

// lostDelay is the result of wireSource.computeDelay for a lost packet.
const lostDelay = time.Hour

// wireStamp ends each payload. No forwarder rewrites it.
type wireStamp struct {
	CaptureTime time.Duration
	// PacketNumber counts the packets of the source, across its encodings and transports.
	PacketNumber    uint32
	Layer           uint8
	IsFirst, IsLast bool
	IsKeyframe      bool
}

var wireStampBytes = binary.Size(wireStamp{})

func parseWireStamp(payload []byte) (stamp wireStamp) {
	_, _ = binary.Decode(payload[len(payload)-wireStampBytes:], binary.BigEndian, &stamp)
	return stamp
}

// wireSource is an encoder that answers NACKs and keyframe requests, also those of an earlier transport.
type wireSource struct {
	client *wireClient
	id     uint32
	// isOn is the roster's state, and isPaused the encoder's. A paused encoder still answers keyframe requests.
	isOn, isPaused, isAudio, needsKeyframe bool
	interval, nextTime                     time.Duration
	// With announcesLayers, delta pictures have a scalability structure too.
	isKSVC, announcesLayers bool
	// clockDelay is the time for which the timestamps have stood still.
	clockDelay time.Duration
	// frameBytes has the payload size of each layer's frame.
	frameBytes []int
	// keyframeBytes is the least payload size of a keyframe's layers.
	keyframeBytes int
	audioLevel    uint8
	encodings     []*wireEncoding
	// computeDelay, if set, returns the uplink delay of a packet.
	computeDelay func(stamp wireStamp, isRepair bool) time.Duration

	// transportSequenceID, if set, adds that header extension.
	transportSequenceID uint8
	transportSequence   uint16

	packetCount          uint32
	keyframeRequestCount int
}

type wireEncoding struct {
	ssrc                uint32
	nextIndex, rtxIndex uint64
	pictureID           uint16
	history             map[uint16]wirePacket
}

type wirePacket struct {
	header  rtpheader.Header
	index   uint64
	payload []byte
}

// addSource precedes connectTo. An encodingCount above 1 selects simulcast.
func (c *wireClient) addSource(kind signaling.SourceKind, encodingCount int) *wireSource {
	s := &wireSource{
		client: c, id: uint32(signaling.MakeSourceID(uint32(c.index+1), kind)), isOn: true, needsKeyframe: true,
		interval: 35 * time.Millisecond, frameBytes: layerFrameBytes[:], audioLevel: 30,
	}
	if s.isAudio = kind == signaling.SourceMicrophone; s.isAudio {
		s.interval, s.frameBytes, s.needsKeyframe = audioFrameDuration, []int{80}, false
	} else if kind == signaling.SourceScreen {
		s.interval, s.frameBytes = 200*time.Millisecond, []int{3000}
	}
	var streams []*clusterpb.UplinkStream
	for index := range uint32(encodingCount) {
		stream := &clusterpb.UplinkStream{Kind: uint32(kind), Ssrc: 100*uint32(kind+1) + 2*index}
		if !s.isAudio {
			stream.RtxSsrc = stream.Ssrc + 1
		}
		streams, s.encodings = append(streams, stream), append(s.encodings, &wireEncoding{ssrc: stream.Ssrc, nextIndex: 1000, history: map[uint16]wirePacket{}})
	}
	streams[0].UpperEncodings = streams[1:]
	c.sources, c.parameters.UplinkStreams = append(c.sources, s), append(c.parameters.UplinkStreams, streams[0])
	return s
}

func (s *wireSource) setEnabled(isOn bool) {
	s.isOn = isOn
	s.client.meeting.syncRoutes()
}

func (s *wireSource) sendDueFrame() {
	if s.client.meeting.now >= s.nextTime && (!s.isPaused || s.needsKeyframe) {
		s.sendFrame()
	}
}

func (s *wireSource) sendFrame() {
	const maxPacketBytes, unjoinableCode = 1100, 1
	now, isKeyframe := s.client.meeting.now, s.needsKeyframe
	s.nextTime, s.needsKeyframe = now+s.interval, false
	for layer, frameBytes := range s.frameBytes {
		if isKeyframe {
			frameBytes = max(frameBytes, s.keyframeBytes)
		}
		encodingIndex := min(layer, len(s.encodings)-1)
		encoding, partCount := s.encodings[encodingIndex], (frameBytes+maxPacketBytes-1)/maxPacketBytes
		if layer == encodingIndex {
			encoding.pictureID++
		}
		for part := range partCount {
			s.packetCount++
			stamp := wireStamp{now, s.packetCount, uint8(layer), part == 0, part == partCount-1, isKeyframe}
			descriptor := vp9.Descriptor{
				PictureID: encoding.pictureID, SpatialLayer: uint8(layer - encodingIndex), InterPicturePredicted: !isKeyframe,
				StartOfFrame: stamp.IsFirst, EndOfFrame: stamp.IsLast, NotReferencedByUpperLayer: s.isKSVC && !isKeyframe,
			}
			if (isKeyframe || s.announcesLayers) && layer == 0 && stamp.IsFirst && len(s.encodings) == 1 {
				descriptor.SpatialLayerCount = uint8(len(s.frameBytes))
			}
			header := rtpheader.Header{
				SSRC: encoding.ssrc, PayloadType: s.client.getUplinkPayloadType(wireVP9Type), Timestamp: s.getVideoTimestamp(encodingIndex),
				Marker: stamp.IsLast && (len(s.encodings) > 1 || layer == len(s.frameBytes)-1),
			}
			payload := descriptor.Append(nil)
			if s.isAudio {
				header = rtpheader.Header{SSRC: encoding.ssrc, PayloadType: s.client.getUplinkPayloadType(wireOpusType), Timestamp: uint32((now - s.clockDelay).Milliseconds() * 48), AudioLevel: s.audioLevel}
				payload = []byte{opus.SpeechTOC | unjoinableCode}
			}
			payload = append(payload, make([]byte, max(frameBytes/partCount-len(payload)-wireStampBytes, 0))...)
			payload, _ = binary.Append(payload, binary.BigEndian, stamp)
			packet := wirePacket{header, encoding.nextIndex, payload}
			encoding.history[uint16(packet.index)], encoding.nextIndex = packet, packet.index+1
			s.sendPacket(packet, false)
		}
	}
}

func (s *wireSource) getVideoTimestamp(encodingIndex int) uint32 {
	return uint32((s.client.meeting.now-s.clockDelay).Milliseconds()*90) + uint32(encodingIndex)<<30
}

func (s *wireSource) sendPacket(packet wirePacket, isRepair bool) {
	var delay time.Duration
	if s.computeDelay != nil {
		delay = s.computeDelay(parseWireStamp(packet.payload), isRepair)
	}
	s.transportSequence++
	packet.header.SequenceNumber, packet.header.TransportSequence = uint16(packet.index), s.transportSequence
	datagram := append(packet.header.AppendUplink(nil, rtpheader.ExtensionIDs{AudioLevel: wireExtensionIDs.AudioLevel, TransportSequence: s.transportSequenceID}), packet.payload...)
	s.client.sendDatagram(s.client.cipher.SealRTP(datagram, rtpheader.UplinkBytes, packet.index), delay)
}

func (s *wireSource) retransmitPacket(encoding *wireEncoding, sequence uint16) {
	packet, isStored := encoding.history[sequence]
	if !isStored || encoding.nextIndex-packet.index > 1<<15 {
		return
	}
	if !s.isAudio {
		encoding.rtxIndex++
		packet.header.SSRC, packet.header.PayloadType, packet.index = encoding.ssrc+1, packet.header.PayloadType+1, encoding.rtxIndex
		packet.payload = append(binary.BigEndian.AppendUint16(nil, sequence), packet.payload...)
	}
	s.sendPacket(packet, true)
}

func (s *wireSource) handleRequest(request rtcppacket.Packet) {
	for index, encoding := range s.encodings {
		switch {
		case encoding.ssrc != request.MediaSSRC:
		case request.Kind == rtcppacket.KindKeyframeRequest && index == 0:
			s.needsKeyframe, s.keyframeRequestCount = true, s.keyframeRequestCount+1
		case request.Kind == rtcppacket.KindNACK:
			for sequence := range request.IterateLostSequences {
				s.retransmitPacket(encoding, sequence)
			}
		}
	}
}
