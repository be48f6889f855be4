//go:build !race

package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// The stalls also freeze tiles, so this test reads only the check of refusals.
func TestStalledForwarderWithIdleCPUAcceptsRehoming(t *testing.T) {
	t.Parallel()
	parsed := parseScenario(t, "name: stalling-host\n"+buildFleet(1, wideLinkFields)+`
duration_s: 20
meeting_groups: [{name: classes, meeting_count: 10, size: [4, 4, 4], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]`)
	for offset := range uint64(knownBugSeedCount) {
		result := runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed + offset, CPUFactor: 10, MeanStall: 250 * time.Millisecond}, t.TempDir())
		for _, violation := range result.Checks[checker.CheckExplicitAnswer-1].Examples {
			require.Fail(t, violation.String())
		}
	}
}

// The throttle moves the classes to the other forwarder, which is killed 3 s after the throttle's end.
func TestForwarderAcceptsRehomingSoonAfterItsThrottle(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{{
		name: "kill-after-ended-throttle", options: simulator.Options{CPUFactor: 8}, seedCount: 6, scenario: buildFleet(2, wideLinkFields) + `
duration_s: 18
meeting_groups: [{name: classes, meeting_count: 12, size: [8, 8, 8], publisher_share: 1, layout_shares: {gallery_9: 1}, arrival_unit: meeting, arrival_cdf: [[0, 0], [4, 1]]}]
faults:
- {at_s: 7, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.2, duration_s: 2}
- {at_s: 12, type: kill, target: forwarder_with_most_viewers}`,
	}})
}
