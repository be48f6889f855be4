package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

const (
	// sustainedChange is how long a capacity must hold for its change to count.
	sustainedChange = 4 * time.Second
	// fitWindow is how long the layers must keep fitting, and the tiles rendering, after the
	// picture that completes a downshift. It tells a fit from a pause between two bursts.
	fitWindow = 500 * time.Millisecond
	// maxSharedShift bounds the candidates kept per viewer. A later completion counts as never.
	maxSharedShift = 10 * time.Second
	// reversalWindow is the longest time between two opposite switches that form a reversal.
	reversalWindow = 10 * time.Second
)

// Shift is a viewer's response to a sustained capacity change that alters its reference allocation.
type Shift struct {
	Session          history.SessionID
	At               time.Duration
	IsDown           bool
	IsShared         bool
	FromKbps, ToKbps float64
	// Duration is Never if the shift did not complete before the next change.
	Duration time.Duration

	// readyTimes are the times at which a shared downshift is complete if the group's total fits.
	readyTimes []time.Duration
}

// measureShifts returns the shifts for the viewer's own link, and the downshifts for a shared one.
func (v *viewer) measureShifts() []Shift {
	var shifts []Shift
	steps := v.link.physicalKbps
	for index := 1; index < len(steps); index++ {
		hold := makeInterval(steps[index].at, v.End)
		if index+1 < len(steps) {
			hold.End = min(hold.End, steps[index+1].at)
		}
		shift, isCounted := v.newShift(hold.Start-1, hold)
		if isCounted {
			shift.Duration = v.findCompletion(shift, hold, steps[index].value)
			shifts = append(shifts, shift)
		}
	}
	if v.link.shared != nil {
		for _, change := range v.link.shared.changes {
			hold := makeInterval(change.End, min(v.End, change.holdEnd))
			shift, isCounted := v.newShift(change.Start-1, hold)
			if isCounted && change.isReduction {
				shift.IsDown, shift.IsShared = true, true
				shift.readyTimes = slices.DeleteFunc(v.listCandidateTimes(makeInterval(hold.Start, min(hold.End, hold.Start+maxSharedShift))), func(at time.Duration) bool {
					return !v.rendersReference(at)
				})
				shifts = append(shifts, shift)
			}
		}
	}
	return shifts
}

// newShift describes the change from the capacity at time before to the capacity during hold.
func (v *viewer) newShift(before time.Duration, hold interval) (shift Shift, isCounted bool) {
	if hold.GetDuration() < sustainedChange || hold.Start < v.admittedAt || v.isInFaultExclusion(hold.Start) {
		return Shift{}, false
	}
	shift = Shift{Session: v.ID, At: hold.Start, FromKbps: v.link.getLowestDownlinkKbps(before, 0), ToKbps: v.link.getLowestDownlinkKbps(hold.Start, 0)}
	shift.IsDown = shift.ToKbps < shift.FromKbps
	spans := v.findSpans(hold.Start)
	isAltered := !slices.Equal(v.allocateLayers(spans, hold.Start, 0, shift.FromKbps), v.allocateLayers(spans, hold.Start, 0, shift.ToKbps))
	// In an outage no message can suspend the tiles.
	return shift, isAltered && shift.ToKbps > 0
}

// isInFaultExclusion reports whether at is inside a fault exclusion of the viewer.
func (v *viewer) isInFaultExclusion(at time.Duration) bool {
	return slices.ContainsFunc(v.faults, func(fault Fault) bool { return fault.Exclusion.Contains(at) })
}

func (v *viewer) findCompletion(shift Shift, hold interval, capacityKbps float64) time.Duration {
	for _, at := range v.listCandidateTimes(hold) {
		if shift.IsDown && v.fitsCapacity(at, capacityKbps) && v.rendersReference(at) || !shift.IsDown && v.reachesReference(at) {
			return at - shift.At
		}
	}
	return Never
}

// listCandidateTimes returns the ascending times within period at which a shift can complete: a
// rendered picture, and any time from which no tile is due or every tile is suspended.
func (v *viewer) listCandidateTimes(period interval) []time.Duration {
	times := []time.Duration{period.Start}
	for _, status := range v.Suspensions {
		times = append(times, status.At)
	}
	for _, current := range v.phases {
		times = append(times, current.Start)
	}
	times = slices.DeleteFunc(times, func(at time.Duration) bool {
		return !period.Contains(at) || slices.ContainsFunc(v.findSpans(at), func(s *span) bool { return !v.isSuspended(s.source.ID, at) })
	})
	for _, pictures := range v.pictures {
		for _, current := range pictures.selectCompleted(period) {
			if current.isRendered {
				times = append(times, current.completedAt)
			}
		}
	}
	slices.Sort(times)
	return times
}

