package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// requireIndexEqualsScan compares the summary and one random search with a scan of all forwarders.
func requireIndexEqualsScan(t *rapid.T, fleet *Fleet) {
	drawHorizon := func(label string) horizon { return horizon(rapid.IntRange(0, int(horizonCount)-1).Draw(t, label)) }
	query := search{
		kbps: rapid.Int64Range(0, forwarderKbps).Draw(t, "kbps"), fitHorizon: drawHorizon("fit"), rankHorizon: drawHorizon("rank"),
		maxUtilization: float64(rapid.IntRange(1, 12).Draw(t, "tenths")) / 10, includesStandby: rapid.Bool().Draw(t, "standby"), meeting: &Meeting{},
	}
	var expected *Forwarder
	var summary Summary
	for _, zone := range fleet.zones {
		for _, forwarder := range zone.forwarders {
			if summary.add(forwarder.buildSegment().Summary); fleet.isEligible(forwarder, &query) && (expected == nil || fleet.getRank(forwarder, &query) < fleet.getRank(expected, &query)) {
				expected = forwarder
			}
		}
	}
	require.Same(t, expected, fleet.findInZones(fleet.zones, &query))
	require.Equal(t, summary, SummarizeZones(fleet.zones...))
}

func TestPlacementVisitsFewForwardersOfLargeFleet(t *testing.T) {
	const meetingCount, forwarderCount = 30_000, 12_000
	for name, capacityCount := range map[string]int{"equal capacities": 1, "unequal capacities": 997} {
		fleet := newTestFleet(0, 0, 0)
		for index := range forwarderCount {
			fleet.AddForwarder(uint64(index+1), fleet.zones[index%3], forwarderKbps+forwarderKbps*int64(index*7919%capacityCount)/1000)
		}
		for index := range meetingCount {
			_, err := fleet.PlaceMeeting(0, Request{MeetingID: fmt.Sprint(index), OriginZone: fleet.zones[index%2], FirstMemberKbps: memberKbps})
			require.NoError(t, err)
		}
		require.Less(t, fleet.TakeWork().ForwarderVisitCount/meetingCount, forwarderCount/20, name)
	}
}
