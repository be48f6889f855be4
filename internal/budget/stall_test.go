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

func TestPreemptibleMembersRegainCapacitySoonAfterStarvation(t *testing.T) {
	b := newTestBudget(1, 0)
	cost := Cost{Base: Resources{CPUTime: b.computeLimit(KindPreemptible).Base.CPUTime * 9 / 10}}
	b.Calibrate(Sample{Duration: time.Second, UsedCores: 0.05, CoreCount: 1, Loops: []LoopSample{{Utilization: 1, IsShedding: true}}})
	require.Error(t, b.Admit(KindPreemptible, cost))
	b.Calibrate(Sample{Duration: 6 * time.Second, UsedCores: 0.05, CoreCount: 1, Loops: []LoopSample{{Utilization: 0.05}}})
	require.Error(t, b.Admit(KindRehoming, cost), "other forwarders are tried first")
	require.NoError(t, b.Admit(KindPreemptible, cost))
	require.False(t, b.NeedsPreemption(Cost{}))
}
