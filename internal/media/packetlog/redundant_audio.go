package packetlog

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/media/opus"
)

// maxAudioPayloadBytes keeps a packet with several frames within the path MTU that video needs.
const maxAudioPayloadBytes = 1100

// minRedundantCount is the number of frames from which a packet repeats no further packet before them.
const minRedundantCount = 3

// AddRedundancy follows JoinAudio, and turns output into a RED packet that repeats the frames before it, if there are any.
// It repeats none from before the cursor's start, which the viewer may not have been allowed to hear.
func (c *Cursor) AddRedundancy(output *Output, storage *Packet, opusPayloadType uint8) {
	var blockStorage [opus.MaxRedundantCount]opus.Block
	frameCount := 0
	for index := output.Index; index > c.current.firstIndex && frameCount < minRedundantCount; index-- {
		frameCount += 1 + int(c.GetAudioRecord(index-1).joinedCount)
	}
	blocks := listBlocks(blockStorage[:0], c.log, output.Packet, min(frameCount, opus.MaxRedundantCount))
	c.GetAudioRecord(output.Index).RedundantCount = uint8(len(blocks))
	wrapRedundant(blocks, output, storage, opusPayloadType)
}

// listBlocks appends up to maxCount consecutive entries of log that precede primary, oldest first.
func listBlocks(blocks []opus.Block, log *Log, primary *Packet, maxCount int) []opus.Block {
	for payloadBytes := len(primary.Payload); len(blocks) < maxCount; {
		entry := log.findEntry(int64(primary.Sequence) - int64(len(blocks)) - 1)
		if entry == nil || len(entry.Payload) == 0 || len(entry.Payload) > opus.MaxBlockBytes || primary.Timestamp-entry.Timestamp > opus.MaxBlockAge {
			break
		}
		if payloadBytes += len(entry.Payload); payloadBytes > maxAudioPayloadBytes {
			break
		}
		blocks = append(blocks, opus.Block{Payload: entry.Payload, Age: primary.Timestamp - entry.Timestamp})
	}
	slices.Reverse(blocks)
	return blocks
}

// wrapRedundant replaces the packet of output, which may be storage, with a RED packet in storage. Without blocks it does nothing.
func wrapRedundant(blocks []opus.Block, output *Output, storage *Packet, opusPayloadType uint8) {
	if len(blocks) == 0 {
		return
	}
	var primaryStorage [maxAudioPayloadBytes]byte
	primary := append(primaryStorage[:0], output.Packet.Payload...)
	payload := opus.AppendRedundant(storage.Payload[:0], opusPayloadType, blocks, primary)
	*storage = *output.Packet
	storage.Payload, output.Packet = payload, storage
}
