//go:build !race

// A simulation runs on one goroutine, and takes ten times as long with the race detector.

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// The sample has the first seeds whose fleets have at most four cores and whose faults stay within the reserve. A large fleet takes over a minute.
func TestRandomOverloadKeepsBaseLayers(t *testing.T) {
	t.Parallel()
	for seed, count := uint64(0), 0; count < 4; seed++ {
		drawn, err := simulator.DrawRandomOverload(seed)
		require.NoError(t, err)
		if drawn.CPUFactor > 12 || drawn.ExceedsReserve {
			continue
		}
		count++
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			result := runPackets(t, drawn.Options, t.TempDir())
			requirePassedReport(t, result)
			require.Greater(t, result.Metrics["admitted_session_count"], 50.0)
		})
	}
}
