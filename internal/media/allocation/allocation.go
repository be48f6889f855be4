// Package allocation divides a viewer's bandwidth among audio and video tiles, and measures the
// layer rates that it needs for that. It has no I/O and does not allocate memory. All rates are
// IP-level kbps.
package allocation

import "math"

const (
	// LayerCount is the number of spatial layers of a video source.
	LayerCount = 3

	// Suspended is the layer of a tile that gets no video.
	Suspended = -1

	// NoLimit is a limit in kbps that never applies.
	NoLimit = math.MaxInt32

	// fairShareHysteresis keeps noise in the measured rates from switching the viewers whose Dither
	// is at the edge of the fair share.
	fairShareHysteresis = 1.03
)

// Rates describes what a source sends.
type Rates struct {
	// CumulativeKbps is the rate of layers 0 to i together. For a layer above TopLayer it is the
	// expected rate when that layer resumes.
	CumulativeKbps [LayerCount]int32
	// KeyframeKbps is the rate that delivers a large keyframe of layers 0 to i in time, or 0 if that is unknown.
	KeyframeKbps [LayerCount]uint16
	// TopLayer is the highest layer that the source currently sends, or Suspended if it is silent.
	TopLayer int8
	// UpperTemporalPercent is the part of the base layer that a reduced frame rate omits, or 0 without temporal layers.
	UpperTemporalPercent uint8
}

// Tile is one video subscription of a viewer.
type Tile struct {
	// Rates is the tile's source.
	Rates Rates
	// MaxLayer is the highest layer that the viewer requests.
	MaxLayer int8
	// Layer is the previous result on input, which supplies the hysteresis, and the new target layer
	// or Suspended on output. A new tile starts at Suspended; keep the value when a slot changes its
	// source. A tile whose source is silent gets layer 0 if that would fit, and uses no bandwidth.
	Layer int8
	// IsReduced means that the tile gets layer 0 at a reduced frame rate, in place of a suspension. Like Layer, it is input and output.
	IsReduced bool
}

// Limits bounds the total rate of a viewer, audio included.
type Limits struct {
	// KeepKbps is the highest total at which a layer that a tile already has is kept.
	KeepKbps int
	// RaiseKbps is the highest total at which a tile gets a layer that it does not have. The
	// distance to KeepKbps is the hysteresis.
	RaiseKbps int
	// EnhancementKeepKbps and EnhancementRaiseKbps are further limits of the same kind that apply
	// only to layers above the base layer. They carry the server's load shedding, and never suspend a tile.
	EnhancementKeepKbps  int
	EnhancementRaiseKbps int
	// FairShareKbps, if positive, is the mean total of the viewers behind a shared bottleneck. A step
	// is granted if the point at the fraction Dither of it is within the share. With Dither uniform in
	// [0, 1) across viewers, their mean rate is the share even though each has a whole layer. The
	// share never suspends the first tile.
	FairShareKbps int
	Dither        float32
	// BaseShareKbps replaces a lower FairShareKbps for base layers, and MinBaseDither a lower Dither.
	BaseShareKbps int
	MinBaseDither float32
}

// NewLimits returns the limits of a link, with no further limit on enhancement layers.
func NewLimits(keepKbps, raiseKbps int) Limits {
	return Limits{KeepKbps: keepKbps, RaiseKbps: raiseKbps, EnhancementKeepKbps: NoLimit, EnhancementRaiseKbps: NoLimit}
}

// CapEnhancement returns limits under which enhancement layers never take the total above totalKbps.
func (l Limits) CapEnhancement(totalKbps int) Limits {
	l.EnhancementKeepKbps = min(l.EnhancementKeepKbps, totalKbps)
	l.EnhancementRaiseKbps = min(l.EnhancementRaiseKbps, totalKbps)
	return l
}

// Result summarizes an allocation. Every rate includes audio.
type Result struct {
	// AllocatedKbps is the rate of the selected layers.
	AllocatedKbps int
	// BaseKbps is the part of AllocatedKbps that is audio and base layers.
	BaseKbps int
	// DemandKbps is the rate if every tile had the highest requested layer that its source sends.
	DemandKbps int
	// BaseDemandKbps is the part of DemandKbps that is audio and base layers.
	BaseDemandKbps int
	// NextKbps is the total after the first step that did not fit, or 0 if every step fits.
	NextKbps int
	// IsChanged reports whether the Layer of any tile changed.
	IsChanged bool
}

// Allocate sets the Layer of each tile. The tiles are in priority order. Audio always fits; then
// come the base layers, then one enhancement layer per tile and pass. The first step that does not
// fit ends the allocation, so a tile never takes bandwidth that a step of higher priority lacks.
func Allocate(tiles []Tile, audioKbps int, limits Limits) Result {
	result := Result{AllocatedKbps: audioKbps, DemandKbps: audioKbps}
	// A base layer's hysteresis belongs to its rank, so that a tile that moves up replaces another.
	heldBaseCount, baseKeepKbps := 0, limits.KeepKbps
	for index := range tiles {
		if tile := &tiles[index]; tile.IsReduced {
			tile.Layer = Suspended
		} else if tile.Layer != Suspended && !tile.isSilent() {
			heldBaseCount++
		}
	}
	for layer := range int8(LayerCount) {
		for index := range tiles {
			if tile := &tiles[index]; !tile.isSilent() {
				result.allocateStep(tile, layer, &limits, index == 0 && layer == 0, layer <= tile.Layer || heldBaseCount > 0)
				heldBaseCount--
			}
		}
		if layer == 0 {
			result.BaseKbps, result.BaseDemandKbps = result.AllocatedKbps, result.DemandKbps
			result.allocateReducedTiles(tiles, &limits)
			limits.KeepKbps = min(limits.KeepKbps, limits.EnhancementKeepKbps)
			limits.RaiseKbps = min(limits.RaiseKbps, limits.EnhancementRaiseKbps)
		}
	}
	result.allocateSilentTiles(tiles, baseKeepKbps)
	return result
}

