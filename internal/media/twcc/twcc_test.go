package twcc

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func parseStatuses(t *testing.T, packet []byte) (statuses []Status) {
	t.Helper()
	var parser Parser
	require.NoError(t, parser.Reset(packet))
	for status, ok := parser.Next(); ok; status, ok = parser.Next() {
		statuses = append(statuses, status)
	}
	return statuses
}

func drainStatuses(t *testing.T, recorder *Recorder) (statuses []Status) {
	t.Helper()
	for recorder.HasPending() {
		packet := recorder.AppendFeedback(nil, 1, 2)
		require.LessOrEqual(t, len(packet), MaxFeedbackBytes)
		statuses = append(statuses, parseStatuses(t, packet)...)
	}
	return statuses
}

// listArrivalsWithPion decodes the arrival times of the received packets with an independent parser.
func listArrivalsWithPion(t *testing.T, packet []byte) (arrivals []time.Duration) {
	t.Helper()
	packets, err := rtcp.Unmarshal(packet)
	require.NoError(t, err)
	feedback := packets[0].(*rtcp.TransportLayerCC)
	arrival := time.Duration(feedback.ReferenceTime) * 64 * time.Millisecond
	for _, delta := range feedback.RecvDeltas {
		arrival += time.Duration(delta.Delta) * time.Microsecond
		arrivals = append(arrivals, arrival)
	}
	return arrivals
}

func TestFeedbackMatchesRecordedArrivalsInBothParsers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var recorder Recorder
	now, sequence := time.Hour, uint16(65000)
	for range 500 {
		var expectedStatuses []Status
		var expectedArrivals []time.Duration
		lossRate, count := random.Float64()*random.Float64(), 1+random.IntN(maxStatusCount)
		for index := range count {
			status := Status{Sequence: sequence, IsReceived: index == 0 || index == count-1 || random.Float64() > lossRate}
			if status.IsReceived {
				now += time.Duration(random.IntN(300)) * tick
				recorder.RecordPacket(now, sequence)
				expectedArrivals = append(expectedArrivals, now)
			}
			status.Arrival = now
			expectedStatuses = append(expectedStatuses, status)
			sequence++
		}
		packet := recorder.AppendFeedback(nil, 1, 2)
		require.False(t, recorder.HasPending())
		require.Equal(t, expectedStatuses, parseStatuses(t, packet))
		require.Equal(t, expectedArrivals, listArrivalsWithPion(t, packet))
	}
}

func TestParserReadsOneBitVectorsFromPion(t *testing.T) {
	feedback := rtcp.TransportLayerCC{
		Header:             rtcp.Header{Count: Format, Type: PacketType, Length: 5},
		BaseSequenceNumber: 65535, PacketStatusCount: 3, ReferenceTime: 1,
		PacketChunks: []rtcp.PacketStatusChunk{&rtcp.StatusVectorChunk{
			Type: rtcp.TypeTCCStatusVectorChunk, SymbolSize: rtcp.TypeTCCSymbolSizeOneBit, SymbolList: []uint16{1, 0, 1},
		}},
		RecvDeltas: []*rtcp.RecvDelta{
			{Type: rtcp.TypeTCCPacketReceivedSmallDelta, Delta: 1000}, {Type: rtcp.TypeTCCPacketReceivedSmallDelta, Delta: 2000},
		},
	}
	packet, err := feedback.Marshal()
	require.NoError(t, err)
	require.Equal(t, []Status{
		{65 * time.Millisecond, 65535, true}, {65 * time.Millisecond, 0, false}, {67 * time.Millisecond, 1, true},
	}, parseStatuses(t, packet))
}

func TestLatePacketIsReportedAgainAndDuplicateIsNot(t *testing.T) {
	var recorder Recorder
	recorder.RecordPacket(time.Second, 1)
	recorder.RecordPacket(time.Second, 3)
	require.False(t, drainStatuses(t, &recorder)[1].IsReceived)

	recorder.RecordPacket(2*time.Second, 3)
	require.False(t, recorder.HasPending())
	recorder.RecordPacket(2*time.Second, 2)
	require.Equal(t, []Status{{2 * time.Second, 2, true}, {time.Second, 3, true}}, drainStatuses(t, &recorder))
}

