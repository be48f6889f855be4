package overload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCapacityIsMeasuredOnlyUnderRealLoad(t *testing.T) {
	for expected, load := range map[uint64]Load{
		2 * loopCapacityKbps: {LoopCount: 2, CommittedKbps: 5000, MeasuredKbps: 4000, Utilization: 0.9},
		1_050_000:            {LoopCount: 1, CommittedKbps: 750_000, MeasuredKbps: 600_000, Utilization: 0.75},
		47_250:               {LoopCount: 1, CommittedKbps: 50_000, MeasuredKbps: 40_000, Utilization: 1, Shedding: true},
		200_000:              {LoopCount: 1, LimitKbps: 200_000},
	} {
		require.Equal(t, expected, load.EstimateCapacityKbps())
	}
}

func TestOnlyUsedCPUAndEgressLimitRehoming(t *testing.T) {
	for expected, load := range map[uint64]Load{
		loopCapacityKbps: {LoopCount: 1, CommittedKbps: 150_000, MeasuredKbps: 140_000, Utilization: 1, CPUShare: 0.2, Shedding: true},
		200_000:          {LoopCount: 1, LimitKbps: 200_000, CommittedKbps: 5000, Utilization: 1, CPUShare: 0.9, Shedding: true},
		1_300_000:        {LoopCount: 1, CommittedKbps: 1_000_000, MeasuredKbps: 900_000, Utilization: 1, CPUShare: 1},
	} {
		require.Equal(t, expected, load.EstimateRehomingLimitKbps())
	}
}
