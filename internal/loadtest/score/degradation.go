package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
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
	if !hasLostForwarder || !v.meeting.exceedsFailoverReserve(freeze.End) || !isLimited(v.Degradations, source.ID, start) {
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

// exceedsFailoverReserve reports whether the faults until at have hit more forwarders than the default reserve covers:
// one in a fleet of at least three.
func (s *Scorer) exceedsFailoverReserve(at time.Duration) bool {
	forwarderNames, faultedNames := map[string]bool{}, map[string]bool{}
	for _, node := range s.Run.Nodes {
		if node.Role == history.RoleForwarder && node.At <= at {
			forwarderNames[node.Name] = true
		}
	}
	for _, fault := range s.Faults {
		for _, name := range fault.Nodes {
			if forwarderNames[name] && fault.At <= at && fault.Type != scenario.FaultDelayLoadReports {
				faultedNames[name] = true
			}
		}
	}
	return len(faultedNames) > 1 || len(forwarderNames) < 3
}
