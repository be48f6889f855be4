//go:build !race

// A simulation runs on one goroutine, and takes ten times as long with the race detector.

package simulator_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// These tests close the loop of congestion control, allocation and provider groups. With -v they print their
// figures, and -scale and -seed change their size and draws.

const (
	// classGroups has 30 viewers on the default link classes.
	classGroups = `meeting_groups: [{name: classes, meeting_count: 2, size: [16, 16, 16], publisher_share: 0.3, arrival_cdf: [[0, 0], [8, 1]],
  layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.1, gallery_9: 0.1}}]
`
	randomSteps  = "{type: random_steps, start_s: 12, end_s: 55, downlink_kbps: [120, 2500], hold_s: [4, 20], restore_hold_s: [6, 20]}"
	stepCriteria = "min_downswitch_count: 20, max_downswitch_ms: 2000, max_downswitch_p50_ms: 800, min_upswitch_share_within_2s: 0.9, min_upswitch_share_within_5s: 0.99, min_smooth_session_share: 0.9"
	// stableCriteria allows no lasting downshift.
	stableCriteria = "min_aggregate_enhancement_ratio: 0.98, min_smooth_session_share: 0.95, max_join_to_first_frame_p95_ms: 2000, max_layer_reversals_per_subscription_minute_p50: 0"
	sharedCriteria = "min_shared_link_utilization: 0.8, max_shared_link_drop_share: 0.01, max_shared_link_throughput_variation: 0.05"
)

// linkCase is a scenario. It must keep every promise and meet its criteria.
type linkCase struct {
	name string
	// workload defaults to classGroups, durationS to 60 and forwarderCount to 1.
	workload                  string
	durationS, forwarderCount int
	linkChanges, criteria     string
	// maxSentLayerShare is the argument of boundSentLayerViolations.
	maxSentLayerShare float64
}

// knownBugSeedCount is the number of consecutive seeds of which one must show a known bug. The first that does ends the test.
const knownBugSeedCount = 24

// run adds options.Seed to the flag -seed.
func (c linkCase) run(t *testing.T, options simulator.Options) *report.Report {
	options.Seed, options.Scale, options.Scenario = options.Seed+*seed, *scale, parseScenario(t, fmt.Sprintf(
		"name: %s\nduration_s: %d\ncluster: {zones: [{name: north, role: home, forwarder_count: %d, origin_share: 1}]}\n%slink_changes: [%s]\npass_criteria: {%s}\n",
		c.name, cmp.Or(c.durationS, 60), cmp.Or(c.forwarderCount, 1), cmp.Or(c.workload, classGroups), c.linkChanges, c.criteria))
	return runPackets(t, options, t.TempDir())
}

func requireCriteria(t *testing.T, cases []linkCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			result := boundSentLayerViolations(t, c.run(t, simulator.Options{}), c.maxSentLayerShare)
			for _, criterion := range result.Criteria {
				t.Logf("%s %.4g", criterion.Metric, result.Metrics[criterion.Metric])
				if !criterion.Passed {
					t.Errorf("%s is not met", criterion.Name)
				}
			}
			requirePassedReport(t, result)
		})
	}
}

func TestLayersFollowCapacitySteps(t *testing.T) {
	t.Parallel()
	var decline []string
	for step, kbps := 0, 3000.0; step <= 10; step, kbps = step+1, kbps*0.88 {
		decline = append(decline, fmt.Sprintf("{type: step, at_s: %.1f, downlink_kbps: %.0f}", 8+4.1*float64(step), kbps))
	}
	requireCriteria(t, []linkCase{
		{name: "steps", linkChanges: randomSteps, criteria: stepCriteria},
		{name: "deep-queue", linkChanges: "{type: step, at_s: 0, queue_ms: 1000}, " + randomSteps, criteria: stepCriteria},
		{
			// With 120 viewers, the share of timely upswitches has a standard deviation of 0.03 around 0.94. With 300 it has 0.01.
			name: "long-round-trip", workload: strings.Replace(classGroups, "meeting_count: 2", "meeting_count: 20", 1), forwarderCount: 10,
			linkChanges: "{type: step, at_s: 0, rtt_ms: 200}, " + randomSteps, criteria: stepCriteria,
		},
		{name: "lossy-publisher", linkChanges: "{type: step, target: 'host:classes', at_s: 0, loss_rate: 0.05}, " + randomSteps, criteria: stepCriteria},
		{name: "frequent-keyframes", workload: classGroups + "media: {periodic_keyframe_interval_s: 1}\n", linkChanges: randomSteps, criteria: stepCriteria},
		{name: "slow-decline", linkChanges: strings.Join(decline, ", "), criteria: "min_downswitch_count: 20, max_downswitch_ms: 2000, min_smooth_session_share: 0.9"},
		{
			name: "token-bucket", linkChanges: "{type: step, at_s: 0, token_bucket_bytes: 30000, queue_bytes: 3000}, " + randomSteps, maxSentLayerShare: 0.2,
			criteria: "min_downswitch_share_within_2s: 0.95, min_upswitch_share_within_5s: 0.85, min_smooth_session_share: 0.75, min_aggregate_enhancement_ratio: 0.9",
		},
	})
}

