package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

func TestPacketQueuedBeforeARecoveryDepartsAtTheRecoveredRate(t *testing.T) {
	downlink := newScheduledLink(&scenario.Participant{LinkPhases: []scenario.LinkPhase{
		{Link: scenario.Link{DownlinkKbps: 8}}, {Start: 500 * time.Millisecond, Link: scenario.Link{DownlinkKbps: 4000}},
	}}, false, 1)
	deliveryTime, _ := downlink.passPacket(0, 0, 1000, &history.LinkCounters{})
	require.Equal(t, 501*time.Millisecond, deliveryTime)
}

func TestUploadFillsOnlyTheUplinkQueue(t *testing.T) {
	participant := &scenario.Participant{LinkPhases: []scenario.LinkPhase{{Link: scenario.Link{
		DownlinkKbps: 2000, UplinkKbps: 2000, RTT: 20 * time.Millisecond, Queue: 300 * time.Millisecond, Uploads: link.CrossTraffic{CubicFlowCount: 1},
	}}}}
	for _, isUplink := range []bool{false, true} {
		direction, counters := newScheduledLink(participant, isUplink, 1), history.LinkCounters{}
		direction.passPacket(20*time.Second, 0, 1000, &counters)
		require.Equal(t, isUplink, counters.MaxQueueDelay > 100*time.Millisecond)
	}
}
