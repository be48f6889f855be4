package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCrossTrafficDelayOmitsOtherPackets(t *testing.T) {
	const segmentDuration, packetCount = 12 * time.Millisecond, 20
	l := New(Config{RateKbps: 1000, Delay: 20 * time.Millisecond, QueueBytes: 1_000_000}, 1)
	l.SetCrossTraffic(0, CrossTraffic{RenoFlowCount: 1})
	downloadDelay := l.GetCrossTrafficDelay(time.Second)
	require.Greater(t, downloadDelay, 400*time.Millisecond)
	require.InDelta(t, l.GetQueueDelay(time.Second)-segmentDuration/2, downloadDelay, float64(segmentDuration/2))

	for range packetCount {
		l.Send(time.Second, tcpSegmentBytes)
	}
	require.Equal(t, downloadDelay, l.GetCrossTrafficDelay(time.Second))
	require.GreaterOrEqual(t, l.GetQueueDelay(time.Second), downloadDelay+packetCount*segmentDuration)

	l.SetCrossTraffic(time.Second, CrossTraffic{})
	require.Zero(t, l.GetCrossTrafficDelay(time.Second+downloadDelay+segmentDuration))
}
