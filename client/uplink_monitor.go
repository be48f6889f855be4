package client

import "github.com/galewood-learning/galemeet/api/signaling"

// UplinkMonitor is an optional interface of a Host, which cannot read the encrypted datagrams.
type UplinkMonitor interface {
	// ObserveSentPacket describes the RTP packet of the preceding call of Host.SendDatagram.
	ObserveSentPacket(packet SentPacket)
}

// SendReason is why an RTP packet was sent.
type SendReason uint8

// The values of SendReason.
const (
	SendFirstTransmission SendReason = iota
	// SendRepair is a retransmission, requested or not.
	SendRepair
	// SendProbe is a duplicate that serves as padding, to measure the uplink.
	SendProbe
)

// SentPacket is one transmission of a published packet.
type SentPacket struct {
	// Payload is a video packet's descriptor and data, and nil for audio. It is valid only during the call.
	Payload       []byte
	DatagramBytes int
	Kind          signaling.SourceKind
	Reason        SendReason
}

func (s *sender) reportAudioPacket(datagramBytes int, reason SendReason) {
	s.reportPacket(SentPacket{DatagramBytes: datagramBytes, Kind: signaling.SourceMicrophone, Reason: reason})
}

func (s *sender) reportVideoPacket(stream *videoStream, packet *outgoingPacket, datagramBytes int, reason SendReason) {
	kind := signaling.SourceCamera
	if stream != &s.video[getVideoIndex(kind)] {
		kind = signaling.SourceScreen
	}
	s.reportPacket(SentPacket{Payload: packet.payload, DatagramBytes: datagramBytes, Kind: kind, Reason: reason})
}

func (s *sender) reportPacket(packet SentPacket) {
	if monitor, isMonitored := s.transport.media.host.(UplinkMonitor); isMonitored {
		monitor.ObserveSentPacket(packet)
	}
}
