package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

func TestLinkKeepsItsQueueBytesAndCountsFlowsByDirection(t *testing.T) {
	plan := planText(t, minimalText+`
link_classes: {only: {share: 1, downlink_kbps: 8000, uplink_kbps: 800, rtt_ms: 20, base_rate_queue_ms: 100, queue_discipline: codel, aggregation_ms: 4}}
link_changes:
- {type: step, at_s: 5, downlink_kbps: 500}
- {type: tcp_cross_traffic, at_s: 6}
- {type: tcp_cross_traffic, at_s: 7, congestion_control: cubic}
- {type: tcp_cross_traffic, at_s: 8, congestion_control: cubic, direction: uplink}
`, 1, 1)
	require.Equal(t, Link{
		DownlinkKbps: 500, UplinkKbps: 800, RTT: 20 * time.Millisecond, MeanLossBurstPackets: 1,
		DownlinkQueueBytes: 100_000, UplinkQueueBytes: 10_000, HasCoDel: true, MeanAggregationDelay: 4 * time.Millisecond,
		Downloads: link.CrossTraffic{RenoFlowCount: 1, CubicFlowCount: 1}, Uploads: link.CrossTraffic{CubicFlowCount: 1},
	}, plan.Participants[1].GetLink(10*time.Second))
}
