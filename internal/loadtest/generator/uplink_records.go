package generator

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

// uplinkLog relates the outcomes of the emulated uplink to the packets that a session publishes.
type uplinkLog struct {
	lastDatagram datagramOutcome
	// missingPackets has the sender sequences of the camera's base-layer packets that were lost and have not passed since.
	missingPackets map[uint64]bool
	sentBytes      history.SentBytes
}

// datagramOutcome is what the uplink did with a datagram. Neither flag is set after a drop by its queue.
type datagramOutcome struct {
	deliveryTime                time.Duration
	isDelivered, isLostAtRandom bool
}

// ObserveSentPacket implements client.UplinkMonitor.
func (s *session) ObserveSentPacket(packet client.SentPacket) {
	switch packet.Reason {
	case client.SendFirstTransmission:
		s.sentBytes.MediaBytes += int64(packet.DatagramBytes)
	case client.SendRepair:
		s.sentBytes.RepairBytes += int64(packet.DatagramBytes)
	case client.SendProbe:
	}
	if outcome := s.lastDatagram; packet.Kind == signaling.SourceCamera && (outcome.isLostAtRandom || outcome.isDelivered && len(s.missingPackets) > 0) {
		s.recordTransmission(packet, outcome)
	}
}

func (s *session) recordTransmission(packet client.SentPacket, outcome datagramOutcome) {
	var descriptor vp9.Descriptor
	descriptorBytes, err := descriptor.Parse(packet.Payload)
	if err != nil {
		s.loop.reportError(err)
		return
	}
	stamp, isSynthetic := synthetic.ParseStamp(packet.Payload[descriptorBytes:])
	sequence := getSenderSequence(stamp)
	isFirstLoss := outcome.isLostAtRandom && packet.Reason == client.SendFirstTransmission
	if !isSynthetic || stamp.Layer > 0 || !isFirstLoss && !s.missingPackets[sequence] {
		return
	}
	record := history.UplinkTransmission{Number: stamp.Number, PacketIndex: stamp.PacketIndex, SentAt: s.now}
	if outcome.isDelivered {
		record.ArrivedAt = outcome.deliveryTime
		delete(s.missingPackets, sequence)
	} else {
		if s.missingPackets == nil {
			s.missingPackets = map[uint64]bool{}
		}
		s.missingPackets[sequence] = true
	}
	s.writeRecord(&record)
}

func (s *session) writeSentBytes() {
	if s.sentBytes != (history.SentBytes{}) {
		s.writeRecord(&s.sentBytes)
	}
}