func TestImpairmentsWithoutCongestionCauseNoLastingDownshift(t *testing.T) {
	t.Parallel()
	var cases []linkCase
	for name, change := range map[string]string{
		"steady":        "",
		"narrow":        "{type: step, at_s: 0, downlink_kbps: [275, 1000]}",
		"random-loss":   "{type: step, at_s: 15, loss_rate: 0.03, mean_loss_burst_packets: 2}",
		"jitter":        "{type: step, at_s: 15, jitter_ms: 30}",
		"longer-route":  "{type: step, at_s: 15, added_rtt_ms: 100}",
		"reordering":    "{type: step, at_s: 15, reorder_rate: 0.02, duplicate_rate: 0.01}",
		"channel-scans": "{type: random_steps, start_s: 12, end_s: 40, added_rtt_ms: [100, 300], hold_s: 0.1, restore_hold_s: [2, 6]}",
	} {
		cases = append(cases, linkCase{name: name, durationS: 40, linkChanges: change, criteria: stableCriteria})
	}
	requireCriteria(t, cases)
}

// buildPairs returns meetings of a host and one viewer, whose link has the given fields.
func buildPairs(meetingCount int, arrivalS float64, linkFields string) string {
	return fmt.Sprintf(`meeting_groups: [{name: pairs, meeting_count: %d, size: [2, 2, 2], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_unit: meeting, arrival_cdf: [[0, 0], [%g, 1]]}]
link_classes:
  host: {share: 0, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, queue_ms: 50}
  viewer: {share: 1, uplink_kbps: 3000, queue_ms: 300, %s}
provider_groups: [{name: only, share: 1, shared_queue_ms: 300}]
`, meetingCount, arrivalS, linkFields)
}

func TestViewersResumeAfterOutagesAndShareWithDownloads(t *testing.T) {
	t.Parallel()
	pairs, withoutAudio := buildPairs(5, 1, "downlink_kbps: 5000, rtt_ms: 50, jitter_ms: 2, loss_rate: 0.02"), "media: {audio_kbps: 0}\n"
	const resumed = "min_upswitch_count: 5, max_upswitch_ms: 2000"
	requireCriteria(t, []linkCase{
		{name: "outage", workload: pairs, durationS: 30, linkChanges: "{type: step, at_s: 10, hold_s: 10, downlink_kbps: 0}", criteria: resumed},
		{name: "outage-without-audio", workload: pairs + withoutAudio, durationS: 30, linkChanges: "{type: step, at_s: 10, hold_s: 10, downlink_kbps: 0}", criteria: resumed},
		{name: "suspension-without-audio", workload: pairs + withoutAudio, durationS: 30, linkChanges: "{type: step, at_s: 10, hold_s: 10, downlink_kbps: 100}", criteria: resumed},
		{name: "short-outage", workload: pairs, durationS: 25, linkChanges: "{type: step, at_s: 10, hold_s: [0.1, 0.6], downlink_kbps: 0}", criteria: "max_layer_reversals_per_subscription_minute: 0, min_aggregate_enhancement_ratio: 0.98"},
		{name: "download", linkChanges: "{type: step, at_s: 0, downlink_kbps: [3000, 10000]}, {type: tcp_cross_traffic, start_s: 15}", criteria: "min_aggregate_enhancement_ratio: 0.7"},
	})
}

