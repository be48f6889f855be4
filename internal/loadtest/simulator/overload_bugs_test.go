//go:build !race

package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

const wideLinkFields = "downlink_kbps: 40000, rtt_ms: 30"

// buildFleet returns the cluster of forwarderCount forwarders with one core each, and the only link class.
func buildFleet(forwarderCount int, linkFields string) string {
	return fmt.Sprintf(`cluster: {cores_per_forwarder: 1, zones: [{name: north, role: home, forwarder_count: %d, origin_share: 1}]}
link_classes: {cable: {share: 1, uplink_kbps: 20000, queue_ms: 200, %s}}`, forwarderCount, linkFields)
}

func TestKnownBugsOfOverloadAndFailover(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{
			name: "only-survivor-is-throttled", knownBug: "overload-freezes", failurePattern: "froze for .* was loaded",
			options: simulator.Options{CPUFactor: 16}, seedCount: 20, scenario: buildFleet(2, wideLinkFields) + `
duration_s: 15
meeting_groups: [{name: workshops, meeting_count: 20, size: [10, 10, 10], publisher_share: 1, layout_shares: {gallery_9: 1}, arrival_unit: meeting, arrival_cdf: [[0, 0], [4, 1]]}]
faults:
- {at_s: 6, type: kill, target: forwarder_with_most_viewers}
- {at_s: 8, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.5, duration_s: 7}`,
		},
		{
			name: "narrow-links-on-stalling-host", knownBug: "long-stall-freezes", failurePattern: "PROMISE 9 BROKEN",
			options: simulator.Options{MeanStall: 70 * time.Millisecond}, seedCount: 40, scenario: buildFleet(4, "downlink_kbps: 2500, rtt_ms: 30") + `
duration_s: 40
meeting_groups: [{name: classes, meeting_count: 4, size: [6, 6, 6], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}]`,
		},
		{
			name: "address-changes-on-loaded-forwarder", knownBug: "full-school-hour-freezes", failurePattern: "was loaded: .*link change in flight",
			options: simulator.Options{CPUFactor: 20}, seedCount: 30, scenario: buildFleet(1, "downlink_kbps: 40000, rtt_ms: 80") + `
duration_s: 15
churn: {address_changes_per_participant_minute: 6}
meeting_groups: [{name: classes, meeting_count: 4, size: [15, 15, 15], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [4, 1]]}]
faults: [{at_s: 7, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.95, duration_s: 8}]`,
		},
		{
			name: "moves-off-throttled-forwarder", knownBug: "loaded-moves", failurePattern: "migration_freeze_p99_ms .* FAIL",
			options: simulator.Options{CPUFactor: 8}, seedCount: 20, scenario: buildFleet(3, "downlink_kbps: 40000, rtt_ms: [20, 100]") + `
duration_s: 16
meeting_groups: [{name: classes, meeting_count: 6, size: [12, 12, 12], publisher_share: 0.3, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]
faults: [{at_s: 7, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.3, duration_s: 9}]
pass_criteria: {max_migration_freeze_p99_ms: 300}`,
		},
		{
			name: "screen-above-rate-limit", knownBug: "policer-still-pauses", failurePattern: "timely_screen_share .* FAIL",
			scenario: buildFleet(1, wideLinkFields) + `
duration_s: 20
media: {screen_kbps: 5000}
meeting_groups: [{name: classes, meeting_count: 1, size: [4, 4, 4], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [1, 1]]}]
events: [{at_s: 4, type: share_screen, duration_s: 15}]
pass_criteria: {min_timely_screen_share: 0.95}`,
		},
		{
			name: "tcp-retransmissions-outlast-join-deadline", knownBug: "join-unanswered-on-lossy-path", failurePattern: "neither an acceptance nor an error code",
			seedCount: 20, scenario: buildFleet(1, "downlink_kbps: 40000, rtt_ms: 600, loss_rate: 0.08") + `
duration_s: 10
meeting_groups: [{name: classes, meeting_count: 10, size: [10, 10, 10], media_mode: first_frame, publisher_share: 0.01, layout_shares: {gallery_9: 1}, arrival_cdf: [[0, 0], [1, 1]]}]`,
		},
	})
}
