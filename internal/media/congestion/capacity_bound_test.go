package congestion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCapacityBoundRisesOnlyAfterTwoSamples(t *testing.T) {
	const noiseSeconds = 0.001
	bound, fastSample := capacityBound{rate: rateFromKbps(500)}, transfer{byteCount: 2500, seconds: 0.004, trainCount: 1}
	bound.addSample(0, fastSample, noiseSeconds, rateFromKbps(5000))
	require.Equal(t, 500, bound.rate.toKbps())
	bound.addSample(0, fastSample, noiseSeconds, rateFromKbps(5000))
	require.Equal(t, 5000, bound.rate.toKbps())
}