// These are the cases of RFC 8867, section 5, which states no criteria. The flows are too few for a provider group.
func TestRFC8867(t *testing.T) {
	t.Parallel()
	const (
		path   = "rtt_ms: 100, jitter_ms: 30, downlink_kbps: "
		usable = "max_main_freeze_share: 0.2, min_aggregate_enhancement_ratio: 0.5"
		curve  = "{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: %s}"
	)
	requireCriteria(t, []linkCase{
		{
			name: "variable-capacity", workload: buildPairs(1, 1, path+"1000"), durationS: 100,
			linkChanges: "{type: step, at_s: 40, hold_s: 20, downlink_kbps: 2500}, {type: step, at_s: 60, hold_s: 20, downlink_kbps: 600}",
			criteria:    "max_downswitch_ms: 2000, min_upswitch_count: 2, max_upswitch_ms: 5000, min_smooth_session_share: 1",
		},
		{
			name: "variable-capacity-two-flows", workload: buildPairs(2, 1, path+"100000"), durationS: 125, criteria: usable,
			linkChanges: fmt.Sprintf(curve, "[[25, 2000], [25.1, 1000], [50, 1000], [50.1, 1750], [75, 1750], [75.1, 500], [100, 500], [100.1, 1000]]"),
		},
		{name: "congested-feedback", workload: buildPairs(1, 1, path+"2000"), linkChanges: "{type: step, at_s: 20, uplink_kbps: 12}", criteria: "min_aggregate_enhancement_ratio: 0.9"},
		{name: "competing-flows", workload: buildPairs(3, 40, path+"100000"), durationS: 120, linkChanges: fmt.Sprintf(curve, "[[0, 1167], [1, 1167]]"), criteria: usable},
		{name: "round-trip-fairness", workload: buildPairs(5, 40, "rtt_ms: [20, 300], jitter_ms: 30, downlink_kbps: 100000"), durationS: 300, linkChanges: fmt.Sprintf(curve, "[[0, 800], [1, 800]]"), criteria: usable},
		{name: "long-tcp-flow", workload: buildPairs(1, 5, path+"2000"), durationS: 120, linkChanges: "{type: tcp_cross_traffic, start_s: 0}", criteria: "min_aggregate_enhancement_ratio: 0.6"},
		{name: "short-tcp-flows", workload: buildPairs(1, 1, path+"2000"), durationS: 120, linkChanges: "{type: tcp_cross_traffic, start_s: 5, on_s: 2, off_s: 8}", criteria: usable},
		{
			name: "pause-and-resume", workload: buildPairs(3, 1, path+"100000"), durationS: 120, criteria: usable,
			linkChanges: fmt.Sprintf(curve, "[[0, 1167], [1, 1167]]") + ", {type: step, at_s: 40, hold_s: 10, participant_share: 0.5, downlink_kbps: 0}",
		},
	})
}

// buildProviderWorkload puts each viewer in its own meeting, and nearly all behind the degraded provider's link.
func buildProviderWorkload(viewerCount int) string {
	return fmt.Sprintf(`media: {audio_kbps: 0}
meeting_groups: [{name: classes, meeting_count: %d, size: [2, 2, 2], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [5, 1]]}]
provider_groups: [{name: degraded, share: 0.91, shared_queue_ms: 120}, {name: healthy, share: 0.09}]
`, viewerCount)
}

func buildProviderCase(name string, viewerCount, durationS, forwarderCount int, curve, criteria string) linkCase {
	return linkCase{
		name: name, workload: buildProviderWorkload(viewerCount), durationS: durationS, forwarderCount: forwarderCount, criteria: criteria,
		linkChanges: "{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: " + curve + "}",
	}
}

// mixedProviderWorkload has viewers with thumbnails, and with their own loss or policer.
const mixedProviderWorkload = `meeting_groups: [{name: classes, meeting_count: 16, size: [10, 10, 10], publisher_share: 0.5, arrival_cdf: [[0, 0], [4, 1]],
  layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.25, phone: 0.15, gallery_9: 0.1}}]
link_classes:
  cable: {share: 0.8, downlink_kbps: [8000, 100000], uplink_kbps: [3000, 15000], rtt_ms: [18, 50], jitter_ms: 6, queue_ms: 200}
  lossy: {share: 0.1, downlink_kbps: [4000, 30000], uplink_kbps: [2500, 8000], rtt_ms: [30, 80], jitter_ms: 20, loss_rate: 0.02, mean_loss_burst_packets: 3, queue_ms: 200}
  policed: {share: 0.1, downlink_kbps: [2500, 8000], uplink_kbps: [1800, 4000], rtt_ms: [20, 60], token_bucket_bytes: 40000, queue_bytes: 8000}
provider_groups: [{name: degraded, share: 1, shared_queue_ms: 200}]
`

