//go:build !race

package simulator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// buildBackoffScenario returns classes of one publisher, whose viewers' links have linkFields and linkChange.
func buildBackoffScenario(meetingCount, size int, linkFields, linkChange, criteria string) string {
	return fmt.Sprintf(`duration_s: 60
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: %d, size: [%d, %[2]d, %[2]d], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [3, 1]]}]
link_classes:
  host: {share: 0, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, queue_ms: 50}
  viewer: {share: 1, uplink_kbps: 5000, jitter_ms: 3, %s}
link_changes: [%s]
pass_criteria: {%s}
`, meetingCount, size, linkFields, linkChange, criteria)
}

func TestViewersKeepLayersAtDelayOfTheirOwnLinks(t *testing.T) {
	t.Parallel()
	const (
		distantLink = "downlink_kbps: [5000, 10000], rtt_ms: [120, 200], queue_ms: 150"
		download    = "{type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 6}"
	)
	runRegressionCases(t, []regressionCase{
		{
			name: "repeated-downloads", seedCount: 3,
			scenario: buildBackoffScenario(1, 2, "downlink_kbps: 20000, rtt_ms: 40, queue_ms: 200",
				"{type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 6, on_s: 4, off_s: 4}", "min_aggregate_enhancement_ratio: 0.9, min_smooth_session_share: 1"),
		},
		{
			name: "longer-route-with-random-loss",
			scenario: buildBackoffScenario(3, 6, "downlink_kbps: [3000, 9000], rtt_ms: [25, 90], queue_ms: 180, loss_rate: 0.03",
				"{type: step, target: 'link_class:viewer', at_s: 10, added_rtt_ms: 260}", "min_aggregate_enhancement_ratio: 0.97"),
		},
		{
			name: "simultaneous-downloads", seedCount: knownBugSeedCount, knownBug: "downloads-drop-layers", failurePattern: `aggregate_enhancement_ratio .* FAIL`,
			scenario: buildBackoffScenario(2, 6, distantLink, download, "min_aggregate_enhancement_ratio: 0.95"),
		},
		{
			name: "simultaneous-downloads-on-narrow-links", seedCount: knownBugSeedCount, knownBug: "downloads-hold-base-layer", failurePattern: `aggregate_enhancement_ratio .* FAIL`,
			scenario: buildBackoffScenario(1, 5, "downlink_kbps: 4000, rtt_ms: 40, queue_ms: 200", download, "min_aggregate_enhancement_ratio: 0.9"),
		},
	})
}

func TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers(t *testing.T) {
	t.Parallel()
	buildSharedLink := func(viewerCount, queueMs int, curve string) string {
		return buildBackoffScenario(1, viewerCount+1, "downlink_kbps: [3000, 9000], rtt_ms: [25, 90], queue_ms: 180",
			"{type: shared_capacity_curve, target: 'provider:home', kbps_per_active_member: "+curve+"}", "max_main_freeze_share: 0.02") +
			fmt.Sprintf("provider_groups: [{name: home, share: 1, shared_queue_ms: %d}]\n", queueMs)
	}
	const collapse = "[[10, 3000], [10.1, 300]]"
	// Three viewers back off by themselves, and more get a fair share. These cases judge the time after the downshift.
	for _, viewerCount := range []int{3, 5, 15} {
		t.Run(fmt.Sprint(viewerCount, "-viewers"), func(t *testing.T) {
			t.Parallel()
			const seedCount = 6
			var meanFreezeShare float64
			for offset := range uint64(seedCount) {
				options := simulator.Options{Seed: *seed + offset, Scenario: parseScenario(t, "name: collapse\n"+buildSharedLink(viewerCount, 250, collapse))}
				result := runPackets(t, options, t.TempDir())
				requireCorrectDelivery(t, result)
				meanFreezeShare += result.Metrics["main_freeze_share"] / seedCount
			}
			require.Less(t, meanFreezeShare, 0.01)
		})
	}
	buildRecovery := func(viewerCount int) string {
		return buildBackoffScenario(1, viewerCount+1, "downlink_kbps: 50000, rtt_ms: 30, queue_ms: 100",
			"{type: shared_capacity_curve, target: 'provider:home', kbps_per_active_member: [[10, 5000], [10.1, 400], [20, 400], [20.1, 5000]]}", "max_recovery_to_reference_s: 2") +
			"provider_groups: [{name: home, share: 1, shared_queue_ms: 250}]\n"
	}
	recoveryScenario := buildRecovery(3)
	t.Run("bursts-end-limit", func(t *testing.T) {
		t.Parallel()
		const seedCount = 8
		var meanRecoverySeconds float64
		for offset := range uint64(seedCount) {
			result := runPackets(t, simulator.Options{Seed: *seed + offset, Scenario: parseScenario(t, "name: recovery\n"+recoveryScenario)}, t.TempDir())
			requireCorrectDelivery(t, result)
			meanRecoverySeconds += result.Metrics["recovery_to_reference_s"] / seedCount
		}
		require.Positive(t, meanRecoverySeconds)
		require.Less(t, meanRecoverySeconds, 3.8)
	})
	runRareFailures(t, []rareFailure{
		{
			name: "freezes-are-brief", scenario: buildSharedLink(5, 500, collapse),
			knownBug: "shared-link-late-downshift", failurePattern: lateDownshiftPattern, seedCount: 24, maxFailedCount: 12,
		},
		{
			name: "short-queue-rate", scenario: buildSharedLink(5, 100, collapse),
			knownBug: "shared-link-late-downshift", failurePattern: lateDownshiftPattern, seedCount: 24, maxFailedCount: 2,
		},
		{
			name: "fifteen-viewers-fit-in-time-rate", scenario: buildSharedLink(15, 250, collapse),
			knownBug: "shared-link-late-downshift", failurePattern: lateDownshiftPattern, seedCount: 24, maxFailedCount: 2,
		},
	})
	runRegressionCases(t, []regressionCase{
		{
			name: "five-viewers-fit-in-time", scenario: buildSharedLink(5, 500, collapse),
			seedCount: 24, knownBug: "shared-link-late-downshift", failurePattern: "PROMISE 10 BROKEN",
		},
		{
			name: "upshift-after-recovery", seedCount: knownBugSeedCount, knownBug: "shared-link-slow-upshift", failurePattern: `recovery_to_reference_s .* FAIL`,
			scenario: recoveryScenario,
		},
		{
			name: "five-viewers-upshift-after-recovery", seedCount: knownBugSeedCount, knownBug: "shared-link-slow-upshift", failurePattern: `recovery_to_reference_s .* FAIL`,
			scenario: buildRecovery(5),
		},
		{name: "short-queue", scenario: buildSharedLink(5, 100, collapse), seedCount: 8},
		{name: "fifteen-viewers-fit-in-time", scenario: buildSharedLink(15, 250, collapse), seedCount: 8},
	})
}

