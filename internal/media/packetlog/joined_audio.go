package packetlog

import "github.com/galewood-learning/galemeet/internal/media/opus"

// maxJoinedFrameCount frames of 20 ms are the longest Opus packet.
const maxJoinedFrameCount = 6

// JoinAudio adds the frames that wait behind output, which ReadPacket has just filled, to the same RTP
// packet. That saves their datagrams and delays nothing. storage holds the result and is reused.
func (c *Cursor) JoinAudio(output *Output, storage *Packet) {
	record, last := c.GetAudioRecord(output.Index), output.Packet
	for payloadBytes := len(last.Payload); record.joinedCount < maxJoinedFrameCount-1 && c.next < c.log.head; c.next++ {
		next := c.log.findEntry(c.next)
		payloadBytes += len(next.Payload)
		if payloadBytes >= maxAudioPayloadBytes || next.Marker || next.Timestamp-last.Timestamp != opus.FrameTicks || !opus.CanJoin(last.Payload, next.Payload) {
			break
		}
		record.joinedCount++
		last, c.position = next, c.log.GetPosition(next)
		c.lastArrivalTime, c.lastTimestamp = next.ArrivalTime, c.lastTimestamp+opus.FrameTicks
	}
	joinFrames(c.log, record.joinedCount, output, storage)
}

// joinFrames replaces the packet of output with one that also holds the joinedCount entries of log after it.
func joinFrames(log *Log, joinedCount uint8, output *Output, storage *Packet) {
	if joinedCount == 0 {
		return
	}
	payloads := make([][]byte, 0, maxJoinedFrameCount)
	for offset := range uint32(joinedCount) + 1 {
		entry := log.FindPacket(output.Packet.Sequence + offset)
		payloads, output.Position = append(payloads, entry.Payload), log.GetPosition(entry)
	}
	payload := opus.AppendJoined(storage.Payload[:0], payloads)
	*storage = *output.Packet
	storage.Payload, output.Packet = payload, storage
}
