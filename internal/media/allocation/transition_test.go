package allocation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewTileWaitsForDownshiftThatReleasesItsBandwidth(t *testing.T) {
	for sentMainLayer, expectedLayer := range map[int8]int8{1: Suspended, 0: 0} {
		tiles := newTiles(2, 0)
		require.Equal(t, []int8{0, 0}, allocateLayers(tiles, NewLimits(700, 700)))
		DeferUpshifts(tiles, []int8{sentMainLayer, Suspended}, 700-testAudioKbps)
		require.Equal(t, expectedLayer, tiles[1].Layer, "main tile sends layer %d", sentMainLayer)
	}
}

func TestSuspensionReleasesBandwidthImmediately(t *testing.T) {
	tiles := newTiles(0, 0)
	require.Equal(t, []int8{0, Suspended}, allocateLayers(tiles, NewLimits(250, 250)))
	DeferUpshifts(tiles, []int8{Suspended, 0}, 250-testAudioKbps)
	require.Zero(t, tiles[0].Layer)
}
