//go:build !race

package simulator_test

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

func TestTilesCatchUpAfterAStall(t *testing.T) {
	t.Parallel()
	runRegressionCases(t, []regressionCase{
		{
			name: "narrow-links", options: simulator.Options{MeanStall: 350 * time.Millisecond, HasFixedStalls: true}, seedCount: 3,
			scenario: buildFleet(4, "downlink_kbps: 2500, rtt_ms: 30") + `
duration_s: 40
meeting_groups: [{name: classes, meeting_count: 4, size: [6, 6, 6], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}]`,
		},
		{
			name: "loaded-loop", options: simulator.Options{CPUFactor: 12, MeanStall: 330 * time.Millisecond, HasFixedStalls: true}, seedCount: 4,
			scenario: buildFleet(1, "downlink_kbps: 3000, rtt_ms: 30") + `
duration_s: 20
meeting_groups: [{name: classes, meeting_count: 3, size: [9, 9, 9], publisher_share: 1, layout_shares: {speaker_with_strip: 0.7, gallery_9: 0.3}, arrival_cdf: [[0, 0], [4, 1]]}]`,
		},
	})
}
