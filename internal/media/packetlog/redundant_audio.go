package packetlog

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/media/opus"
)

// maxRedundantBytes keeps a packet with redundancy within the path MTU that video needs.
const maxRedundantBytes = 1100

// AddRedundancy follows JoinAudio, and turns output into a RED packet that repeats the frames before it, if there are any.
// It repeats none from before the cursor's start, which the viewer may not have been allowed to hear.
func (c *Cursor) AddRedundancy(output *Output, storage *Packet, opusPayloadType uint8) {
	var blockStorage [opus.MaxRedundantCount]opus.Block
	blocks := listBlocks(blockStorage[:0], c.log, output.Packet, int(min(opus.MaxRedundantCount, output.Index-c.current.firstIndex)))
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
		if payloadBytes += len(entry.Payload); payloadBytes > maxRedundantBytes {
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
	var primaryStorage [maxRedundantBytes]byte
	primary := append(primaryStorage[:0], output.Packet.Payload...)
	payload := opus.AppendRedundant(storage.Payload[:0], opusPayloadType, blocks, primary)
	*storage = *output.Packet
	storage.Payload, output.Packet = payload, storage
}
