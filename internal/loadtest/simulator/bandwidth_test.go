//go:build !race

package simulator_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// These are fields of a meeting group, of a link class and of a scenario.
const (
	lectureFields = "publisher_share: 0, layout_shares: {speaker_only: 1}"
	seminarFields = "publisher_share: 0.5, layout_shares: {speaker_with_strip: 1}"
	galleryFields = "publisher_share: 1, layout_shares: {gallery_25: 1}"

	fastLinkFields    = "downlink_kbps: 30000, rtt_ms: 20, queue_ms: 100"
	tokenBucketFields = "rtt_ms: 80, queue_bytes: 6000, token_bucket_bytes: 20000"

	downloadStart     = "link_changes: [{type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 10}]"
	distantUplinkLoss = `link_changes:
- {type: step, target: 'host:classes', at_s: 0, rtt_ms: 560}
- {type: step, target: 'host:classes', at_s: 10, loss_rate: 0.03, mean_loss_burst_packets: 1}`

	frozenBaseLayerPattern = "PROMISE 9 BROKEN"
	lateDownshiftPattern   = "PROMISE 10 BROKEN"
)

// buildClassScenario returns meetings whose hosts have a fast link and whose other members have linkFields.
func buildClassScenario(durationS, meetingCount, memberCount int, groupFields, linkFields string, sections ...string) string {
	return fmt.Sprintf(`duration_s: %d
cluster: {zones: [{name: north, role: home, forwarder_count: 2, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: %d, size: [%[3]d, %[3]d, %[3]d], %s, arrival_cdf: [[0, 0], [4, 1]]}]
link_classes:
  host: {share: 0, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, queue_ms: 100}
  viewer: {share: 1, uplink_kbps: 5000, %s}
%s
`, durationS, meetingCount, memberCount, groupFields, linkFields, strings.Join(sections, "\n"))
}

// buildCapacityDrop lowers each viewer's downlink for 6 s, starting between 10 and 13 s.
func buildCapacityDrop(minKbps, maxKbps int) string {
	return fmt.Sprintf("link_changes: [{type: random_steps, target: 'link_class:viewer', start_s: 10, end_s: 13, hold_s: 6, restore_hold_s: 30, downlink_kbps: [%d, %d]}]", minKbps, maxKbps)
}

func buildHostLink(linkFields string) string {
	return "link_changes: [{type: step, target: 'host:classes', at_s: 0, " + linkFields + "}]"
}

func TestKeyframesDoNotFreezeNarrowLinks(t *testing.T) {
	t.Parallel()
	const keyframes, fewFreezes = "media: {keyframe_size_ratio: 9, periodic_keyframe_interval_s: 1.2}", "pass_criteria: {max_main_freeze_share: 0.02}"
	runRegressionCases(t, []regressionCase{
		{name: "downshift-during-keyframe", seedCount: 3, scenario: buildClassScenario(30, 20, 4, seminarFields, "downlink_kbps: [1500, 1700], rtt_ms: 30, queue_ms: 300",
			"media: {keyframe_size_ratio: 10, periodic_keyframe_interval_s: 1}", "churn: {camera_toggles_per_participant_minute: 12}")},
		{name: "jittery-uplink", scenario: buildClassScenario(30, 60, 2, lectureFields, fastLinkFields,
			"media: {frame_rate: 15, keyframe_size_ratio: 10}", buildHostLink("uplink_kbps: [620, 690], jitter_ms: 10, queue_ms: 300"))},
		{name: "policed-downlink", scenario: buildClassScenario(30, 4, 4, lectureFields, "downlink_kbps: [1600, 1800], "+tokenBucketFields, keyframes, fewFreezes)},
		{name: "policed-uplink", scenario: buildClassScenario(30, 8, 2, lectureFields, fastLinkFields, buildHostLink("uplink_kbps: [1550, 1750], "+tokenBucketFields), keyframes, fewFreezes)},
		{
			name: "oversized-keyframe-from-narrow-uplink", seedCount: 3 * knownBugSeedCount, knownBug: "downshift-discards-keyframe", failurePattern: frozenBaseLayerPattern,
			scenario: buildClassScenario(25, 8, 3, lectureFields, "downlink_kbps: [720, 800], rtt_ms: 20, queue_ms: 200",
				"media: {keyframe_size_ratio: 9, periodic_keyframe_interval_s: 1, frame_size_variation: 0.5}", buildHostLink("uplink_kbps: 1000")),
		},
		{
			name: "large-keyframe-at-650-kbps", seedCount: 3 * knownBugSeedCount, knownBug: "downshift-discards-keyframe", failurePattern: frozenBaseLayerPattern,
			scenario: buildClassScenario(30, 6, 4, lectureFields, "downlink_kbps: [620, 700], rtt_ms: [20, 60], jitter_ms: 4, queue_ms: 250",
				"media: {keyframe_size_ratio: 10, frame_size_variation: 0.4}", "churn: {rejoins_per_participant_minute: 2, rejoin_delay_s: [1, 2]}",
				buildHostLink("uplink_kbps: [800, 1100], queue_ms: 300")),
		},
	})
}

