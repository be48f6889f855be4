//go:build !race

package simulator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// idleGalleries fills two forwarders with reservations for cameras that are off, and kills one.
const idleGalleries = `
duration_s: 14
meeting_groups: [{name: workshops, meeting_count: 12, size: [10, 10, 10], publisher_share: 0.01, layout_shares: {gallery_25: 1}, arrival_cdf: [[0, 0], [4, 1]]}]
faults: [{at_s: 7, type: kill, target: forwarder_with_most_viewers}]
`

// fullCoreCrash has 120 viewers on a core that is 12.8 times slower, which is the load per core of 20,000 viewers on 13 cores.
const fullCoreCrash = `
duration_s: 38
fault_exclusion_ms: 5000
cluster:
  cores_per_forwarder: 1
  rebalancing: false
  zones: [{name: north, role: home, forwarder_count: 2, initial_forwarder_count: 1, remaining_forwarders_start_s: 28, origin_share: 1}]
media: {audio_kbps: 0}
meeting_groups: [{name: classes, meeting_count: 3, size: [40, 40, 40], publisher_share: 0.05, layout_shares: {speaker_only: 0.6, phone: 0.4}, arrival_cdf: [[0, 0], [20, 1]]}]
faults: [{at_s: 31, type: kill, target: forwarder_with_most_viewers}]
`

func TestSurvivorCarriesMembersBeyondTheReserve(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{
			name: "survivor-reserves-cameras-that-are-off", options: simulator.Options{CPUFactor: 16}, seedCount: 8,
			scenario: buildFleet(2, wideLinkFields) + idleGalleries,
		},
		{
			name: "crash-of-a-full-core", options: simulator.Options{CPUFactor: 12.8}, seedCount: 20,
			scenario: fullCoreCrash + "pass_criteria: {max_refused_session_share: 0, max_fault_freeze_ms: 3000, max_recovery_keyframes_per_publisher_p99: 8, max_recovery_uplink_drop_share: 0.01}",
		},
		{
			name:    "survivor-fills-its-cpu-with-base-layers",
			options: simulator.Options{CPUFactor: 12}, seedCount: 20, scenario: buildFleet(2, wideLinkFields) + `
duration_s: 14
meeting_groups: [{name: workshops, meeting_count: 2, size: [20, 20, 20], publisher_share: 1, layout_shares: {gallery_25: 1}, arrival_cdf: [[0, 0], [4, 1]]}]
faults: [{at_s: 7, type: kill, target: forwarder_with_most_viewers}]`,
		},
	})
}

// The surge takes the survivor to its CPU limit, or beyond its egress limit. Members of the killed forwarder give way.
func TestCameraSurgeBeyondTheReserveSparesUnaffectedViewers(t *testing.T) {
	t.Parallel()
	fleet := buildFleet(2, wideLinkFields)
	runSurgeAfterKill(t, 10, fleet)
	runSurgeAfterKill(t, 12, fleet)
	thumbnailFreezeShare := runSurgeAfterKill(t, 1, strings.Replace(fleet, "cluster: {", "cluster: {forwarder_egress_limit_mbps: 200, ", 1))
	require.Positive(t, thumbnailFreezeShare, "the surge takes some members' thumbnails")
}

func runSurgeAfterKill(t *testing.T, cpuFactor float64, fleet string) (thumbnailFreezeShare float64) {
	result := runPackets(t, simulator.Options{CPUFactor: cpuFactor, Seed: *seed, Scenario: parseScenario(t, fleet+`
name: surge-after-kill
duration_s: 18
meeting_groups: [{name: workshops, meeting_count: 2, size: [26, 26, 26], publisher_share: 0.01, layout_shares: {gallery_25: 1}, arrival_cdf: [[0, 0], [4, 1]]}]
faults: [{at_s: 7, type: kill, target: forwarder_with_most_viewers}]
events: [{at_s: 12, type: enable_cameras, publisher_share: 1, spread_s: 1, duration_s: 7}]`)}, t.TempDir())
	requireCorrectDelivery(t, result)
	require.Less(t, result.Metrics["fault_freeze_ms"], 1000.0, "every member has media before the surge")
	require.Zero(t, result.Metrics["main_freeze_share"], "main tiles give way only after all thumbnails")
	require.Zero(t, result.Metrics["unaffected_base_layer_freeze_count"])
	return result.Metrics["thumbnail_freeze_share"]
}
