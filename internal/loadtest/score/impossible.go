package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// isDownshiftImpossible reports whether the queue of the viewer's own link proves that no sender could have completed shift
// within ShiftDeadline. It takes as given what was sent before feedback could show the reduction, and the downloads'
// bytes in the queue. journal/impossible-downshifts.md has the proof.
func (v *viewer) isDownshiftImpossible(shift Shift) bool {
	roundTripTime := v.Participant.GetLink(shift.At).RTT
	feedbackTime := shift.At + roundTripTime
	return !shift.IsShared && v.hasLastingReferenceTile(shift) && slices.ContainsFunc(v.listBlockedPeriods(feedbackTime), func(blocked interval) bool {
		earliestArrival := blocked.End + renderDeadline + roundTripTime/2
		return blocked.Contains(feedbackTime) && earliestArrival > shift.At+ShiftDeadline+freezeThreshold
	})
}

// listBlockedPeriods returns the times at which a packet that enters the downlink waits longer than renderDeadline,
// even if no media is sent after feedbackTime. The wait in a FIFO queue falls no faster than time passes.
func (v *viewer) listBlockedPeriods(feedbackTime time.Duration) intervals {
	var periods []interval
	for _, sample := range v.LongQueues {
		delay := sample.DownloadDelay
		if sample.At <= feedbackTime {
			delay = sample.Delay
		}
		if delay > renderDeadline {
			periods = append(periods, makeInterval(sample.At, sample.At+delay-renderDeadline))
		}
	}
	return scenario.MergeIntervals(periods...)
}

// hasLastingReferenceTile reports whether one tile must render for shift to complete at any time until its deadline.
func (v *viewer) hasLastingReferenceTile(shift Shift) bool {
	deadline, spans := shift.At+ShiftDeadline, v.findSpans(shift.At)
	lowestKbps := min(shift.ToKbps, v.link.getLowestDownlinkKbps(deadline, ShiftDeadline))
	for index, layer := range v.allocateLayers(spans, shift.At, 0, lowestKbps) {
		if s := spans[index]; layer != noLayer && !s.isStarting(shift.At) && s.End-fitWindow > deadline {
			return true
		}
	}
	return false
}