func (t *Tile) isSilent() bool { return t.Rates.TopLayer == Suspended }

// allocateSilentTiles suspends the silent tiles that could not resume without displacing a layer.
func (r *Result) allocateSilentTiles(tiles []Tile, keepKbps int) {
	totalKbps := r.AllocatedKbps
	for index := range tiles {
		if tile := &tiles[index]; tile.isSilent() {
			layer := min(tile.MaxLayer, 0)
			if totalKbps += int(tile.Rates.CumulativeKbps[0]); totalKbps > keepKbps {
				layer = Suspended
			}
			tile.Layer, r.IsChanged = layer, r.IsChanged || layer != tile.Layer
		}
	}
}

// allocateReducedTiles gives the rate that the base layers leave to suspended tiles, at a reduced frame rate.
// Their Rates become the reduced ones. A fair share leaves no rate, because its dither already divides the last step.
func (r *Result) allocateReducedTiles(tiles []Tile, limits *Limits) {
	for index := range tiles {
		tile := &tiles[index]
		wasReduced, rates := tile.IsReduced, &tile.Rates
		if tile.IsReduced = false; tile.Layer != Suspended || tile.MaxLayer == Suspended || tile.isSilent() || rates.UpperTemporalPercent == 0 {
			continue
		}
		kbps := int(rates.CumulativeKbps[0]) * (100 - int(rates.UpperTemporalPercent)) / 100
		if limits.fitsLink(r.AllocatedKbps+kbps, wasReduced) && limits.FairShareKbps <= 0 {
			tile.Layer, tile.IsReduced, rates.CumulativeKbps[0] = 0, true, int32(kbps)
			r.AllocatedKbps += kbps
		}
	}
}

// allocateStep decides whether tile gets layer. All lower layers are already decided.
func (r *Result) allocateStep(tile *Tile, layer int8, limits *Limits, isFirst, isHeld bool) {
	isGranted := false
	if layer <= min(tile.MaxLayer, tile.Rates.TopLayer) {
		stepKbps := tile.Rates.getStepKbps(layer)
		r.DemandKbps += stepKbps
		switch keyframeKbps := r.AllocatedKbps + tile.Rates.getKeyframeStepKbps(layer); {
		case r.NextKbps != 0:
		case layer > tile.Layer && keyframeKbps > max(limits.KeepKbps, r.AllocatedKbps+stepKbps):
			// The demand includes the keyframe, so that the controller probes for it.
			r.DemandKbps += keyframeKbps - r.AllocatedKbps - stepKbps
			r.NextKbps = keyframeKbps
		case limits.fitsLink(r.AllocatedKbps+stepKbps, isHeld) && (isFirst || limits.fitsFairShare(r.AllocatedKbps, stepKbps, layer, isHeld)):
			r.AllocatedKbps += stepKbps
			isGranted = true
		default:
			r.NextKbps = max(r.AllocatedKbps+stepKbps, 1)
		}
	}
	if isGranted && tile.Layer < layer {
		tile.Layer, r.IsChanged = layer, true
	} else if !isGranted && tile.Layer >= layer {
		tile.Layer, r.IsChanged = layer-1, true
	}
}

func (l *Limits) fitsLink(totalKbps int, isHeld bool) bool {
	return totalKbps <= l.KeepKbps && (isHeld || totalKbps <= l.RaiseKbps)
}

func (l *Limits) fitsFairShare(allocatedKbps, stepKbps int, layer int8, isHeld bool) bool {
	shareKbps, dither := float32(l.FairShareKbps), l.Dither
	if layer == 0 {
		shareKbps, dither = max(shareKbps, float32(l.BaseShareKbps)), max(dither, l.MinBaseDither)
	}
	if isHeld {
		shareKbps *= fairShareHysteresis
	}
	return l.FairShareKbps <= 0 || float32(allocatedKbps)+dither*float32(stepKbps) <= shareKbps
}

// getKeyframeStepKbps returns the rate that a keyframe of an enhancement layer adds to the layers below it.
func (r *Rates) getKeyframeStepKbps(layer int8) int {
	if layer == 0 {
		return 0
	}
	return int(r.KeyframeKbps[layer]) - int(r.CumulativeKbps[layer-1])
}

// getStepKbps returns the rate that layer adds to the layers below it.
func (r *Rates) getStepKbps(layer int8) int {
	if layer == 0 {
		return int(r.CumulativeKbps[0])
	}
	return int(max(r.CumulativeKbps[layer]-r.CumulativeKbps[layer-1], 0))
}
