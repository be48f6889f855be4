//go:build !race

package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/checker"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// The stalls also freeze tiles, so this test reads only the check of refusals.
func TestStalledForwarderWithIdleCPUAcceptsRehoming(t *testing.T) {
	t.Parallel()
	parsed := parseScenario(t, "name: stalling-host\n"+buildFleet(1, wideLinkFields)+`
duration_s: 20
meeting_groups: [{name: classes, meeting_count: 10, size: [4, 4, 4], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]`)
	knownbug.ExpectFailure(t, "rehoming-refused", "re-homing offer was refused", func(t *testing.T) {
		for offset := range uint64(knownBugSeedCount) {
			result := runPackets(t, simulator.Options{Scenario: parsed, Seed: *seed + offset, CPUFactor: 10, MeanStall: 250 * time.Millisecond}, t.TempDir())
			for _, violation := range result.Checks[checker.CheckExplicitAnswer-1].Examples {
				require.Fail(t, violation.String())
			}
		}
	})
}
