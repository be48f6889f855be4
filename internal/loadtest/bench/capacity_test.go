package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCapacitySearchNeedsThreeRunsFromANearbyScale(t *testing.T) {
	for _, capacity := range []float64{3.7, 3.9, 4.1, 4.4} {
		runCount := 0
		_, _, err := SearchScale(4, func(scale float64) (bool, error) {
			runCount++
			return scale <= capacity, nil
		})
		require.NoError(t, err)
		require.Equal(t, 3, runCount, "capacity %g", capacity)
	}
}
