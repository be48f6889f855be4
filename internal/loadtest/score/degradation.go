package score

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// isDegradedInOrder reports whether freeze is a tile that a member of a lost forwarder was told to be withheld for overload,
// from before its first picture was late until changeExclusion before its end. A main tile must go after all thumbnails.
func (v *viewer) isDegradedInOrder(source *viewer, freeze Freeze) bool {
	hasLostForwarder := slices.ContainsFunc(v.meeting.Faults, func(fault Fault) bool {
		isLoss := fault.Type == scenario.FaultKill || fault.Type == scenario.FaultPause
		return isLoss && fault.At <= freeze.End && v.isServedByTarget(fault, makeInterval(fault.At, freeze.End))
	})
	start := min(v.getFirstDeadline(source, freeze.Start), freeze.End)
	if !hasLostForwarder || !isLimited(v.Degradations, source.ID, start) {
		return false
	}
	for _, status := range v.Degradations {
		if makeInterval(start, freeze.End-changeExclusion).Contains(status.At) && !slices.Contains(status.Sources, source.ID) {
			return false
		}
	}
	return !freeze.IsMain || !slices.ContainsFunc(v.findSpans(start), func(s *span) bool {
		return !s.isStarting(start-changeExclusion) && !isLimited(v.Degradations, s.source.ID, start)
	})
}