func TestRepairsFollowPacketLoss(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{name: "keyframe-requests-on-clean-links", scenario: buildClassScenario(25, 2, 4, lectureFields, fastLinkFields,
			"events: [{at_s: 0, type: repeat_keyframe_requests, participant_share: 1, requests_per_s: 2, duration_s: 6}]")},
		{name: "distant-uplink-loss", scenario: buildClassScenario(30, 6, 2, lectureFields, fastLinkFields, distantUplinkLoss, "pass_criteria: {max_main_freeze_share: 0.2}")},
		{
			name: "distant-uplink-loss-without-freezes", seedCount: knownBugSeedCount, knownBug: "distant-uplink-loss", failurePattern: `main_freeze_share .* FAIL`,
			scenario: buildClassScenario(20, 3, 2, lectureFields, fastLinkFields, distantUplinkLoss, "pass_criteria: {max_main_freeze_share: 0.01}"),
		},
		{
			name: "distant-uplink-without-room-for-copies", seedCount: knownBugSeedCount, knownBug: "distant-uplink-loss", failurePattern: `main_freeze_share .* FAIL`,
			scenario: buildClassScenario(20, 3, 2, lectureFields, fastLinkFields, distantUplinkLoss,
				"- {type: step, target: 'host:classes', at_s: 0, uplink_kbps: 2500}", "pass_criteria: {max_main_freeze_share: 0.01}"),
		},
	})
}

func TestBaseLayersThatFitAreNotSuspended(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{name: "distant-gallery", scenario: buildClassScenario(12, 1, 18, galleryFields, "downlink_kbps: 30000, rtt_ms: 640, queue_ms: 100")},
		{
			name: "nearly-full-link-with-jitter", seedCount: knownBugSeedCount, knownBug: "false-suspensions", failurePattern: frozenBaseLayerPattern,
			scenario: nearlyFullLinkScenario,
		},
	})
	runRareFailures(t, []rareFailure{{
		name: "nearly-full-link-rate", scenario: nearlyFullLinkScenario,
		knownBug: "false-suspensions", failurePattern: frozenBaseLayerPattern, seedCount: 40, maxFailedCount: 12,
	}})
	t.Run("varying-rate", func(t *testing.T) {
		t.Parallel()
		requirePassedReport(t, runPackets(t, simulator.Options{Scenario: parseVaryingRateScenario(t), Seed: *seed}, t.TempDir()))
	})
}

func parseVaryingRateScenario(t *testing.T) *scenario.Scenario {
	parsed, err := scenario.Parse(scenario.Source{
		Text:       "name: varying-rate\n" + buildClassScenario(20, 1, 12, galleryFields, "trace_file: cellular, rtt_ms: 60, queue_bytes: 100000"),
		TraceFiles: map[string]string{"cellular": buildVaryingTrace(3500)},
	})
	require.NoError(t, err)
	return parsed
}

