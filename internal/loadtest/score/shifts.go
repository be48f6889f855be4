package score

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

const (
	// fitWindow is how long the layers must keep fitting, and the tiles rendering, after the
	// picture that completes a downshift. It tells a fit from a pause between two bursts.
	fitWindow = 500 * time.Millisecond
	// maxShiftSearch bounds a shift on a shared link or a trace. A later completion counts as never.
	maxShiftSearch = 10 * time.Second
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
	// FaultFreeze sums the viewer's freezes from the faults that interrupted the shift.
	FaultFreeze time.Duration
	// Circumstance is a phrase that classifies a late downshift, or is empty.
	Circumstance string
	// IsImpossible means that a late downshift could not have been timely with any sender. Check 10 counts it all the same.
	IsImpossible bool
	// Sent is set for a downshift.
	Sent SentRate

	// readyTimes are the times at which a shared downshift is complete if the group's total fits.
	readyTimes []time.Duration
}

// measureShifts returns the shifts for the viewer's own link, and the downshifts for a shared one.
func (v *viewer) measureShifts() []Shift {
	var shifts []Shift
	for _, change := range v.listOwnChanges() {
		shift, isCounted := v.newShift(&change)
		switch {
		case !isCounted:
		case shift.IsDown:
			if shift, isCounted = v.completeDownshift(shift, change); isCounted {
				shifts = append(shifts, shift)
			}
		default:
			times := v.listCandidateTimes(change.interval)
			if index := slices.IndexFunc(times, v.reachesReference); index >= 0 {
				shift.Duration = times[index] - shift.At
			}
			shifts = append(shifts, shift)
		}
	}
	for _, change := range v.listSharedReductions() {
		if shift, isCounted := v.newShift(&change); isCounted {
			shift.IsDown, shift.IsShared, shift.Sent.Window = true, true, v.getSentRateWindow(shift.At).Intersect(change.interval)
			shift.readyTimes = slices.DeleteFunc(v.listCandidateTimes(change.Intersect(makeInterval(0, change.Start+maxShiftSearch))), func(at time.Duration) bool {
				return !v.rendersReference(at, at+fitWindow, math.Inf(1))
			})
			shifts = append(shifts, shift)
		}
	}
	for index, shift := range shifts {
		if shift.IsDown && shift.Duration > ShiftDeadline {
			shifts[index].Circumstance, shifts[index].IsImpossible = v.findCircumstance(shift), v.isDownshiftImpossible(shift)
		}
	}
	return shifts
}

// addFaultFreeze adds a finite freeze to the shifts that were under way at faultTime.
func addFaultFreeze(shifts []Shift, faultTime, freeze time.Duration) {
	for index := range shifts {
		if shift := &shifts[index]; shift.Duration != Never && freeze != Never && makeInterval(shift.At, shift.At+shift.Duration).Contains(faultTime) {
			shift.FaultFreeze += freeze
		}
	}
}

// newShift limits change to the session, and returns a shift that has not completed.
func (v *viewer) newShift(change *capacityChange) (shift Shift, isCounted bool) {
	change.End = min(change.End, v.End)
	shift = Shift{Session: v.ID, At: change.Start, IsDown: change.toKbps < change.fromKbps, FromKbps: change.fromKbps, ToKbps: change.toKbps, Duration: Never}
	// In an outage no message can suspend the tiles.
	return shift, change.GetDuration() >= sustainedChange && change.Start >= v.admittedAt && !v.isInFaultExclusion(change.Start) &&
		change.toKbps > 0 && v.altersReference(*change)
}

// completeDownshift sets the start and the duration of a downshift on the viewer's own link. It is not
// counted if a token bucket lasts until too little of the reduction remains to judge it.
func (v *viewer) completeDownshift(shift Shift, change capacityChange) (_ Shift, isCounted bool) {
	shift.At = v.findReductionStart(change)
	if shift.At > change.End-ShiftDeadline-fitWindow || v.isInFaultExclusion(shift.At) {
		return shift, false
	}
	shift.Sent = v.measureSentRate(change, shift.At)
	search := makeInterval(shift.At, change.End)
	if change.isTraceFall {
		search.End = min(v.End, shift.At+maxShiftSearch)
	}
	for _, at := range v.listCandidateTimes(search) {
		if v.isDownshiftComplete(change, at) {
			shift.Duration = at - shift.At
			break
		}
	}
	return shift, true
}

// getFittingKbps returns the fair share and the physical rate against which the layers are judged at a time after change.
func (v *viewer) getFittingKbps(change capacityChange, at time.Duration) (fairKbps, physicalKbps float64) {
	if !change.isTraceFall {
		return v.link.downlinkKbps.getValue(at), v.link.physicalKbps.getValue(at)
	}
	// No sender can foresee the rest of the mean, so layers that fit the next second fit the link.
	nextKbps := getMeanDownlinkKbps(v.Participant, makeInterval(at, at+time.Second))
	fairKbps = max(change.toKbps, divideAmongFlows(nextKbps, v.Participant.GetLink(at)))
	return fairKbps, fairKbps
}