const collapseCurve = "[[10, 2500], [10.1, 380], [25, 380], [25.1, 900], [40, 900], [40.1, 2500]]"

func TestProviderGroupFillsSharedLinkSteadily(t *testing.T) {
	t.Parallel()
	requireCriteria(t, []linkCase{
		buildProviderCase("collapse", 150, 50, 4, collapseCurve, sharedCriteria+", min_smooth_session_share: 0.97, max_downswitch_ms: 2000, max_recovery_to_reference_s: 10"),
		buildProviderCase("few-viewers-per-forwarder", 120, 25, 30, collapseCurve, sharedCriteria),
		{
			name: "collapse-below-base-layers", durationS: 22, forwarderCount: 3,
			workload:    strings.Replace(mixedProviderWorkload, "speaker_with_strip: 0.5, speaker_only: 0.25, phone: 0.15, gallery_9: 0.1", "speaker_with_strip: 1", 1),
			linkChanges: "{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: [[12, 3000], [12.1, 700]]}",
			criteria:    "min_downswitch_count: 100, max_downswitch_ms: 2000",
		},
		buildProviderCase("slow-decline", 120, 45, 4, "[[10, 1500], [30, 400]]", sharedCriteria+", max_downswitch_ms: 2000"),
		{
			name: "decline-and-second-collapse", workload: mixedProviderWorkload, durationS: 46, forwarderCount: 3,
			linkChanges: "{type: shared_capacity_curve, target: 'provider:degraded', kbps_per_active_member: [[8, 2200], [26, 950], [31, 950], [32, 3000], [38, 3000], [39, 1100]]}",
			criteria:    "min_downswitch_count: 200, max_downswitch_ms: 2000, max_safety_violation_count: 0, min_smooth_session_share: 0.95, max_shared_link_drop_share: 0.01",
		},
		{
			name: "longer-route-with-loss", workload: buildProviderWorkload(60), durationS: 35, criteria: "min_aggregate_enhancement_ratio: 0.95",
			linkChanges: "{type: step, at_s: 10, added_rtt_ms: 100, loss_rate: 0.03}",
		},
		{
			name: "downloads-on-all-links", workload: buildProviderWorkload(60), durationS: 30, criteria: "min_aggregate_enhancement_ratio: 0.95",
			linkChanges: "{type: step, at_s: 0, downlink_kbps: [3000, 20000], queue_ms: 80}, {type: tcp_cross_traffic, start_s: 10, on_s: 10, off_s: 5}",
		},
		{
			name: "downloads-on-own-links", workload: buildProviderWorkload(60), durationS: 35, criteria: "min_aggregate_enhancement_ratio: 0.99",
			linkChanges: "{type: step, target: 'link_class:fiber', at_s: 0, downlink_kbps: [20000, 60000]}, {type: tcp_cross_traffic, target: 'link_class:fiber', start_s: 10, on_s: 10, off_s: 10}",
		},
	})
}

func TestIndependentBackoffUsesLessOfSharedLink(t *testing.T) {
	t.Parallel()
	collapse := buildProviderCase("collapse", 60, 25, 4, collapseCurve, "")
	independent, grouped := collapse.run(t, simulator.Options{DisableProviderGroups: true}), collapse.run(t, simulator.Options{})
	require.Less(t, independent.Metrics["shared_link_utilization"], grouped.Metrics["shared_link_utilization"]-0.05)
}

// The scorer counts a gap of 183 ms as a freeze, so lower frame rates cannot be scored.
func TestLayersFollowStepsAtOtherFrameRatesAndKeyframeSizes(t *testing.T) {
	t.Parallel()
	const criteria = "min_downswitch_count: 10, max_downswitch_ms: 2000, min_smooth_session_share: 0.9"
	var cases []linkCase
	for _, media := range []struct{ frameRate, keyframeSizeRatio int }{{15, 4}, {60, 16}} {
		cases = append(cases, linkCase{
			name: fmt.Sprintf("%d-fps", media.frameRate), durationS: 56, linkChanges: randomSteps, criteria: criteria,
			workload: classGroups + fmt.Sprintf("media: {frame_rate: %d, keyframe_size_ratio: %d}\n", media.frameRate, media.keyframeSizeRatio),
		})
	}
	requireCriteria(t, cases)
}
