package overload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

type testViewer struct {
	claim Claim
	tile  [1]allocation.Tile
}

func allocateViewers(ledger *Ledger, viewers []testViewer) (layers []int8) {
	for index := range viewers {
		viewer := &viewers[index]
		subscriptions := []Subscription{{RequestedLayer: 2, PermittedLayer: 2, ForwardedLayer: viewer.tile[0].Layer}}
		ledger.LimitTiles(&viewer.claim, viewer.tile[:], subscriptions)
		allocation.Allocate(viewer.tile[:], 0, allocation.NewLimits(allocation.NoLimit, allocation.NoLimit))
		ledger.RecordTiles(&viewer.claim, viewer.tile[:], subscriptions, 0, allocation.NoLimit)
		layers = append(layers, viewer.tile[0].Layer)
	}
	return layers
}

func newTestViewers(count int) []testViewer {
	viewers := make([]testViewer, count)
	for index := range viewers {
		viewers[index] = testViewer{Claim{Rank: uint8(index)}, [1]allocation.Tile{{Rates: allocation.NominalRates, Layer: allocation.Suspended}}}
	}
	return viewers
}

func TestLedgerShedsExcessThenTopLayersAndNeverAReservedBaseLayer(t *testing.T) {
	ledger, viewers := NewLedger(), newTestViewers(3)
	viewers[0].tile[0].Rates.CumulativeKbps = [3]int32{170, 556, 2500}
	require.Equal(t, []int8{2, 2, 2}, allocateViewers(&ledger, viewers))
	for _, step := range []struct {
		limitKbps int
		expected  []int8
	}{{5000, []int8{1, 2, 2}}, {3000, []int8{1, 2, 1}}, {1300, []int8{1, 1, 0}}, {0, []int8{0, 0, 0}}} {
		ledger.SetLimits(step.limitKbps, NoLimit)
		require.Equal(t, step.expected, allocateViewers(&ledger, viewers), "limit %d kbps", step.limitKbps)
		require.True(t, ledger.IsShedding())
	}
	for index := range viewers {
		ledger.RemoveClaim(&viewers[index].claim)
	}
	require.Zero(t, ledger.priorityKbps)
	require.Zero(t, ledger.demandKbps|ledger.baseKbps|ledger.forwardedKbps)
}

func TestViewersShareAShortageInTurns(t *testing.T) {
	const shedCount = 4
	ledger, viewers, rates := NewLedger(), newTestViewers(RankCount), allocation.NominalRates.CumulativeKbps
	ledger.SetLimits(NoLimit, int((RankCount-shedCount)*rates[2]+shedCount*rates[1]))
	allocateViewers(&ledger, viewers)
	missingLayerCounts := make([]int, RankCount)
	for range RankCount {
		ledger.rotateRanks()
		// A revoked layer is free only at the allocation after its keyframe.
		for range 3 {
			allocateViewers(&ledger, viewers)
		}
		ledger.endRotation()
		for index, layer := range allocateViewers(&ledger, viewers) {
			missingLayerCounts[index] += 2 - int(layer)
		}
	}
	for _, count := range missingLayerCounts {
		require.InDelta(t, shedCount, count, 1)
	}
}

func TestNewViewersGetOnlyTheLayersThatRemain(t *testing.T) {
	ledger, viewers := NewLedger(), newTestViewers(4)
	ledger.SetLimits(NoLimit, 3300)
	require.Equal(t, []int8{2, 2, 1, 0}, allocateViewers(&ledger, viewers))
	require.True(t, ledger.NeedsRelief())
	ledger.SetLimits(NoLimit, 6000)
	require.Equal(t, []int8{2, 2, 2, 2}, allocateViewers(&ledger, viewers))
	require.False(t, ledger.IsShedding())
}

func TestShedLayerReturnsBeforeItsKeyframeOnlyWithinTheRaiseLimit(t *testing.T) {
	ledger, viewers := NewLedger(), newTestViewers(3)
	allocateBeforeKeyframe := func(keepKbps, raiseKbps int) []int8 {
		for index := range viewers {
			viewers[index].tile[0].Layer = 2 // The forwarded layer counts as held.
		}
		ledger.SetLimits(keepKbps, raiseKbps)
		return allocateViewers(&ledger, viewers)
	}
	require.Equal(t, []int8{2, 2, 2}, allocateBeforeKeyframe(NoLimit, NoLimit))
	require.Equal(t, []int8{2, 2, 1}, allocateBeforeKeyframe(3500, 3500))
	for range 2 {
		require.Equal(t, []int8{2, 2, 1}, allocateBeforeKeyframe(NoLimit, 1000), "the loop is on time, but full")
	}
	require.Equal(t, []int8{2, 2, 2}, allocateBeforeKeyframe(NoLimit, 6000), "the loop has spare time")
	require.Equal(t, []int8{2, 2, 2}, allocateBeforeKeyframe(NoLimit, 1000), "a restored layer is kept like any other")
}
