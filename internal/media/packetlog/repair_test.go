package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCursorWaitsForRepairsOfDistantSender(t *testing.T) {
	sender := newTestSender(1)
	for _, expectsRepair := range []bool{false, true} {
		cursor := startCursor(t, sender, 0)
		lostPicture := sender.buildPicture(false, 3)
		for range maxQueueDelay/pictureInterval + 3 {
			sender.sendPicture(false)
			sender.log.AppendRepairRequests(nil, sender.now)
			require.Empty(t, sender.readLayers(cursor))
		}
		for _, packet := range lostPicture {
			packet.ArrivalTime = sender.now
			sender.insertPackets(packet)
		}
		sender.readOutputs(cursor)
		require.Equal(t, expectsRepair, cursor.GetLayer() == 0, "only the first repair, which measures the round trip, times out")
	}
}

func TestAudioRepairAfterPlayoutTimeIsNotForwarded(t *testing.T) {
	path := newAudioPath()
	path.receivePackets(20*time.Millisecond, 1, 3, 4)
	require.False(t, path.cursor.ReadAudioRepair(1, &Output{}, nil, 111))
	for sequence := range uint32(maxAudioGapLength) {
		path.receivePackets(20*time.Millisecond, 5+sequence)
	}
	path.receivePackets(time.Millisecond, 2)
	_, isAwaited := path.cursor.FindAwaitedAudio(path.log.FindPacket(2))
	require.False(t, isAwaited)
}
