package client

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/pion/rtcp"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const rtcpHeaderBytes = 4

var errRTCPIndexExhausted = errors.New("the transport has used all SRTCP indexes of its key")

// sendRTCP encrypts compound in place, so it should have spare capacity.
func (t *transport) sendRTCP(compound []byte) {
	if t.nextRTCPIndex == srtp.MaxRTCPIndex {
		// A further packet would repeat a nonce. runCheckTimers replaces the transport.
		return
	}
	t.nextRTCPIndex++
	t.media.host.SendDatagram(t.remote, t.outbound.SealRTCP(compound, t.nextRTCPIndex))
}

func (t *transport) sendRTCPPacket(packet rtcp.Packet) {
	// Marshal fails only for more NACK pairs than a reorder buffer can produce.
	if compound, err := packet.Marshal(); err == nil {
		t.sendRTCP(compound)
	}
}

func (t *transport) sendTransportFeedback() {
	buffer := datagramBuffers.Get().(*datagramBuffer)
	for arrivals := t.receiver.arrivals; arrivals.HasPending(); {
		t.sendRTCP(arrivals.AppendFeedback(buffer[:0], feedbackSSRC, t.receiver.ssrcBase+signaling.FirstVideoSlotSSRC))
	}
	datagramBuffers.Put(buffer)
}

func (t *transport) sendNACK(ssrc uint32, sequences []uint16) {
	t.sendRTCPPacket(&rtcp.TransportLayerNack{SenderSSRC: feedbackSSRC, MediaSSRC: t.receiver.ssrcBase + ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(sequences)})
}

func (t *transport) sendPLI(ssrc uint32) {
	t.sendRTCPPacket(&rtcp.PictureLossIndication{SenderSSRC: feedbackSSRC, MediaSSRC: t.receiver.ssrcBase + ssrc})
}

// sendBye keeps the forwarder from taking the client's silence for a partition.
func (t *transport) sendBye() {
	if t.state == TransportConnected {
		t.sendRTCPPacket(&rtcp.Goodbye{Sources: []uint32{feedbackSSRC}})
	}
}

func (t *transport) handleRTCP(now time.Duration, datagram []byte) {
	compound, index, err := t.receiver.inbound.OpenRTCP(datagram)
	if err != nil || !t.receiver.acceptRTCPIndex(binary.BigEndian.Uint32(compound[rtcpHeaderBytes:]), index) {
		return
	}
	t.checker.recordArrival(now)
	for len(compound) >= rtcpHeaderBytes {
		packetBytes := rtcpHeaderBytes + 4*int(binary.BigEndian.Uint16(compound[2:]))
		if packetBytes > len(compound) {
			return
		}
		t.observeSenderReport(now, compound[:packetBytes])
		if t.sender != nil {
			t.sender.handleRTCPPacket(now, compound[:packetBytes])
		}
		compound = compound[packetBytes:]
	}
}

func (r *receiver) acceptRTCPIndex(ssrc, index uint32) bool {
	window := r.rtcpWindows[ssrc]
	if window == nil {
		if r.rtcpWindows == nil {
			r.rtcpWindows = make(map[uint32]*srtp.ReplayWindow)
		}
		window = new(srtp.ReplayWindow)
		r.rtcpWindows[ssrc] = window
	}
	return window.AcceptIndex(uint64(index))
}

func (s *sender) handleRTCPPacket(now time.Duration, packet []byte) {
	if twcc.IsFeedback(packet) {
		s.handleTransportFeedback(now, packet)
		return
	}
	if report, _, _ := rtcppacket.SplitCompound(packet); report.Kind == rtcppacket.KindReferenceTime {
		s.audio.referenceTime = &referenceTime{report.MediaSSRC, report.GetReferenceTime(), now}
		for index := range s.video {
			s.video[index].referenceTime = s.audio.referenceTime
		}
		return
	}
	parsed, err := rtcp.Unmarshal(packet)
	if err != nil {
		return
	}
	switch feedback := parsed[0].(type) {
	case *rtcp.PictureLossIndication:
		if stream := s.findVideoStream(feedback.MediaSSRC); stream != nil {
			stream.isKeyframeRequested = true
		}
	case *rtcp.ReceiverEstimatedMaximumBitrate:
		for _, ssrc := range feedback.SSRCs {
			if stream := s.findVideoStream(ssrc); stream != nil {
				stream.rateLimitKbps = max(int(feedback.Bitrate/1000), 1)
			}
		}
	case *rtcp.TransportLayerNack:
		stream := s.findVideoStream(feedback.MediaSSRC)
		for _, pair := range feedback.Nacks {
			for sequence := range pair.Range {
				if stream != nil {
					s.retransmitPacket(now, stream, sequence)
				} else if feedback.MediaSSRC == s.audio.ssrc {
					s.retransmitAudio(now, sequence)
				}
			}
		}
	}
}
