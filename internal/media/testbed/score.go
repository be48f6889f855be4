package testbed

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// The definitions of a smooth viewer and of a completed layer switch.
const (
	renderDeadline  = 400 * time.Millisecond
	freezeThreshold = 183 * time.Millisecond
	referenceShare  = 0.85
	referenceWindow = 5 * time.Second
	sustainedChange = 4 * time.Second
	reversalWindow  = 10 * time.Second

	// After a join or a capacity reduction, freezes and the enhancement ratio are not scored.
	freezeExclusion      = 2 * time.Second
	enhancementExclusion = 5 * time.Second

	// NeverCompleted is the duration of a layer switch that did not complete while the change lasted.
	NeverCompleted = time.Hour
)

// ViewerResult is the score of one viewer.
type ViewerResult struct {
	Cohort   string
	IsSmooth bool
	// MainFreezeShare and ThumbnailFreezeShare are the frozen shares of the scored tile time.
	MainFreezeShare, ThumbnailFreezeShare float64
	LongestMainFreeze                     time.Duration
	EnhancementRatio                      float64
	// Startup is the time from the join until the reference allocation renders.
	Startup time.Duration
	// Downshifts and Upshifts hold one duration per sustained change that alters the reference.
	Downshifts, Upshifts []time.Duration
	// DownswitchCount counts the switches to a lower layer, and ReversalsPerMinute the switches
	// opposite to the previous one with no capacity change between them, per tile.
	DownswitchCount    int
	ReversalsPerMinute float64
	// RenderedKbps and ProbeKbps are means over the session.
	RenderedKbps, ProbeKbps float64
}

type sentPicture struct {
	captureTime, completeTime        time.Duration
	tileIndex, missingCount, ipBytes int
	layer                            int8
	isKeyframe                       bool
}

// tileScore is the client's state of one tile.
type tileScore struct {
	pictures []*sentPicture
	// needsKeyframe means that the reference chain is broken. decodableTime is when the previous
	// picture could be decoded.
	needsKeyframe bool
	decodableTime time.Duration
	// layer, lastCapture and lastRender describe the latest rendered picture.
	layer                   int8
	lastCapture, lastRender time.Duration
	lastSwitch              time.Duration
	wasLastSwitchUp         bool
}

type capacityStep struct {
	start time.Duration
	kbps  float64
}

type score struct {
	viewer *viewer
	result ViewerResult
	tiles  []tileScore
	// steps is the history of the viewer's capacity. reference holds the layers for the lowest capacity
	// of the last referenceWindow, and goal those for the current capacity.
	steps           []capacityStep
	reference, goal []allocation.Tile
	lastReduction   time.Duration
	// pending receives the duration of the switch that started at pendingStart, when it completes.
	pending      *time.Duration
	pendingStart time.Duration
	isPendingUp  bool

	lastAdvance                        time.Duration
	scoredTime, freezeTime             [2]time.Duration // Main tile, thumbnails.
	renderedBytes, reversalCount       int
	enhancementSum, enhancementSeconds float64
	// The enhancement rates of the current second, summed over its pictures.
	secondStart                time.Duration
	secondEnhancementKbpsTotal float64
}

func (s *score) reset(v *viewer) {
	joinTime := v.description.JoinTime
	*s = score{
		viewer: v, tiles: make([]tileScore, len(v.tiles)), reference: slices.Clone(v.tiles), goal: slices.Clone(v.tiles),
		lastReduction: joinTime, lastAdvance: joinTime, secondStart: joinTime, pendingStart: joinTime, isPendingUp: true,
		result: ViewerResult{Cohort: v.description.Cohort, Startup: NeverCompleted},
	}
	s.pending = &s.result.Startup
	for index := range s.tiles {
		s.tiles[index] = tileScore{layer: allocation.Suspended, lastCapture: joinTime, lastSwitch: -time.Hour}
	}
}

func (s *score) addPicture(tileIndex int, picture *sourcePicture, layer int8) *sentPicture {
	sent := &sentPicture{tileIndex: tileIndex, captureTime: picture.captureTime, layer: layer, isKeyframe: picture.isKeyframe}
	for index := range layer + 1 {
		sent.missingCount += picture.packetCounts[index]
		sent.ipBytes += picture.packetCounts[index] * picture.packetBytes[index]
	}
	s.tiles[tileIndex].pictures = append(s.tiles[tileIndex].pictures, sent)
	return sent
}