func TestDeltaAboveEightSecondsStartsAnotherPacket(t *testing.T) {
	var recorder Recorder
	recorder.RecordPacket(time.Second, 1)
	recorder.RecordPacket(time.Minute, 2)
	require.Equal(t, []Status{{time.Second, 1, true}, {time.Minute, 2, true}}, drainStatuses(t, &recorder))
}

func TestRecorderKeepsNewestArrivalsWhenNotDrained(t *testing.T) {
	var recorder Recorder
	for sequence := range uint16(2000) {
		recorder.RecordPacket(time.Second, sequence)
	}
	require.True(t, recorder.IsFull())
	statuses := drainStatuses(t, &recorder)
	require.Len(t, statuses, recorderCapacity)
	require.EqualValues(t, 1999, statuses[len(statuses)-1].Sequence)
}

func TestParserNamesTheCauseOfAnError(t *testing.T) {
	var recorder Recorder
	recorder.RecordPacket(time.Second, 1)
	packet := recorder.AppendFeedback(nil, 1, 2)
	var parser Parser
	require.ErrorIs(t, parser.Reset(packet[:len(packet)-1]), ErrTruncated)
	require.ErrorIs(t, parser.Reset(packet[1:]), ErrNotFeedback)
	packet[headerBytes] |= 3 << (runSymbolShift - 8)
	require.ErrorIs(t, parser.Reset(packet), ErrReservedSymbol)
	require.Zero(t, parser.GetRemainingCount())
}

func TestFeedbackDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(100, newRoundTrip()))
}

// newRoundTrip returns a function that records, writes and parses the feedback for 12 packets.
func newRoundTrip() func() {
	var recorder Recorder
	var parser Parser
	var sequence uint16
	buffer := make([]byte, 0, MaxFeedbackBytes)
	return func() {
		for range 12 {
			sequence++
			recorder.RecordPacket(time.Duration(sequence)*time.Millisecond, sequence)
		}
		_ = parser.Reset(recorder.AppendFeedback(buffer, 1, 2))
		for _, ok := parser.Next(); ok; _, ok = parser.Next() {
			continue
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	runRoundTrip := newRoundTrip()
	for b.Loop() {
		runRoundTrip()
	}
}

func FuzzParser(f *testing.F) {
	var recorder Recorder
	recorder.RecordPacket(time.Second, 1)
	recorder.RecordPacket(2*time.Second, 20)
	f.Add(recorder.AppendFeedback(nil, 1, 2))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var parser Parser
		if parser.Reset(packet) == nil {
			require.Len(t, parseStatuses(t, packet), parser.GetRemainingCount())
		}
	})
}

func FuzzRecorder(f *testing.F) {
	f.Add([]byte{0, 1, 5, 255, 0, 200, 2, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		var recorder Recorder
		var now time.Duration
		for ; len(input) >= 3; input = input[3:] {
			now += time.Duration(int(input[2])*int(input[2])) * time.Millisecond
			recorder.RecordPacket(now, uint16(input[0])<<8|uint16(input[1]))
			if input[2]%4 == 0 {
				drainStatuses(t, &recorder)
			}
		}
	})
}

func TestArrivalsOmitLostPackets(t *testing.T) {
	var recorder Recorder
	for _, sequence := range []uint16{65533, 65535, 0, 1, 9} {
		recorder.RecordPacket(time.Hour, sequence)
	}
	var runs [][]uint16
	for recorder.HasPending() {
		packet, sequences := recorder.AppendArrivals(nil, 1, 2), []uint16(nil)
		for _, status := range parseStatuses(t, packet) {
			require.True(t, status.IsReceived)
			sequences = append(sequences, status.Sequence)
		}
		require.Len(t, listArrivalsWithPion(t, packet), len(sequences))
		runs = append(runs, sequences)
	}
	require.Equal(t, [][]uint16{{65533}, {65535, 0, 1}, {9}}, runs)
	require.Empty(t, recorder.AppendArrivals(nil, 1, 2))
}
