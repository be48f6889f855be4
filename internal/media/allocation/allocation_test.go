package allocation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testAudioKbps = 60

var testRates = Rates{CumulativeKbps: [LayerCount]int32{170, 550, 1300}, TopLayer: 2}

func newTiles(maxLayers ...int8) []Tile {
	tiles := make([]Tile, len(maxLayers))
	for index, maxLayer := range maxLayers {
		tiles[index] = Tile{Rates: testRates, MaxLayer: maxLayer, Layer: Suspended}
	}
	return tiles
}

func allocateLayers(tiles []Tile, limits Limits) (layers []int8) {
	Allocate(tiles, testAudioKbps, limits)
	for _, tile := range tiles {
		layers = append(layers, tile.Layer)
	}
	return layers
}

func TestBaseLayersComeBeforeEnhancementInPriorityOrder(t *testing.T) {
	for kbps, expected := range map[int][]int8{
		0: {-1, -1, -1}, 230: {0, -1, -1}, 569: {0, 0, -1}, 570: {0, 0, 0}, 950: {1, 0, 0}, 1700: {1, 1, 0}, 2080: {2, 1, 0},
	} {
		require.Equal(t, expected, allocateLayers(newTiles(2, 1, 0), NewLimits(kbps, kbps)), "%d kbps", kbps)
	}
}

func TestResultSumsTheRates(t *testing.T) {
	tiles := newTiles(2, 0)
	expected := Result{AllocatedKbps: 780, BaseKbps: 400, DemandKbps: 1530, BaseDemandKbps: 400, NextKbps: 1530, IsChanged: true}
	require.Equal(t, expected, Allocate(tiles, testAudioKbps, NewLimits(1000, 1000)))
	require.False(t, Allocate(tiles, testAudioKbps, NewLimits(1000, 1000)).IsChanged)
}

func TestLayerIsKeptBetweenRaiseAndKeepLimits(t *testing.T) {
	tiles := newTiles(2)
	require.Equal(t, []int8{1}, allocateLayers(tiles, NewLimits(1400, 1300)))
	require.Equal(t, []int8{2}, allocateLayers(tiles, NewLimits(1500, 1400)))
	require.Equal(t, []int8{2}, allocateLayers(tiles, NewLimits(1400, 1300)))
	require.Equal(t, []int8{1}, allocateLayers(tiles, NewLimits(1300, 1200)))
}

func TestEnhancementCapNeverSuspendsTile(t *testing.T) {
	require.Equal(t, []int8{0, 0, 0}, allocateLayers(newTiles(2, 0, 0), NewLimits(5000, 5000).CapEnhancement(0)))
	require.Equal(t, []int8{1, 0, 0}, allocateLayers(newTiles(2, 0, 0), NewLimits(5000, 5000).CapEnhancement(1000)))
}

func TestSilentSourceUsesNoBandwidth(t *testing.T) {
	tiles := newTiles(2, 0)
	tiles[0].Rates.TopLayer = Suspended
	require.Equal(t, []int8{Suspended, 0}, allocateLayers(tiles, NewLimits(230, 230)))
	require.Equal(t, []int8{0, 0}, allocateLayers(tiles, NewLimits(400, 400)))
}

func TestSuspendedTileThatMovesUpReplacesAHeldTile(t *testing.T) {
	tiles := newTiles(0, 0)
	tiles[0].Layer, tiles[1].Layer = Suspended, 0
	require.Equal(t, []int8{0, Suspended}, allocateLayers(tiles, NewLimits(240, 220)))
}

func TestDitheredViewersAverageTheFairShare(t *testing.T) {
	for _, shareKbps := range []int{300, 610, 900} {
		totalKbps := 0
		for index := range 1000 {
			limits := NewLimits(NoLimit, NoLimit)
			limits.FairShareKbps, limits.Dither = shareKbps, float32(index)/1000
			totalKbps += Allocate(newTiles(2), testAudioKbps, limits).AllocatedKbps
		}
		require.InDelta(t, shareKbps, totalKbps/1000, 2)
	}
}

func TestFairShareNeverSuspendsFirstTile(t *testing.T) {
	limits := NewLimits(NoLimit, NoLimit)
	limits.FairShareKbps, limits.Dither = 1, 0.5
	require.Equal(t, []int8{0, -1}, allocateLayers(newTiles(2, 0), limits))
}

// sendPictures feeds 25 pictures per second with layerBytes per layer, and returns the end time.
func sendPictures(meter *Meter, now, duration time.Duration, layerBytes ...int) time.Duration {
	for end := now + duration; now < end; now += 40 * time.Millisecond {
		for layer, ipBytes := range layerBytes {
			meter.AddPacket(now, layer, ipBytes)
		}
	}
	return now
}

