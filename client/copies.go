package client

import "time"

const (
	// copyHeadroom is the least ratio of the estimate to the layers' rate at which packets are sent twice.
	copyHeadroom = 2.5
	// maxCopyAge is the age of a packet from which a copy is no faster than a requested retransmission.
	maxCopyAge = 200 * time.Millisecond
)

// sendCopies repeats the packets of earlier bursts once, on a lossy uplink whose requested retransmissions are late.
func (s *sender) sendCopies(now time.Duration, stream *videoStream) {
	if !s.controller.NeedsProtection(now) || !s.controller.HasHeadroom(copyHeadroom) {
		return
	}
	endIndex := stream.firstIndex + uint64(stream.sentCount)
	for stream.nextCopyIndex = max(stream.nextCopyIndex, stream.firstIndex); stream.nextCopyIndex < endIndex; stream.nextCopyIndex++ {
		packet := stream.packets[stream.nextCopyIndex-stream.firstIndex]
		if packet.sendTime == now || s.controller.GetSendBudget(now) <= 0 {
			return
		}
		if now-packet.sendTime < maxCopyAge {
			s.sendRTX(now, stream, uint16(stream.nextCopyIndex), packet)
		}
	}
}
