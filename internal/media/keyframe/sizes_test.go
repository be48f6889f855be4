package keyframe

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizesKeepTheMeanOfALayerThatAKeyframeLacks(t *testing.T) {
	var sizes Sizes
	measureKeyframe := func(isIndependent bool, layerBytes ...int) [3]uint16 {
		sizes.StartKeyframe()
		for layer, ipBytes := range layerBytes {
			sizes.AddPacket(layer, ipBytes)
		}
		sizes.FinishKeyframe(isIndependent)
		return sizes.GetKbps()
	}
	require.Equal(t, [3]uint16{266, 800, 1866}, measureKeyframe(false, 10_000, 20_000, 40_000))
	require.Equal(t, [3]uint16{533, 1066, 2133}, measureKeyframe(false, 30_000))
	require.Equal(t, [3]uint16{533, 533, 1066}, measureKeyframe(true, 20_000))
}

func TestMaxBytesFollowTheSpreadOfKeyframes(t *testing.T) {
	var sizes Sizes
	for index := range maxMeanCount {
		sizes.StartKeyframe()
		sizes.AddPacket(0, 10_000)
		sizes.AddPacket(1, 7000+6000*(index%2))
		sizes.FinishKeyframe(false)
	}
	maxBytes := sizes.GetMaxBytes()
	require.Less(t, maxBytes[0], int32(12_000))
	require.Greater(t, maxBytes[1], int32(30_000))
	require.Zero(t, maxBytes[2])
}