func TestMeterConvergesToTheSentRates(t *testing.T) {
	var meter Meter
	now := sendPictures(&meter, time.Hour, 30*time.Second, 500, 2000, 10000)
	require.InEpsilonSlice(t, []int32{100, 500, 2500}, new(meter.GetRates(now)).CumulativeKbps[:], 0.02)
}

func TestMeterKeepsLayersThroughPauseAndThenReportsSilence(t *testing.T) {
	var meter Meter
	now := sendPictures(&meter, 0, 5*time.Second, 850, 1940, 3785)
	before := meter.GetRates(now)
	meter.AddPacket(now+2*time.Second, 0, 850)
	require.Equal(t, before, meter.GetRates(now+2*time.Second))
	require.EqualValues(t, Suspended, meter.GetRates(now+6*time.Second).TopLayer)
}

// The selection must follow the source without any change of the limits, that is, without feedback.
func TestSelectLowerLayerWhenTopLayerStops(t *testing.T) {
	var meter Meter
	tiles := newTiles(2)
	selectLayer := func(now time.Duration) int8 {
		tiles[0].Rates = meter.GetRates(now)
		return allocateLayers(tiles, NewLimits(5000, 5000))[0]
	}
	now := sendPictures(&meter, 0, 5*time.Second, 850, 1940, 3785)
	require.EqualValues(t, 2, selectLayer(now))
	now = sendPictures(&meter, now, 400*time.Millisecond, 850, 1940)
	require.EqualValues(t, 1, selectLayer(now))
	now = sendPictures(&meter, now, 20*time.Second, 850, 1940)
	now = sendPictures(&meter, now, 40*time.Millisecond, 850, 1940, 3785)
	require.EqualValues(t, 2, selectLayer(now))
	require.InEpsilon(t, 1315, tiles[0].Rates.CumulativeKbps[2], 0.1)
}

func BenchmarkAllocate(b *testing.B) {
	tiles := newTiles(2, 0, 0, 0, 0)
	for b.Loop() {
		Allocate(tiles, testAudioKbps, NewLimits(5000, 4000))
	}
}

func TestLayerIsAddedOnlyIfItsKeyframesFit(t *testing.T) {
	tiles := newTiles(1)
	tiles[0].Rates.KeyframeKbps = [LayerCount]uint16{5000, 800, 2000}
	result := Allocate(tiles, testAudioKbps, NewLimits(859, 800))
	require.EqualValues(t, 0, tiles[0].Layer, "the base layer is exempt")
	require.Equal(t, 860, result.DemandKbps)
	require.Equal(t, []int8{1}, allocateLayers(tiles, NewLimits(860, 800)))
	require.Equal(t, []int8{1}, allocateLayers(tiles, NewLimits(700, 650)), "the cursor drops a held layer, at a keyframe that is sent anyway")
}

func TestMeterTakesNoKeyframeForAChangeOfTheRate(t *testing.T) {
	const pictureInterval, meanBytes, keyframeIndex = 40 * time.Millisecond, 850, 74
	var meter Meter
	for index := range 200 {
		now, ipBytes := time.Duration(index)*pictureInterval, meanBytes
		if index == keyframeIndex {
			ipBytes = 13 * meanBytes
		} else if index > keyframeIndex && index <= keyframeIndex+16 {
			ipBytes = meanBytes / 4
		}
		if meter.AddPacket(now, 0, ipBytes); index == keyframeIndex {
			meter.ObserveKeyframe()
		}
		require.InDelta(t, 170, meter.GetRates(now).CumulativeKbps[0], 10, "at %v", now)
	}
}

func TestReducedFrameRateUsesOnlyTheRateThatBaseLayersLeave(t *testing.T) {
	tiles := newTiles(2, 0, 0)
	for _, step := range []struct {
		keepKbps, raiseKbps, allocatedKbps int
		expectedLayers                     []int8
		isSecondReduced                    bool
	}{
		{399, 399, 315, []int8{0, 0, Suspended}, true},
		{315, 300, 315, []int8{0, 0, Suspended}, true},
		{314, 300, 230, []int8{0, Suspended, Suspended}, false},
		{399, 314, 230, []int8{0, Suspended, Suspended}, false},
		{399, 315, 315, []int8{0, 0, Suspended}, true},
		{420, 399, 315, []int8{0, 0, Suspended}, true},
		{420, 400, 400, []int8{0, 0, Suspended}, false},
	} {
		tiles[1].Rates = testRates
		tiles[1].Rates.UpperTemporalPercent = 50
		result := Allocate(tiles, testAudioKbps, NewLimits(step.keepKbps, step.raiseKbps))
		require.Equal(t, step.expectedLayers, []int8{tiles[0].Layer, tiles[1].Layer, tiles[2].Layer}, "%+v", step)
		require.Equal(t, step.isSecondReduced, tiles[1].IsReduced, "%+v", step)
		require.Equal(t, step.allocatedKbps, result.AllocatedKbps, "%+v", step)
	}
}
