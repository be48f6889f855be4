package congestion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollapseDropsEnhancementLayerThatBarelyFits(t *testing.T) {
	path := newTestPath(6000)
	path.controller.SetRates(3000, 3000)
	path.exchangeBursts(t, 20)
	path.setRate(1500)
	path.exchangeBursts(t, 4)
	require.Less(t, path.controller.GetLimits(path.now).EnhancementKeepKbps, 1200)
}