// buildVaryingTrace returns a Mahimahi trace of 30 s whose rate is drawn every 100 ms from 30% to 170% of meanKbps.
func buildVaryingTrace(meanKbps float64) string {
	const packetBits, intervalMs = 1500 * 8, 100
	random, trace, timeMs := rand.New(rand.NewPCG(1, 1)), &strings.Builder{}, 1.0
	for endMs := float64(intervalMs); endMs <= 30_000; endMs += intervalMs {
		for kbps := meanKbps * (0.3 + 1.4*random.Float64()); timeMs < endMs; timeMs += packetBits / kbps {
			fmt.Fprintln(trace, int(timeMs))
		}
	}
	return trace.String()
}

func TestLayersFitDifficultLinksInTime(t *testing.T) {
	t.Parallel()
	expectLateDownshift := func(name, knownBug, scenario string) regressionCase {
		// Only check 10 shows these bugs. TestViolationsOnDifficultLinksAreRare bounds check 12.
		return regressionCase{name: name, scenario: scenario, seedCount: rareBugSeedCount, knownBug: knownBug, failurePattern: lateDownshiftPattern, maxSentLayerShare: 1}
	}
	runRegressionCases(t, []regressionCase{
		expectLateDownshift("distant-collapse-with-jitter", "long-round-trip-late-downshift", distantCollapseScenario),
		expectLateDownshift("small-excess-with-jitter", "layers-exceed-link", jitterExcessScenario),
		expectLateDownshift("download-start", "download-start-late-downshift", downloadStartScenario),
		expectLateDownshift("drop-beside-download", "drop-beside-download-late-downshift",
			buildClassScenario(19, 6, 8, seminarFields, "downlink_kbps: [3000, 100000], rtt_ms: [10, 80], jitter_ms: [0, 8], queue_ms: [50, 150]",
				strings.Replace(buildCapacityDrop(250, 2500), "[", "[{type: tcp_cross_traffic, target: 'link_class:viewer', start_s: 5}, ", 1))),
		expectLateDownshift("collapse-near-kill-and-address-change", "late-downshift-near-fault",
			buildClassScenario(19, 8, 6, seminarFields, mobileLink+"queue_ms: 500", buildCapacityDrop(300, 900),
				"churn: {address_changes_per_participant_minute: 6}", "faults: [{at_s: 13, type: kill, target: forwarder_with_most_viewers}]")),
		expectLateDownshift("small-excess-behind-token-bucket", "token-bucket-freezes", bucketExcessScenario),
		expectLateDownshift("household-link-halves-beside-download", "ordinary-situations-break-promises",
			buildClassScenario(24, 8, 3, "publisher_share: 0.6, layout_shares: {speaker_only: 0.4, phone: 0.3, speaker_with_strip: 0.3}",
				"downlink_kbps: [1100, 1400], rtt_ms: [25, 70], jitter_ms: [2, 8], loss_rate: [0.0005, 0.005], base_rate_queue_ms: [60, 300]", `link_changes:
- {type: tcp_cross_traffic, congestion_control: cubic, target: 'link_class:viewer', start_s: 6}
- {type: step, target: 'link_class:viewer', at_s: 14, downlink_kbps: [560, 720]}`)),
		{
			name: "recovery-with-jitter", seedCount: knownBugSeedCount, knownBug: "slow-upshifts-and-screens", failurePattern: `upswitch_share_within_2s .* FAIL`,
			scenario: buildClassScenario(25, 2, 6, lectureFields, "downlink_kbps: [2000, 4000], rtt_ms: 150, jitter_ms: 25, queue_ms: 200",
				buildCapacityDrop(300, 500), "pass_criteria: {min_upswitch_share_within_2s: 1}"),
		},
	})
}
