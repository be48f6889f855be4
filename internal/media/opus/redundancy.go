package opus

import "encoding/binary"

// MaxRedundantCount is the most earlier packets that one RED payload (RFC 2198) repeats.
const MaxRedundantCount = 6

const (
	blockHeaderBytes = 4
	moreBlocksFlag   = 0x80
	lengthBitCount   = 10
	// MaxBlockBytes and MaxBlockAge, in RTP timestamp units, are the limits of a block header's fields.
	MaxBlockBytes = 1<<lengthBitCount - 1
	MaxBlockAge   = 1<<14 - 1
)

// Block is an earlier packet in a RED payload.
type Block struct {
	Payload []byte
	// Age is the primary packet's timestamp minus the block's.
	Age uint32
}

// AppendRedundant appends a RED payload with blocks, oldest first, and primary. All have the Opus payloadType.
func AppendRedundant(buffer []byte, payloadType uint8, blocks []Block, primary []byte) []byte {
	for _, block := range blocks {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(moreBlocksFlag|payloadType)<<24|block.Age<<lengthBitCount|uint32(len(block.Payload)))
	}
	buffer = append(buffer, payloadType)
	for _, block := range blocks {
		buffer = append(buffer, block.Payload...)
	}
	return append(buffer, primary...)
}

// SplitRedundant appends the blocks of a RED payload to blocks, and returns its primary packet, which is nil if payload is truncated.
func SplitRedundant(blocks []Block, payload []byte) (_ []Block, primary []byte) {
	headerBytes := 0
	for headerBytes < len(payload) && payload[headerBytes]&moreBlocksFlag != 0 {
		headerBytes += blockHeaderBytes
	}
	if headerBytes >= len(payload) {
		return nil, nil
	}
	primary = payload[headerBytes+1:]
	for offset := 0; offset < headerBytes; offset += blockHeaderBytes {
		header := binary.BigEndian.Uint32(payload[offset:])
		length := int(header & MaxBlockBytes)
		if length > len(primary) {
			return nil, nil
		}
		blocks, primary = append(blocks, Block{primary[:length], header >> lengthBitCount & MaxBlockAge}), primary[length:]
	}
	return blocks, primary
}
