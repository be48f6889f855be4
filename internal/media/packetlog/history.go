package packetlog

// sequenceBlockBits divides a log's sequence numbers into blocks, of which any two adjacent ones differ in their low 16 bits.
const sequenceBlockBits = 15

// sentRange restores the extended sequence numbers of a mapping's sentPackets, which keep only 16 bits
// to save memory. A sender may skip any number of sequence numbers between two of them.
type sentRange struct {
	// blockIndex is the first index in the block of newestSequence, and oldestIndex the first in the block before.
	// Earlier packets are over maxCapacity behind, so they have left the log.
	oldestIndex, blockIndex uint64
	newestSequence          uint32
}

func (r *sentRange) addPacket(index uint64, sequence uint32) {
	if blockStep := sequence>>sequenceBlockBits - r.newestSequence>>sequenceBlockBits; blockStep == 1 {
		r.oldestIndex, r.blockIndex = r.blockIndex, index
	} else if blockStep > 1 {
		r.oldestIndex, r.blockIndex = index, index
	}
	r.newestSequence = sequence
}

// findSentPacket returns the video packet that source has sent with one of the last historyLength indexes, or nil if it has left the log.
func (r *rewriter) findSentPacket(source *mapping, index uint64) *Packet {
	if sequence, isKnown := r.findSentSequence(source, index); isKnown {
		return source.log.FindPacket(sequence)
	}
	return nil
}

func (r *rewriter) findSentSequence(source *mapping, index uint64) (sequence uint32, isKnown bool) {
	if index < source.sent.oldestIndex {
		return 0, false
	}
	distance := uint16(source.sent.newestSequence) - r.history[index%historyLength].sequence
	return source.sent.newestSequence - uint32(distance), true
}
