package client

import "time"

const (
	// copyHeadroom is the least ratio of the estimate to the rate of the layers and their copies.
	copyHeadroom = 1.25
	// maxCopyCount applies where no requested retransmission is in time, so that the loss of a packet and of its copy would freeze all viewers.
	maxCopyCount = 2
	// maxCopyAge is the age of a packet from which a copy is no faster than a requested retransmission.
	maxCopyAge = 200 * time.Millisecond
)

// sendCopies repeats the packets of earlier bursts, on a lossy uplink whose requested retransmissions are late.
func (s *sender) sendCopies(now time.Duration, stream *videoStream) {
	if !s.controller.NeedsProtection(now) {
		return
	}
	endIndex := stream.firstIndex + uint64(stream.sentCount)
	for copyIndex := range stream.nextCopyIndexes {
		if !s.controller.HasHeadroom(copyHeadroom*float32(copyIndex+2)) || copyIndex > 0 && !s.controller.DependsOnProtection(now) {
			return
		}
		next := &stream.nextCopyIndexes[copyIndex]
		// Each copy follows the previous one by a burst, so that one run of losses does not take both.
		followingEndIndex := *next
		for *next = max(*next, stream.firstIndex); *next < endIndex; *next++ {
			packet := stream.packets[*next-stream.firstIndex]
			if packet.sendTime == now {
				break
			}
			if s.controller.GetSendBudget(now) <= 0 {
				return
			}
			if now-packet.sendTime < maxCopyAge {
				s.sendRTX(now, stream, uint16(*next), packet)
			}
		}
		endIndex = followingEndIndex
	}
}
