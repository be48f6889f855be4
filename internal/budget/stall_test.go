package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPossibleStallIsStarvationOnlyIfItLasts(t *testing.T) {
	b := newTestBudget(1, 0)
	capacityKbps := b.GetCapacityKbps()
	saturated := Sample{Duration: time.Second, UsedCores: 0.4, CoreCount: 1, Loops: []LoopSample{{Utilization: 1, IsShedding: true, MayHaveStalled: true}}}
	recovered := Sample{Duration: time.Second, UsedCores: 0.4, CoreCount: 1, Loops: []LoopSample{{Utilization: 0.6, MayHaveStalled: true}}}
	for _, sample := range []Sample{saturated, recovered, saturated} {
		b.Calibrate(sample)
		require.False(t, b.IsStarved())
		require.Equal(t, capacityKbps, b.GetCapacityKbps())
	}
	b.Calibrate(saturated)
	require.True(t, b.IsStarved())
	require.Less(t, b.GetCapacityKbps(), capacityKbps/2)
}