// isStarting reports whether the tile's source is not admitted yet, and so captures nothing.
func (s *span) isStarting(at time.Duration) bool { return at < s.getChangeTime() }

// fitsCapacity reports whether the nominal rate of the layers selected after at is within
// capacityKbps. A silent tile costs its base layer, unless it is suspended or only starting.
func (v *viewer) fitsCapacity(at time.Duration, capacityKbps float64) bool {
	videoKbps := 0.0
	for _, s := range v.findSpans(at) {
		layer := 0
		if v.isSuspended(s.source.ID, at) || s.isStarting(at) {
			layer = noLayer
		}
		for _, current := range v.pictures[s.source.ID].selectCompleted(makeInterval(at, at+fitWindow)) {
			// Pictures that were queued before a suspension do not show what is selected now.
			if !v.isSuspended(s.source.ID, at) || current.capturedAt > at {
				layer = max(layer, int(current.layer))
			}
		}
		if layer != noLayer {
			videoKbps += v.meeting.videoKbps[layer]
		}
	}
	return videoKbps == 0 || videoKbps+v.meeting.getAudioKbps(v.Participant, at) <= capacityKbps
}

// allocateCurrentLayers returns the tiles at a time and their reference for the capacity of that time.
func (v *viewer) allocateCurrentLayers(at time.Duration) ([]*span, []int) {
	spans := v.findSpans(at)
	return spans, v.allocateLayers(spans, at, 0, v.link.getLowestDownlinkKbps(at, 0))
}

// rendersReference reports whether every reference tile renders without a freeze from at on.
func (v *viewer) rendersReference(at time.Duration) bool {
	spans, layers := v.allocateCurrentLayers(at)
	for index, s := range spans {
		if layers[index] == noLayer || s.isStarting(at) || at >= s.End-fitWindow {
			continue
		}
		pictures := v.pictures[s.source.ID].selectCompleted(makeInterval(at, Never))
		first := slices.IndexFunc(pictures, func(current picture) bool { return current.isRendered })
		if first < 0 || pictures[first].completedAt-at >= freezeThreshold {
			return false
		}
		window := makeInterval(pictures[first].capturedAt, min(pictures[first].capturedAt+fitWindow, v.getLastCapture(s)))
		if len(pictures.findGaps(intervals{window}, freezeThreshold)) > 0 {
			return false
		}
	}
	return true
}

// reachesReference reports whether every tile has just rendered its reference layer or a higher one.
func (v *viewer) reachesReference(at time.Duration) bool {
	spans, layers := v.allocateCurrentLayers(at)
	for index, s := range spans {
		if v.getRenderedLayer(s, at) < layers[index] {
			return false
		}
	}
	return true
}

// getRenderedLayer returns the layer that the tile last rendered, or noLayer if it is frozen.
func (v *viewer) getRenderedLayer(s *span, at time.Duration) int {
	for _, current := range slices.Backward(v.pictures[s.source.ID].selectCompleted(makeInterval(at-freezeThreshold, at+1))) {
		if current.isRendered {
			return int(current.layer)
		}
	}
	return noLayer
}

// measureReversals returns the reversals per minute of each subscription that has layers to choose
// from and lasts long enough to reverse.
func (v *viewer) measureReversals() []float64 {
	var rates []float64
	for _, s := range v.spans {
		if s.maxLayer == 0 || s.GetDuration() < reversalWindow {
			continue
		}
		reversalCount, previousAt, wasUp := 0, -Never, false
		pictures := v.pictures[s.source.ID].selectCaptured(s.interval)
		for index := 1; index < len(pictures); index++ {
			if pictures[index].layer == pictures[index-1].layer {
				continue
			}
			at, isUp := pictures[index].capturedAt, pictures[index].layer > pictures[index-1].layer
			if isUp != wasUp && previousAt >= at-reversalWindow && !v.hasChangeWithin(s, makeInterval(previousAt, at)) {
				reversalCount++
			}
			previousAt, wasUp = at, isUp
		}
		rates = append(rates, float64(reversalCount)/s.GetDuration().Minutes())
	}
	return rates
}

// hasChangeWithin reports whether the viewer's tiles, or a capacity on the span's path, changed.
func (v *viewer) hasChangeWithin(s *span, period interval) bool {
	hasStep := func(f stepFunction) bool { return f.findStep(period.Start) != f.findStep(period.End) }
	if hasStep(v.link.downlinkKbps) || hasStep(s.source.link.uplinkKbps) || !slices.Equal(v.findSpans(period.Start), v.findSpans(period.End)) {
		return true
	}
	return v.link.shared != nil && slices.ContainsFunc(v.link.shared.changes, func(change sharedChange) bool {
		return change.Start <= period.End && change.End >= period.Start
	})
}
