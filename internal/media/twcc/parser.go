package twcc

import (
	"encoding/binary"
	"errors"
	"time"
)

// Errors of Parser.Reset.
var (
	ErrNotFeedback    = errors.New("twcc: RTCP packet is not transport-wide feedback")
	ErrTruncated      = errors.New("twcc: feedback is shorter than its length, chunks or deltas require")
	ErrReservedSymbol = errors.New("twcc: feedback uses the reserved packet status symbol 3")
)

// Status is the receiver's report on one packet.
type Status struct {
	// Arrival is on the receiver's clock, modulo ReferenceTimePeriod. It is valid if IsReceived.
	Arrival    time.Duration
	Sequence   uint16
	IsReceived bool
}

// Parser iterates over the packet statuses of one feedback packet, which it does not copy.
type Parser struct {
	chunks, deltas []byte
	arrival        time.Duration
	remainingCount int
	// chunk is the current chunk, and chunkRemainingCount the number of its unread symbols.
	chunk               uint16
	chunkRemainingCount int
	sequence            uint16
}

// Reset validates the RTCP packet at the start of packet and positions the parser before its first
// status. Bytes after the packet's declared length are ignored. After an error there is no status.
func (p *Parser) Reset(packet []byte) error {
	*p = Parser{}
	if !IsFeedback(packet) {
		return ErrNotFeedback
	}
	if len(packet) < headerBytes {
		return ErrTruncated
	}
	length := 4 * (int(binary.BigEndian.Uint16(packet[2:])) + 1)
	if length < headerBytes || length > len(packet) {
		return ErrTruncated
	}
	statusCount := int(binary.BigEndian.Uint16(packet[14:]))
	body := packet[headerBytes:length]
	chunkBytes, err := validateChunks(body, statusCount)
	if err != nil {
		return err
	}
	*p = Parser{
		chunks:         body[:chunkBytes],
		deltas:         body[chunkBytes:],
		arrival:        time.Duration(binary.BigEndian.Uint32(packet[16:])>>8) * ticksPerReferenceUnit * tick,
		remainingCount: statusCount,
		sequence:       binary.BigEndian.Uint16(packet[12:]),
	}
	return nil
}

// ReadRange returns the first sequence number and the number of statuses that feedback declares, or zeros if its header is truncated.
func ReadRange(packet []byte) (first, count uint16) {
	if len(packet) < headerBytes {
		return 0, 0
	}
	return binary.BigEndian.Uint16(packet[12:]), binary.BigEndian.Uint16(packet[14:])
}

// GetNextSequence returns the sequence number of the status that Next returns next.
func (p *Parser) GetNextSequence() uint16 { return p.sequence }

// GetRemainingCount returns the number of statuses that Next has not returned yet.
func (p *Parser) GetRemainingCount() int { return p.remainingCount }

// Next returns the next status in sequence order, or false after the last one.
func (p *Parser) Next() (Status, bool) {
	if p.remainingCount == 0 {
		return Status{}, false
	}
	for p.chunkRemainingCount == 0 {
		p.chunk, p.chunks = binary.BigEndian.Uint16(p.chunks), p.chunks[2:]
		p.chunkRemainingCount = countSymbols(p.chunk)
	}
	p.remainingCount--
	p.chunkRemainingCount--
	symbol := getSymbol(p.chunk, p.chunkRemainingCount)
	switch symbol {
	case symbolSmallDelta:
		p.arrival += time.Duration(p.deltas[0]) * tick
	case symbolLargeDelta:
		p.arrival += time.Duration(int16(binary.BigEndian.Uint16(p.deltas))) * tick
	}
	p.deltas = p.deltas[symbol:]
	p.sequence++
	return Status{Arrival: p.arrival, Sequence: p.sequence - 1, IsReceived: symbol != symbolNotReceived}, true
}

// validateChunks checks that body holds chunks for statusCount packets and all their deltas, and
// returns the size of the chunks.
func validateChunks(body []byte, statusCount int) (int, error) {
	chunkBytes, deltaBytes := 0, 0
	for statusCount > 0 {
		if chunkBytes+2 > len(body) {
			return 0, ErrTruncated
		}
		chunk := binary.BigEndian.Uint16(body[chunkBytes:])
		chunkBytes += 2
		symbolCount := countSymbols(chunk)
		usedCount := min(symbolCount, statusCount)
		statusCount -= usedCount
		distinctCount, repeatCount := usedCount, 1
		if chunk&vectorChunkBit == 0 {
			distinctCount, repeatCount = 1, usedCount
		}
		for index := range distinctCount {
			symbol := getSymbol(chunk, symbolCount-1-index)
			if symbol > symbolLargeDelta {
				return 0, ErrReservedSymbol
			}
			deltaBytes += symbol * repeatCount
		}
	}
	if chunkBytes+deltaBytes > len(body) {
		return 0, ErrTruncated
	}
	return chunkBytes, nil
}

func countSymbols(chunk uint16) int {
	switch {
	case chunk&vectorChunkBit == 0:
		return int(chunk & maxRunLength)
	case chunk&twoBitSymbolsBit == 0:
		return oneBitSymbolsPerWord
	default:
		return twoBitSymbolsPerWord
	}
}

// getSymbol returns the symbol of chunk that is followed by followingCount more symbols.
func getSymbol(chunk uint16, followingCount int) int {
	switch {
	case chunk&vectorChunkBit == 0:
		return int(chunk >> runSymbolShift)
	case chunk&twoBitSymbolsBit == 0:
		return int(chunk >> followingCount & 1)
	default:
		return int(chunk >> (2 * followingCount) & 3)
	}
}
