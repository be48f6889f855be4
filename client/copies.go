package client

import "time"

const (
	// copyHeadroom is the rate that the estimate must have left beside the layers and their copies, relative to the layers' rate.
	copyHeadroom = 0.5
	// maxCopyAge is the age of a packet from which a copy is no faster than a requested retransmission.
	maxCopyAge = 200 * time.Millisecond
	// Above maxRepairRoundTripTime, every requested retransmission misses its picture's deadline. So do
	// those of a whole round trip before the first loss is reported, and copies cannot wait for that report.
	maxRepairRoundTripTime = 400 * time.Millisecond
	// maxCopyCount leaves 1 of 37,000 packets to a request at 3% loss.
	maxCopyCount = 2
)

// computeCopyCount returns how often each packet is repeated unasked.
func (s *sender) computeCopyCount(now time.Duration) (copyCount int) {
	if s.transport.checker.roundTripTime > maxRepairRoundTripTime && !s.controller.IsRecovering(now) {
		copyCount = maxCopyCount
	} else if s.controller.NeedsProtection(now) {
		copyCount = 1
	}
	for copyCount > 0 && !s.controller.HasHeadroom(float32(1+copyCount)+copyHeadroom) {
		copyCount--
	}
	return copyCount
}

// sendCopies repeats the packets of earlier bursts. Each copy of a packet leaves with another burst.
func (s *sender) sendCopies(now time.Duration, stream *videoStream) {
	endIndex := stream.firstIndex + uint64(stream.sentCount)
	for copyIndex := range s.computeCopyCount(now) {
		nextIndex := &stream.nextCopyIndexes[copyIndex]
		startIndex := max(*nextIndex, stream.firstIndex)
		for *nextIndex = startIndex; *nextIndex < endIndex; *nextIndex++ {
			packet := stream.packets[*nextIndex-stream.firstIndex]
			if packet.sendTime == now || s.controller.GetSendBudget(now) <= 0 {
				break
			}
			if now-packet.sendTime < maxCopyAge {
				s.sendRTX(now, stream, uint16(*nextIndex), packet)
			}
		}
		endIndex = startIndex
	}
}