func TestFewViewersKeepMainTilesOnLinkBelowTheirBaseLayers(t *testing.T) {
	t.Parallel()
	buildScenario := func(size, queueMs int) string {
		return strings.NewReplacer("publisher_share: 0.001", "publisher_share: 1", "speaker_only", "speaker_with_strip", "duration_s: 60", "duration_s: 40").Replace(
			buildBackoffScenario(1, size, "downlink_kbps: 50000, rtt_ms: 20, queue_ms: 100",
				"{type: shared_capacity_curve, target: 'provider:home', kbps_per_active_member: [[10, 20000], [10.1, 400]]}", "max_main_freeze_share: 0.02")) +
			fmt.Sprintf("provider_groups: [{name: home, share: 1, shared_queue_ms: %d}]\n", queueMs)
	}
	for _, size := range []int{4, 6} {
		for offset := range uint64(4) {
			options := simulator.Options{Seed: *seed + offset, Scenario: parseScenario(t, "name: few-viewers\n"+buildScenario(size, 200))}
			result := runPackets(t, options, t.TempDir())
			requireCorrectDelivery(t, result)
			require.Less(t, result.Metrics["main_freeze_share"], 0.02, "%d members, seed %d", size, options.Seed)
		}
	}
	const frozenOrLatePattern = `main_freeze_share .* FAIL|PROMISE 1[02] BROKEN`
	runRareFailures(t, []rareFailure{
		{name: "three-viewers", scenario: buildScenario(4, 200), knownBug: "few-viewers-stay-frozen", failurePattern: frozenOrLatePattern, seedCount: 32, maxFailedCount: 2},
		{name: "five-viewers", scenario: buildScenario(6, 200), knownBug: "few-viewers-stay-frozen", failurePattern: frozenOrLatePattern, seedCount: 32, maxFailedCount: 8},
	})
	// Without a group, each viewer first takes the others for a download.
	const seedCount = 4
	var meanFreezeShare float64
	for offset := range uint64(seedCount) {
		options := simulator.Options{Seed: *seed + offset, DisableProviderGroups: true, Scenario: parseScenario(t, "name: no-group\n"+buildScenario(6, 200))}
		meanFreezeShare += runPackets(t, options, t.TempDir()).Metrics["main_freeze_share"] / seedCount
	}
	require.Less(t, meanFreezeShare, 0.3)
	runRegressionCases(t, []regressionCase{{
		name: "shallow-queue", scenario: buildScenario(5, 30),
		seedCount: knownBugSeedCount, knownBug: "few-viewers-stay-frozen", failurePattern: frozenOrLatePattern,
	}, {
		name: "just-above-base-layers", scenario: strings.Replace(buildScenario(6, 200), "[10.1, 400]", "[10.1, 1100]", 1),
		seedCount: 4 * knownBugSeedCount, knownBug: "shared-link-freezes", failurePattern: wrongSharePattern,
	}})
}
