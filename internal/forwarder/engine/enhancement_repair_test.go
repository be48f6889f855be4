package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

func TestEnhancementPacketAndItsRetransmissionAreRepairedWithoutNACK(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	s.viewers[0].session.startEnhancementHistory()
	// The marker is on the top layer's last packet.
	ssrc, dropCount := s.viewers[0].session.slots[0].ssrc, uint32(0)
	s.dropsPacket = func(header rtpheader.Header) bool {
		if dropCount < 2 && header.Marker && header.SSRC == ssrc+dropCount {
			dropCount++
			return true
		}
		return false
	}
	s.runTicks(1000)
	require.EqualValues(t, 2, dropCount)
	require.EqualValues(t, 2, s.loop.counters.Retransmissions)
}

func TestReportLossesRepairsOnlyTheLatestTransmission(t *testing.T) {
	var history enhancementHistory
	for _, record := range []enhancementRecord{
		{transportSequence: 1, sequence: 101},                         // Its feedback is lost.
		{transportSequence: 2, sequence: 90, isRetransmission: true},  // Its feedback is lost.
		{transportSequence: 3, sequence: 102},                         // Received.
		{transportSequence: 4, sequence: 103},                         // Lost.
		{transportSequence: 5, sequence: 104},                         // Lost, and repaired after a NACK.
		{transportSequence: 6, sequence: 104, isRetransmission: true}, // Received.
	} {
		record.isPending = true
		history.recordPacket(record)
	}
	var recorder twcc.Recorder
	recorder.RecordPacket(time.Second, 3)
	recorder.RecordPacket(time.Second, 6)
	var repaired []uint16
	for feedback, repeatCount := recorder.AppendFeedback(nil, 7, 0), 0; repeatCount < 2; repeatCount++ {
		history.reportLosses(feedback, func(record enhancementRecord) { repaired = append(repaired, record.sequence) })
	}
	require.Equal(t, []uint16{101, 90, 103}, repaired)
}