// advance scores the pictures that are complete or abandoned at time now.
func (s *score) advance(now time.Duration) {
	s.trackCapacity(now)
	for index := range s.tiles {
		s.decodePictures(now, index)
		if s.reference[index].Layer != allocation.Suspended && now-s.lastReduction > freezeExclusion {
			s.scoredTime[min(index, 1)] += now - s.lastAdvance
		} else {
			s.tiles[index].lastCapture = max(s.tiles[index].lastCapture, now)
		}
	}
	s.lastAdvance = now
	if s.pending != nil && s.isSwitchComplete(now) {
		*s.pending, s.pending = now-s.pendingStart, nil
	}
	if elapsed := now - s.secondStart; elapsed >= time.Second {
		referenceKbps := getEnhancementKbps(s.reference[0].Layer)
		if referenceKbps > 0 && s.secondStart-s.lastReduction > enhancementExclusion {
			s.enhancementSum += min(s.secondEnhancementKbpsTotal/float64(elapsed/pictureInterval)/referenceKbps, 1)
			s.enhancementSeconds++
		}
		s.secondStart, s.secondEnhancementKbpsTotal = now, 0
	}
}

func getEnhancementKbps(layer int8) float64 {
	return float64(allocation.NominalRates.CumulativeKbps[max(layer, 0)] - allocation.NominalRates.CumulativeKbps[0])
}

func (s *score) decodePictures(now time.Duration, index int) {
	tile := &s.tiles[index]
	isComplete := func(p *sentPicture) bool { return p.missingCount == 0 && p.completeTime <= now }
	doneCount := 0
	for _, picture := range tile.pictures {
		if !isComplete(picture) {
			isSuperseded := slices.ContainsFunc(tile.pictures[doneCount:], func(p *sentPicture) bool { return p.isKeyframe && isComplete(p) })
			if !isSuperseded && now-picture.captureTime < repairTimeout {
				break
			}
			tile.needsKeyframe = true
		} else if picture.isKeyframe || !tile.needsKeyframe {
			tile.needsKeyframe, tile.decodableTime = false, max(tile.decodableTime, picture.completeTime)
			if tile.decodableTime <= picture.captureTime+renderDeadline+s.viewer.downlink.GetConfig().Delay {
				s.renderPicture(index, picture)
			}
		}
		doneCount++
	}
	tile.pictures = slices.Delete(tile.pictures, 0, doneCount)
}

func (s *score) renderPicture(index int, picture *sentPicture) {
	tile := &s.tiles[index]
	s.countFreeze(index, picture.captureTime)
	if picture.layer != tile.layer && tile.layer != allocation.Suspended {
		isUp, now := picture.layer > tile.layer, tile.decodableTime
		if isUp != tile.wasLastSwitchUp && now-tile.lastSwitch < reversalWindow && s.steps[len(s.steps)-1].start <= tile.lastSwitch {
			s.reversalCount++
		}
		if !isUp {
			s.result.DownswitchCount++
		}
		tile.lastSwitch, tile.wasLastSwitchUp = now, isUp
	}
	tile.layer, tile.lastRender = picture.layer, tile.decodableTime
	s.renderedBytes += picture.ipBytes
	s.secondEnhancementKbpsTotal += getEnhancementKbps(picture.layer)
	if r := s.viewer.run; s.viewer.description.IsOnSharedLink {
		r.getSharedSecond(tile.lastRender).RenderedKbps += r.toKbpsPerSharedViewer(picture.ipBytes)
	}
}

func (s *score) countFreeze(index int, captureTime time.Duration) {
	tile := &s.tiles[index]
	if gap := captureTime - tile.lastCapture; gap >= freezeThreshold {
		s.freezeTime[min(index, 1)] += gap
		if index == 0 {
			s.result.LongestMainFreeze = max(s.result.LongestMainFreeze, gap)
		}
	}
	tile.lastCapture = max(tile.lastCapture, captureTime)
}

