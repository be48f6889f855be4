// Package twcc writes and parses transport-wide congestion control feedback
// (draft-holmer-rmcat-transport-wide-cc-extensions-01) without allocating.
package twcc

import "time"

const (
	// PacketType and Format identify transport-wide feedback in an RTCP header.
	PacketType = 205
	Format     = 15

	// FeedbackInterval is how often a receiver should send feedback while packets arrive. A shorter
	// interval shortens the sender's reaction time and costs it one more datagram to read.
	FeedbackInterval = 60 * time.Millisecond

	// ReferenceTimePeriod is the period after which the arrival times of parsed feedback wrap.
	ReferenceTimePeriod = (1 << 24) * ticksPerReferenceUnit * tick

	// tick is the unit of receive deltas. The reference time counts 64 ms units.
	tick                  = 250 * time.Microsecond
	ticksPerReferenceUnit = 256

	// headerBytes covers the RTCP header, both SSRCs and the fixed feedback fields.
	headerBytes = 20

	rtcpVersion = 2
	paddingBit  = 0x20
)

// Packet status symbols. The value is also the size of the packet's receive delta in bytes.
const (
	symbolNotReceived = 0
	symbolSmallDelta  = 1
	symbolLargeDelta  = 2
)

// Packet status chunk layout.
const (
	vectorChunkBit       = 0x8000
	twoBitSymbolsBit     = 0x4000
	maxRunLength         = 0x1fff
	runSymbolShift       = 13
	oneBitSymbolsPerWord = 14
	twoBitSymbolsPerWord = 7
)

// IsFeedback reports whether the RTCP packet at the start of packet is transport-wide feedback.
func IsFeedback(packet []byte) bool {
	return len(packet) >= 2 && packet[0]>>6 == rtcpVersion && packet[0]&0x1f == Format && packet[1] == PacketType
}
