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