// isDownshiftComplete reports whether, after at, the layers fit and every reference tile renders.
func (v *viewer) isDownshiftComplete(change capacityChange, at time.Duration) bool {
	fairKbps, physicalKbps := v.getFittingKbps(change, at)
	referenceKbps := math.Inf(1)
	if change.isTraceFall {
		referenceKbps = change.toKbps
	}
	if v.fitsCapacity(at, fairKbps) {
		return v.rendersReference(at, at+fitWindow, referenceKbps)
	}
	// Beside cross traffic the total must fit, as on a shared link. The other flow yields, so layers
	// above the fair share fit if they stay free of freezes while it does.
	return physicalKbps > fairKbps && v.fitsCapacity(at, physicalKbps) && v.rendersReference(at, max(at+fitWindow, change.Start+sustainedChange), referenceKbps)
}

// isInFaultExclusion reports whether at is inside a fault exclusion of the viewer.
func (v *viewer) isInFaultExclusion(at time.Duration) bool {
	return slices.ContainsFunc(v.faults, func(fault Fault) bool { return fault.Exclusion.Contains(at) })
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
		layer, pictureCount, reducedCount := 0, 0, 0
		if v.isSuspended(s.source.ID, at) || s.isStarting(at) {
			layer = noLayer
		}
		for _, current := range v.pictures[s.source.ID].selectCompleted(makeInterval(at, at+fitWindow)) {
			// Pictures that were queued before a suspension do not show what is selected now.
			if !v.isSuspended(s.source.ID, at) || current.capturedAt > at {
				layer, pictureCount = max(layer, int(current.layer)), pictureCount+1
				if current.isReduced {
					reducedCount++
				}
			}
		}
		if layer == 0 && reducedCount == pictureCount && isLimited(v.FrameRateReductions, s.source.ID, at) {
			videoKbps += v.meeting.reducedKbps
		} else if layer != noLayer {
			videoKbps += v.meeting.videoKbps[layer]
		}
	}
	return videoKbps == 0 || videoKbps+v.getActivePriorityKbps(at) <= capacityKbps
}

// getActivePriorityKbps is getPriorityKbps without the audio of a speaker who is offline.
func (v *viewer) getActivePriorityKbps(at time.Duration) float64 {
	priorityKbps := v.meeting.getPriorityKbps(v.Participant, at)
	if hearsSpeaker(v.Participant, at) && v.meeting.isSpeakerOffline(at) {
		priorityKbps -= v.meeting.audioKbps
	}
	return priorityKbps
}

// isSpeakerOffline reports whether the scheduled speaker has no uplink, or is not admitted, throughout the fitWindow after at.
func (m *meeting) isSpeakerOffline(at time.Duration) bool {
	speaker := m.records.GetSpeaker(at)
	session := speaker.FindSession(at)
	if session == nil || m.records.GetSpeaker(at+fitWindow) != speaker {
		return false
	}
	source := m.findViewer(session.ID)
	if !source.isAdmitted || source.admittedAt >= at+fitWindow {
		return true
	}
	uplinkKbps := source.link.uplinkKbps
	return uplinkKbps.getValue(at) == 0 && uplinkKbps.findNextStepTime(at) >= at+fitWindow
}

// allocateCurrentLayers returns the tiles at a time and their reference for the capacity of that
// time, or for maxKbps if that is lower.
func (v *viewer) allocateCurrentLayers(at time.Duration, maxKbps float64) ([]*span, []int) {
	spans := v.findSpans(at)
	return spans, v.allocateLayers(spans, at, 0, min(maxKbps, v.link.getLowestDownlinkKbps(at, 0)))
}

// rendersReference reports whether every reference tile renders without a freeze from at until end.
func (v *viewer) rendersReference(at, end time.Duration, maxKbps float64) bool {
	spans, layers := v.allocateCurrentLayers(at, maxKbps)
	for index, s := range spans {
		if layers[index] == noLayer || s.isStarting(at) || at >= s.End-fitWindow {
			continue
		}
		if !v.rendersTile(s, at, end) {
			return false
		}
	}
	return true
}

// rendersTile reports whether one tile renders without a freeze from at until end.
func (v *viewer) rendersTile(s *span, at, end time.Duration) bool {
	pictures := v.pictures[s.source.ID].selectCompleted(makeInterval(at, Never))
	first := slices.IndexFunc(pictures, func(current picture) bool { return current.isRendered })
	if first < 0 || pictures[first].completedAt-at >= freezeThreshold {
		return false
	}
	window := makeInterval(pictures[first].capturedAt, min(pictures[first].capturedAt+end-at, v.getLastCapture(s)))
	return len(pictures.findGaps(intervals{window}, freezeThreshold)) == 0
}

// reachesReference reports whether every tile has just rendered its reference layer or a higher one.
func (v *viewer) reachesReference(at time.Duration) bool {
	spans, layers := v.allocateCurrentLayers(at, math.Inf(1))
	for index, s := range spans {
		if v.getRenderedLayer(s, at) < layers[index] {
			return false
		}
	}
	return true
}

// getRenderedLayer returns the layer that the tile last rendered, or noLayer if it is frozen or has a reduced frame rate.
func (v *viewer) getRenderedLayer(s *span, at time.Duration) int {
	for _, current := range slices.Backward(v.pictures[s.source.ID].selectCompleted(makeInterval(at-freezeThreshold, at+1))) {
		if current.isRendered && !current.isReduced {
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
