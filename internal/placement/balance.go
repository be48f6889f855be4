package placement

import (
	"math"
	"slices"
	"time"
)

const (
	// A forwarder is unbalanced above imbalanceFactor times its zone's mean
	// utilization, but never below minUnbalancedUtilization, where a move gains nothing.
	imbalanceFactor          = 1.13
	minUnbalancedUtilization = 0.72
	// minBalanceGain is the utilization by which a move must lower the fuller of two
	// forwarders. It rules out a move that a later one would reverse.
	minBalanceGain = 0.03
	// settlingTime is how long after its last growth a meeting may make an optional move.
	settlingTime = 4 * time.Second
	// endingShareOfPeak is the size below which a meeting is about to free its load anyway.
	endingShareOfPeak = 0.7
)

func (f *Fleet) getBalanceCeiling(zone *Zone) float64 {
	summary := SummarizeZones(zone)
	meanUtilization := float64(summary.Load.Imminent) / float64(max(summary.CapacityKbps, 1))
	return min(f.getUsableShare(), max(minUnbalancedUtilization, imbalanceFactor*meanUtilization))
}

// canMoveOptionally requires a settled class whose forwarders are healthy and have reported it.
func (m *Meeting) canMoveOptionally(now time.Duration) bool {
	isEnding := float64(m.growth.MemberCount) <= endingShareOfPeak*float64(m.growth.PeakMemberCount)
	if isEnding || m.growth.MemberCount > largeMeetingMemberCount || now-m.growth.GrownAt < settlingTime || !m.canMove(now, optionalMoveCooldown) {
		return false
	}
	return !slices.ContainsFunc(m.Shares, func(share *Share) bool {
		return !share.Forwarder.IsActive() || share.Forwarder.measuredAt <= m.growth.CreatedAt
	}) && slices.ContainsFunc(m.Shares, func(share *Share) bool { return share.reportedMemberCount > 0 })
}

// consolidateMeetings returns the split classes of forwarder, at most maxCount, for which consolidateMeeting has started a move.
func (f *Fleet) consolidateMeetings(forwarder *Forwarder, maxCount int) (moved []*Meeting) {
	if forwarder.splitShareCount == 0 {
		return nil
	}
	f.work.MeetingVisitCount += len(forwarder.shares)
	for _, share := range forwarder.shares {
		if len(moved) < maxCount && f.consolidateMeeting(share.Meeting) {
			moved = append(moved, share.Meeting)
		}
	}
	return moved
}

// consolidateMeeting merges one share of a split class into another, so that the members of the second
// stay where they are. It selects the pair that leaves its target emptiest, and reports whether one fits.
func (f *Fleet) consolidateMeeting(meeting *Meeting) bool {
	if len(meeting.Shares) < 2 || !meeting.canMoveOptionally(f.now) {
		return false
	}
	var bestSource, bestTarget *Share
	bestRank := math.Inf(1)
	for _, source := range meeting.Shares {
		for _, target := range meeting.Shares {
			if target.IsFallback || source.isUsedFallback() || f.now < target.Forwarder.unreachedUntil {
				continue
			}
			query := search{kbps: source.load.Imminent, fitHorizon: horizonImminent, rankHorizon: horizonImminent, maxUtilization: 1, meeting: meeting, includesCurrent: true}
			if rank := f.getRank(target.Forwarder, &query); source != target && rank < bestRank && f.isEligible(target.Forwarder, &query) {
				bestSource, bestTarget, bestRank = source, target, rank
			}
		}
	}
	if bestSource != nil {
		f.moveShareTo(bestSource, MoveReasonConsolidation, bestTarget.Forwarder)
	}
	return bestSource != nil
}

// moveShareTo starts the move of one share's members to forwarder.
func (f *Fleet) moveShareTo(share *Share, reason MoveReason, forwarder *Forwarder) {
	target := f.attachShare(share.Meeting, forwarder, 0)
	target.AllottedKbps = target.load.Imminent + share.load.Imminent
	f.startMove(share, reason)
}

// balanceForwarder moves one small meeting within the zone or, off a forwarder beyond its usable capacity, to any zone.
func (f *Fleet) balanceForwarder(source *Forwarder) *Meeting {
	if !source.IsActive() || source.leavingKbps > 0 && !f.isOverfull(source) {
		return nil
	}
	moved := f.moveToEmptiest(source, []*Zone{source.zone})
	if moved == nil && f.isOverfull(source) {
		moved = f.moveToEmptiest(source, f.zones)
	}
	return moved
}

// canBalance reports whether the share is a whole class that may move.
func (f *Fleet) canBalance(share *Share) bool {
	return len(share.Meeting.Shares) == 1 && share.Meeting.canMoveOptionally(f.now)
}

// moveToEmptiest moves the meeting that leaves source and the emptiest forwarder of zones
// most even. That forwarder must stay minBalanceGain below the present utilization of source.
func (f *Fleet) moveToEmptiest(source *Forwarder, zones []*Zone) *Meeting {
	accepts := func(forwarder *Forwarder) bool { return f.now >= forwarder.unreachedUntil && forwarder.acceptsMoves() }
	query := search{fitHorizon: horizonImminent, rankHorizon: horizonImminent, maxUtilization: min(f.getUsableShare(), source.getUtilization()-minBalanceGain), meeting: &Meeting{}, accepts: accepts}
	target := f.findInZones(zones, &query)
	if target == nil {
		return nil
	}
	query.accepts = nil
	// On a large forwarder, no class amounts to minBalanceGain.
	minKbps := min(scaleKbps(source.capacityKbps, minBalanceGain), int64(f.estimateClassKbps()/2))
	var best *Meeting
	bestUtilization := source.getUtilization()
	for _, share := range source.shares {
		meeting := share.Meeting
		query.kbps = share.load.Imminent
		sourceUtilization := float64(source.load.Imminent-query.kbps) / float64(source.capacityKbps)
		utilization := max(sourceUtilization, f.getRank(target, &query))
		if utilization < bestUtilization && query.kbps >= minKbps && f.isEligible(target, &query) && f.canBalance(share) {
			best, bestUtilization = meeting, utilization
		}
	}
	if best != nil {
		f.moveShareTo(best.Shares[0], MoveReasonBalance, target)
	}
	return best
}
