package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newRecordingBuffer() (*reorderBuffer, *[]uint64) {
	var delivered []uint64
	return &reorderBuffer{deliverPacket: func(_ time.Duration, packet mediaPacket) { delivered = append(delivered, packet.index) }}, &delivered
}

func addPackets(buffer *reorderBuffer, now time.Duration, indexes ...uint64) {
	for _, index := range indexes {
		buffer.addPacket(now, mediaPacket{index: index})
	}
}

func TestRetransmissionFillsGapAcrossRollover(t *testing.T) {
	buffer, delivered := newRecordingBuffer()
	addPackets(buffer, 0, 65534, 65537, 65537, 65534)
	require.Equal(t, []uint16{65535, 0}, buffer.expireGaps(0))

	addPackets(buffer, 0, 65536, 65535, 65535)
	require.Equal(t, []uint64{65534, 65535, 65536, 65537}, *delivered)
	require.Empty(t, buffer.expireGaps(0))
}

func TestOnlyExpiredGapsAreSkipped(t *testing.T) {
	buffer, delivered := newRecordingBuffer()
	addPackets(buffer, 0, 1, 3, 4, 6)
	addPackets(buffer, time.Millisecond, 8)
	require.Equal(t, []uint16{2, 5, 7}, buffer.expireGaps(repairTimeout-1))

	require.Equal(t, []uint16{7}, buffer.expireGaps(repairTimeout))
	addPackets(buffer, repairTimeout, 2, 7)
	require.Equal(t, []uint64{1, 3, 4, 6, 7, 8}, *delivered)
}
