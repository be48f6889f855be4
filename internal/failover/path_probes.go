package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// One gateway's failed path to a forwarder does not show which end is at fault. All gateways therefore probe that
// forwarder, until none fails, and the leader acts only on paths that are known to work or to fail.

// maxProbeTargetCount leaves entries of a lease request for a gateway's other failed paths.
const maxProbeTargetCount = lease.MaxFailedPathCount * 3 / 4

func buildControlKey(gateway, forwarder *memberState) pathKey {
	return pathKey{lease.PathControl, gateway.Name, forwarder.Name}
}

// hasWorkingPath reports whether a gateway that can own meetings has no failed path to forwarder.
func (a *pathAssessment) hasWorkingPath(forwarder *memberState) bool {
	return slices.ContainsFunc(a.owners, func(gateway *memberState) bool { return !a.table.hasFailed(buildControlKey(gateway, forwarder)) })
}

// isReached reports whether the probes have shown that a gateway reaches forwarder.
func (a *pathAssessment) isReached(forwarder *memberState) bool {
	since, isProbed := a.paths.probedSince[forwarder.Incarnation]
	return isProbed && a.now-since >= pathFailureTimeout && a.hasWorkingPath(forwarder)
}

// updateProbeTargets returns the incarnations to probe in ascending order, or nil if they are unchanged.
func (a *pathAssessment) updateProbeTargets() []uint64 {
	previous, hasFailed := a.paths.probedSince, map[string]bool{}
	for key := range a.table {
		hasFailed[key.target] = hasFailed[key.target] || key.kind == lease.PathControl
	}
	targets := slices.DeleteFunc(slices.Clone(a.forwarders), func(forwarder *memberState) bool { return !hasFailed[forwarder.Name] })
	// The forwarders that meetings need come first, and then those whose result is nearest.
	getPriority := func(forwarder *memberState) time.Duration {
		since := cmp.Or(previous[forwarder.Incarnation], a.now)
		if a.isNeeded[forwarder] {
			return since - a.now
		}
		return since
	}
	slices.SortStableFunc(targets, func(x, y *memberState) int { return cmp.Compare(getPriority(x), getPriority(y)) })
	references := a.selectReferenceProbes(targets, hasFailed)
	targets = append(targets[:min(len(targets), maxProbeTargetCount)], references...)
	if len(targets) > 0 && !slices.ContainsFunc(targets, func(target *memberState) bool { return a.canTakeMeetings(target) && a.hasWorkingPath(target) }) {
		targets = append(targets, a.selectSuccessorProbe(hasFailed)...)
	}
	a.paths.probedSince = make(map[uint64]time.Duration, len(targets))
	for _, target := range targets {
		a.paths.probedSince[target.Incarnation] = cmp.Or(previous[target.Incarnation], a.now)
	}
	if maps.Equal(previous, a.paths.probedSince) {
		return nil
	}
	return append([]uint64{}, slices.Sorted(maps.Keys(a.paths.probedSince))...)
}

// selectReferenceProbes returns the oldest forwarder without a failed path of each zone that has one of failed. A
// gateway that reaches it has not lost that zone, but at most a machine or a rack (journal/separate-machines.md).
func (a *pathAssessment) selectReferenceProbes(failed []*memberState, hasFailed map[string]bool) (references []*memberState) {
	needsReference := map[string]bool{}
	for _, forwarder := range failed {
		needsReference[forwarder.Zone] = len(failed) > maxToleratedPathCount
	}
	for _, forwarder := range a.forwarders {
		if needsReference[forwarder.Zone] && !hasFailed[forwarder.Name] && a.canTakeMeetings(forwarder) && maxProbeTargetCount+len(references) < lease.MaxFailedPathCount {
			references, needsReference[forwarder.Zone] = append(references, forwarder), false
		}
	}
	return references
}

// selectSuccessorProbe returns at most one forwarder without a failed path, from the zone with the fewest. It
// shows whether a move would help. If it fails too, the next assessment selects another.
func (a *pathAssessment) selectSuccessorProbe(hasFailed map[string]bool) []*memberState {
	var candidates []*memberState
	failedCounts := map[string]int{}
	for _, forwarder := range a.forwarders {
		if hasFailed[forwarder.Name] {
			failedCounts[forwarder.Zone]++
		} else if a.canTakeMeetings(forwarder) {
			candidates = append(candidates, forwarder)
		}
	}
	slices.SortStableFunc(candidates, func(x, y *memberState) int { return failedCounts[x.Zone] - failedCounts[y.Zone] })
	return candidates[:min(len(candidates), 1)]
}
