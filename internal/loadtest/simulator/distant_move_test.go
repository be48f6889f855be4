//go:build !race

package simulator_test

import (
	"fmt"
	"testing"
)

func buildDrainScenario(roundTripMs int) string {
	return buildFleet(2, fmt.Sprint("downlink_kbps: 40000, rtt_ms: ", roundTripMs)) + `
duration_s: 14
meeting_groups: [{name: classes, meeting_count: 4, size: [6, 6, 6], publisher_share: 0.5, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}]
faults: [{at_s: 8, type: rolling_restart, target: 'zone:north', target_count: 2, interval_s: 3, termination_timeout_s: 3, restart_after_s: 0.1}]
pass_criteria: {max_migration_freeze_p99_ms: 300}`
}

func TestPlannedMoveKeepsDistantTilesPlaying(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{name: "drain-at-long-round-trip", scenario: buildDrainScenario(250)},
		{
			name: "drain-at-satellite-round-trip", scenario: buildDrainScenario(560),
			seedCount: knownBugSeedCount, knownBug: "planned-move-freezes", failurePattern: "migration_freeze_p99_ms.*FAIL",
		},
	})
}