// trackCapacity updates the reference and starts timing a switch if the capacity has changed.
func (s *score) trackCapacity(now time.Duration) {
	kbps := s.viewer.downlink.GetConfig().RateKbps
	if s.viewer.downlink.GetCrossTrafficBytes() > 0 {
		kbps /= 2 // The fair share beside one download.
	}
	if s.viewer.description.IsOnSharedLink {
		kbps = min(kbps, s.viewer.run.sharedKbps)
	}
	if len(s.steps) == 0 {
		s.steps = append(s.steps, capacityStep{now, kbps})
		s.allocateReference(s.goal, kbps)
	} else if previous := s.steps[len(s.steps)-1]; kbps != previous.kbps {
		s.steps = append(s.steps, capacityStep{now, kbps})
		s.startSwitch(now, kbps > previous.kbps, kbps)
	}
	for index := len(s.steps) - 1; index > 0 && now-s.steps[index].start < referenceWindow; index-- {
		kbps = min(kbps, s.steps[index-1].kbps)
	}
	s.allocateReference(s.reference, kbps)
}

func (s *score) allocateReference(tiles []allocation.Tile, capacityKbps float64) (isChanged bool) {
	kbps := int(math.Min(capacityKbps*referenceShare, allocation.NoLimit))
	return allocation.Allocate(tiles, s.viewer.getAudioKbps(), allocation.NewLimits(kbps, kbps)).IsChanged
}

func (s *score) startSwitch(now time.Duration, isUp bool, kbps float64) {
	s.discardUnsustainedSwitch(now)
	if !isUp {
		s.lastReduction = now
	}
	if !s.allocateReference(s.goal, kbps) {
		return
	}
	durations := &s.result.Downshifts
	if isUp {
		durations = &s.result.Upshifts
	}
	*durations = append(*durations, NeverCompleted)
	s.pending, s.pendingStart, s.isPendingUp = &(*durations)[len(*durations)-1], now, isUp
}

func (s *score) discardUnsustainedSwitch(now time.Duration) {
	if s.pending != nil && s.pending != &s.result.Startup && now-s.pendingStart < sustainedChange {
		if s.isPendingUp {
			s.result.Upshifts = s.result.Upshifts[:len(s.result.Upshifts)-1]
		} else {
			s.result.Downshifts = s.result.Downshifts[:len(s.result.Downshifts)-1]
		}
	}
	s.pending = nil
}

func (s *score) isSwitchComplete(now time.Duration) bool {
	totalKbps := s.viewer.getAudioKbps()
	for index, tile := range s.tiles {
		goalLayer := s.goal[index].Layer
		if !s.isPendingUp {
			goalLayer = min(goalLayer, 0)
		}
		isRendering := tile.lastRender > s.pendingStart && now-tile.lastRender < freezeThreshold
		if goalLayer != allocation.Suspended && (!isRendering || tile.layer < goalLayer) {
			return false
		}
		if s.viewer.tiles[index].Layer != allocation.Suspended {
			totalKbps += int(allocation.NominalRates.CumulativeKbps[max(tile.layer, 0)])
		}
	}
	// On a shared link only the group's total must fit.
	return s.isPendingUp || s.viewer.description.IsOnSharedLink || float64(totalKbps) <= s.viewer.downlink.GetConfig().RateKbps
}

func (s *score) finish(end time.Duration) ViewerResult {
	s.discardUnsustainedSwitch(end)
	for index := range s.tiles {
		s.countFreeze(index, end-renderDeadline)
	}
	r, duration := s.result, end-s.viewer.description.JoinTime
	r.MainFreezeShare = s.freezeTime[0].Seconds() / max(s.scoredTime[0].Seconds(), 1)
	r.ThumbnailFreezeShare = s.freezeTime[1].Seconds() / max(s.scoredTime[1].Seconds(), 1)
	r.EnhancementRatio = 1
	if s.enhancementSeconds > 0 {
		r.EnhancementRatio = s.enhancementSum / s.enhancementSeconds
	}
	r.IsSmooth = r.MainFreezeShare <= 0.01 && r.ThumbnailFreezeShare <= 0.02 && r.LongestMainFreeze <= time.Second && r.EnhancementRatio >= 0.8
	r.ReversalsPerMinute = float64(s.reversalCount) / duration.Minutes()
	r.RenderedKbps = float64(s.renderedBytes) / 125 / duration.Seconds()
	r.ProbeKbps = float64(s.viewer.controller.GetCounters().ProbeBytes) / 125 / duration.Seconds()
	return r
}
