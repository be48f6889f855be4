//go:build !race

package simulator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// A wrong share of the base layers causes both: a suspended reference tile also delays a downshift.
const wrongSharePattern = "PROMISE 10 BROKEN|reference tile .* was suspended"

func TestFewViewersShareLinkWithoutFreezes(t *testing.T) {
	t.Parallel()
	const criteria = "max_main_freeze_share: 0.02, min_aggregate_enhancement_ratio: 0.7"
	requireCriteria(t, []linkCase{
		{
			name: "three-viewers-exceed-capacity", workload: buildPairs(3, 1, "rtt_ms: 100, jitter_ms: 30, downlink_kbps: 100000"), criteria: criteria,
			linkChanges: "{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[0, 1167], [1, 1167]]}",
		},
		{
			name: "five-viewers-after-collapse-and-recovery", workload: buildPairs(5, 1, "rtt_ms: [20, 60], jitter_ms: 4, downlink_kbps: 50000"),
			linkChanges: "{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[10, 2000], [10.1, 900], [40, 900], [40.1, 2500]]}",
			criteria:    criteria + ", min_downswitch_count: 5, max_recovery_to_reference_s: 10",
		},
	})
}

func TestProviderGroupFollowsDifficultSharedLinks(t *testing.T) {
	t.Parallel()
	requireCriteria(t, []linkCase{
		{
			name: "steep-decline-below-base-layers", workload: mixedProviderWorkload, durationS: 27, forwarderCount: 3,
			linkChanges: "{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: [[10, 3000], [22, 600]]}",
			criteria:    "min_downswitch_count: 300, max_downswitch_ms: 2000",
		},
		{
			name: "three-large-meetings", durationS: 40, workload: `media: {audio_kbps: 0}
meeting_groups: [{name: classes, meeting_count: 3, size: [30, 30, 30], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [4, 1]]}]
provider_groups: [{name: degraded, share: 1, shared_queue_ms: 120}]
`,
			linkChanges: "{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: [[6, 2500], [6.1, 380]]}",
			criteria:    "min_shared_link_utilization: 0.65, min_smooth_session_share: 0.97",
		},
	})
}

// TestProviderGroupFillsSharedLinkSteadily has one seed of this case. Half of all seeds failed while base layers had a dither after a fall.
func TestBaseLayersFitAfterCollapseOfSharedLink(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{name: "collapse-below-base-layers", seedCount: 6, scenario: `duration_s: 17
cluster: {zones: [{name: north, role: home, forwarder_count: 3, origin_share: 1}]}
link_changes: [{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: [[12, 3000], [12.1, 700]]}]
pass_criteria: {min_downswitch_count: 100}
` + strings.Replace(mixedProviderWorkload, "speaker_with_strip: 0.5, speaker_only: 0.25, phone: 0.15, gallery_9: 0.1", "speaker_with_strip: 1", 1)}})
}

func TestSmallProviderGroupKeepsItsLayers(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{
		name: "three-large-meetings", seedCount: knownBugSeedCount, knownBug: "small-group-oscillates", failurePattern: `layer_reversals_per_subscription_minute_p95 .* FAIL`,
		scenario: buildClassScenario(40, 3, 30, lectureFields, fastLinkFields, `media: {audio_kbps: 0}
provider_groups: [{name: degraded, share: 1, shared_queue_ms: 120}]
link_changes: [{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: [[6, 2500], [6.1, 380]]}]
pass_criteria: {max_layer_reversals_per_subscription_minute_p95: 2}`),
	}})
}

func TestShareFollowsDeclineWithFewViewersPerForwarder(t *testing.T) {
	t.Parallel()
	buildDecline := func(durationS int, curve string) string {
		return fmt.Sprintf(`duration_s: %d
cluster: {zones: [{name: north, role: home, forwarder_count: 3, origin_share: 1}]}
link_changes: [{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: %s}]
`, durationS, curve) + strings.Replace(mixedProviderWorkload, "meeting_count: 16", "meeting_count: 6", 1)
	}
	runRegressionCases(t, []regressionCase{
		{
			name: "far-below-base-layers", scenario: buildDecline(16, "[[5, 1800], [11, 400]]"),
			seedCount: knownBugSeedCount, knownBug: "shared-link-late-downshift", failurePattern: wrongSharePattern,
		},
		{
			name: "near-base-layers", scenario: buildDecline(22, "[[5, 1700], [18, 900]]"),
			seedCount: 4 * knownBugSeedCount, knownBug: "shared-link-freezes", failurePattern: wrongSharePattern,
		},
	})
}

func TestDownshiftsFollowSecondFallOfProvider(t *testing.T) {
	t.Parallel()
	runWithKnownBug(t, "shared-link-late-downshift", "time until the layers fit", func(t *testing.T) {
		loaded, err := scenario.Load("../../../scenarios/situations/provider-declines-twice.yaml")
		require.NoError(t, err)
		for offset := range uint64(knownBugSeedCount) {
			result := runPackets(t, simulator.Options{Scenario: loaded, Seed: *seed + offset}, t.TempDir())
			requireCorrectDelivery(t, result)
			require.Empty(t, result.Checks[checker.CheckLayerFit-1].Examples)
		}
	})
}
