//go:build !race

package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// The publishers send 200 Mbps, so each stall leaves 6 MB in the forwarder's socket.
func TestStallsOfForwarderCauseNoRepairsOnCleanUplinks(t *testing.T) {
	t.Parallel()
	parsed := parseScenario(t, "name: stalled-socket\n"+buildFleet(1, "downlink_kbps: 40000, rtt_ms: 110")+`
duration_s: 14
meeting_groups: [{name: pairs, meeting_count: 80, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [2, 1]]}]`)
	result := runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed, MeanStall: 250 * time.Millisecond, HasFixedStalls: true}, t.TempDir())
	require.Contains(t, result.Metrics, "clean_uplink_repair_share")
	require.Less(t, result.Metrics["clean_uplink_repair_share"], 0.01)
}
