package engine

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestOnlySimulcastSenderGetsRateLimitInsteadOfLossesOfAnOverflow(t *testing.T) {
	for _, encodingCount := range []int{1, 3} {
		m := newWireMeeting(t, 1)
		camera := m.addPublisher(signaling.SourceCamera, encodingCount)
		camera.transportSequenceID = wireExtensionIDs.TransportSequence
		m.advanceTime(time.Second)
		camera.computeDelay = func(wireStamp, bool) time.Duration { return time.Duration(camera.transportSequence%4) * time.Hour }
		m.advanceTime(500 * time.Millisecond)
		var nackCount, reportedLossCount, reportedArrivalCount, limitCount int
		camera.client.onDatagram = func(datagram []byte) {
			compound, _, err := camera.client.cipher.OpenRTCP(datagram)
			require.NoError(t, err)
			packets, err := rtcp.Unmarshal(compound)
			require.NoError(t, err)
			for _, packet := range packets {
				switch packet := packet.(type) {
				case *rtcp.TransportLayerNack:
					nackCount++
				case *rtcp.TransportLayerCC:
					reportedArrivalCount += len(packet.RecvDeltas)
					reportedLossCount += int(packet.PacketStatusCount) - len(packet.RecvDeltas)
				case *rtcp.ReceiverEstimatedMaximumBitrate:
					limitCount++
				}
			}
		}
		m.advanceTime(time.Second)
		require.Positive(t, reportedArrivalCount)
		isSimulcast := encodingCount > 1
		require.Equal(t, []bool{isSimulcast, !isSimulcast, !isSimulcast}, []bool{limitCount > 0, nackCount > 0, reportedLossCount > 0}, "encodingCount is %d", encodingCount)
	}
}
