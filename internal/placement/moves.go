package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// largeMeetingMemberCount is the size above which a meeting may span forwarders by design.
	largeMeetingMemberCount = 50

	// maxLeavingKbps paces a forwarder's moves to about 300 handshakes at a time.
	maxLeavingKbps = 500_000
	// maxOptionalMovesPerPass bounds the fleet's balancing and consolidating moves.
	maxOptionalMovesPerPass = 64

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
	// optionalMoveCooldown and urgentMoveCooldown separate the moves of one meeting.
	optionalMoveCooldown = 10 * time.Minute
	urgentMoveCooldown   = 15 * time.Second

	// sheddingReliefShare is the least load that leaves a forwarder that sheds layers.
	sheddingReliefShare = 0.25
	// Shedding outlasts a passing stall by seconds. It starts moves at once only while
	// the CPU or the egress is saturated, and otherwise after sustainedSheddingTime.
	saturatedCPUUtilization = 0.75
	saturatedEgressShare    = 0.85
	sustainedSheddingTime   = 10 * time.Second
	// A shedding forwarder whose CPU is saturated, although its utilization
	// was below healthyCPUUtilization, has lost CPU. Its report cannot say how
	// much, and a second round of relief would take seconds, so all of its meetings leave.
	healthyCPUUtilization = 0.6
	// sustainedTime is how long a forwarder that is not shedding must be hot or unbalanced.
	sustainedTime = 3 * time.Second
	// No forwarder is relieved while more than a quarter of the others shed, or while
	// more than a twentieth of them have started moves within reliefTurnTime.
	widespreadSheddingDivisor = 4
	concurrentReliefDivisor   = 20
	reliefTurnTime            = 3 * time.Second
	// reliefObservationTime is how long a forwarder needs to show a move in its report.
	reliefObservationTime = 1500 * time.Millisecond
)

// MoveReason says why a planned move started.
type MoveReason string

// The reasons, in order of precedence.
const (
	MoveReasonDrain         MoveReason = "drain"
	MoveReasonHot           MoveReason = "hot"
	MoveReasonConsolidation MoveReason = "consolidation"
	MoveReasonBalance       MoveReason = "balance"
)

// PlanMoves starts planned moves and returns the meetings whose shares changed. A
// move marks shares as leaving and allots their load elsewhere; CompleteMove ends it.
// In order of precedence, it empties draining forwarders, relieves hot ones,
// reunites split meetings and evens out each zone.
func (f *Fleet) PlanMoves(now time.Duration) []*Meeting {
	f.now = now
	moved := f.PlanDrains(now)
	if !f.isRebalancing() {
		return moved
	}
	ceilings := make(map[*Zone]float64, len(f.zones))
	for _, zone := range f.zones {
		ceilings[zone] = f.getBalanceCeiling(zone)
		for _, forwarder := range zone.forwarders {
			moved = append(moved, f.PlanRelief(now, forwarder)...)
		}
	}
	optional := f.consolidateMeetings(ceilings)
	for _, zone := range f.zones {
		for _, forwarder := range zone.forwarders {
			isUnbalanced := forwarder.overCeiling.update(now, forwarder.getUtilization() > ceilings[zone])
			if isUnbalanced && len(optional) < maxOptionalMovesPerPass {
				if meeting := f.balanceForwarder(forwarder); meeting != nil {
					optional = append(optional, meeting)
				}
			}
		}
	}
	return append(moved, optional...)
}

func (f *Fleet) isRebalancing() bool {
	return f.options.Rebalancing && f.options.Policy == PolicyReservations
}

// sustainedCondition tracks how long a condition has held.
type sustainedCondition struct {
	isTrue bool
	since  time.Duration
}

// update reports whether the condition has held at every update for sustainedTime.
func (c *sustainedCondition) update(now time.Duration, isTrue bool) bool {
	if isTrue != c.isTrue {
		c.isTrue, c.since = isTrue, now
	}
	return isTrue && now-c.since >= sustainedTime
}

// PlanDrains is the part of PlanMoves that empties draining forwarders.
func (f *Fleet) PlanDrains(now time.Duration) []*Meeting {
	f.now = now
	var moved []*Meeting
	for _, zone := range f.zones {
		for _, forwarder := range zone.forwarders {
			if forwarder.IsUnavailable || forwarder.IsActive() {
				continue
			}
			for _, share := range slices.Clone(forwarder.shares) {
				if !share.IsLeaving && forwarder.leavingKbps < maxLeavingKbps && f.moveShare(share, MoveReasonDrain, 1) {
					moved = append(moved, share.meeting)
				}
			}
		}
	}
	return moved
}

func (w *Forwarder) getUtilization() float64 {
	return float64(w.load.Imminent) / float64(w.capacityKbps)
}

func (f *Fleet) getBalanceCeiling(zone *Zone) float64 {
	summary := zone.Summarize()
	meanUtilization := float64(summary.Load.Imminent) / float64(max(summary.CapacityKbps, 1))
	return min(f.getUsableShare(), max(minUnbalancedUtilization, imbalanceFactor*meanUtilization))
}

// moveShare starts the move of one share, if its load fits elsewhere.
func (f *Fleet) moveShare(share *Share, reason MoveReason, maxUtilization float64) bool {
	meeting, kbps := share.meeting, max(share.load.Imminent, 1)
	share.IsLeaving = true // Excludes its forwarder from the search.
	isAllotted := f.allotDisplacedLoad(meeting, kbps, maxUtilization)
	share.IsLeaving = false
	if isAllotted {
		f.startMove(share, reason)
	}
	return isAllotted
}

func (f *Fleet) startMove(share *Share, reason MoveReason) {
	share.markLeaving()
	share.Forwarder.relievedAt = f.now
	meeting := share.meeting
	meeting.moveCount, meeting.movedAt, meeting.MoveReason = meeting.moveCount+1, f.now, reason
	f.updateLoad(meeting)
}

// getExcessKbps returns how much load must leave a hot forwarder, or zero.
func (f *Fleet) getExcessKbps(forwarder *Forwarder) int64 {
	isEgressSaturated := forwarder.measuredKbps > scaleKbps(forwarder.baselineKbps, saturatedEgressShare)
	isCPUSaturated := forwarder.cpuUtilization > saturatedCPUUtilization
	isLasting := isEgressSaturated || isCPUSaturated || forwarder.reportedAt-forwarder.sheddingSince >= sustainedSheddingTime
	isShedding := forwarder.isShedding && isLasting && forwarder.leavingKbps == 0 && forwarder.reportedAt > forwarder.relievedAt+reliefObservationTime
	isOverCapacity := forwarder.overCapacity.update(f.now, forwarder.load.Present > forwarder.capacityKbps)
	if !isShedding && !isOverCapacity {
		return 0
	}
	excessKbps := forwarder.load.Present - scaleKbps(forwarder.capacityKbps, comfortableShareOfUsable*f.getUsableShare())
	switch {
	case !isShedding:
		return excessKbps
	case isCPUSaturated && forwarder.baselineCPUUtilization < healthyCPUUtilization:
		return forwarder.load.Present
	default:
		return max(excessKbps, scaleKbps(forwarder.load.Present, sheddingReliefShare))
	}
}

// PlanRelief is the part of PlanMoves that relieves one forwarder if it is hot. It starts
// with the meetings that have moved least. Among those, classes go before large
// meetings, whose many publishers make a move costly, and larger ones go first.
func (f *Fleet) PlanRelief(now time.Duration, forwarder *Forwarder) []*Meeting {
	f.now = now
	excessKbps := f.getExcessKbps(forwarder)
	if excessKbps <= 0 || !f.isRebalancing() || !f.canRelieve(forwarder) {
		return nil
	}
	shares := slices.Clone(forwarder.shares)
	slices.SortStableFunc(shares, func(a, b *Share) int {
		return cmp.Or(cmp.Compare(a.meeting.moveCount, b.meeting.moveCount), cmp.Compare(a.meeting.getSizeClass(), b.meeting.getSizeClass()),
			cmp.Compare(b.load.Present, a.load.Present))
	})
	var moved []*Meeting
	for _, share := range shares {
		if excessKbps <= 0 || forwarder.leavingKbps >= maxLeavingKbps {
			break
		}
		kbps := share.load.Present
		if kbps > 0 && share.meeting.canMove(f.now, urgentMoveCooldown) && f.moveShare(share, MoveReasonHot, f.getUsableShare()) {
			excessKbps -= kbps
			forwarder.reliefEndsAt = now + reliefTurnTime
			moved = append(moved, share.meeting)
		}
	}
	return moved
}

// canRelieve reports false while shedding is widespread. Its cause is then common, such
// as a starved host, and moves would only pile the load onto the last to report it.
func (f *Fleet) canRelieve(forwarder *Forwarder) bool {
	var sheddingCount, relievedCount int
	for _, zone := range f.zones {
		for _, other := range zone.forwarders {
			if other != forwarder && other.isShedding {
				sheddingCount++
			}
			if other != forwarder && f.now < other.reliefEndsAt {
				relievedCount++
			}
		}
	}
	return sheddingCount <= len(f.forwarders)/widespreadSheddingDivisor && relievedCount <= len(f.forwarders)/concurrentReliefDivisor
}

// getSizeClass returns 0 for a class and 1 for a large meeting.
func (m *Meeting) getSizeClass() int { return min(m.growth.MemberCount/(largeMeetingMemberCount+1), 1) }

func (m *Meeting) canMove(now, cooldown time.Duration) bool {
	return (m.moveCount == 0 || now-m.movedAt >= cooldown) && !m.isMoving()
}

// canMoveOptionally requires a settled meeting whose forwarders are healthy and have
// reported it. In a storm, handshakes are scarce and a pause in growth means little.
func (m *Meeting) canMoveOptionally(now time.Duration) bool {
	isEnding := float64(m.growth.MemberCount) <= endingShareOfPeak*float64(m.growth.PeakMemberCount)
	if isEnding || m.originZone.isInStorm(now) || now-m.growth.GrownAt < settlingTime || !m.canMove(now, optionalMoveCooldown) {
		return false
	}
	return !slices.ContainsFunc(m.Shares, func(share *Share) bool {
		return !share.Forwarder.IsActive() || share.Forwarder.reportedAt <= m.growth.CreatedAt
	}) && slices.ContainsFunc(m.Shares, func(share *Share) bool { return share.reportedMemberCount > 0 })
}

// consolidateMeetings reunites the small meetings that span forwarders.
func (f *Fleet) consolidateMeetings(ceilings map[*Zone]float64) []*Meeting {
	var moved []*Meeting
	f.splitMeetings = slices.DeleteFunc(f.splitMeetings, func(meeting *Meeting) bool {
		meeting.isListedAsSplit = len(meeting.Shares) > 1
		isCandidate := meeting.isListedAsSplit && meeting.growth.MemberCount <= largeMeetingMemberCount
		if isCandidate && len(moved) < maxOptionalMovesPerPass && meeting.canMoveOptionally(f.now) && f.consolidateMeeting(meeting, ceilings) {
			moved = append(moved, meeting)
		}
		return !meeting.isListedAsSplit
	})
	return moved
}

// consolidateMeeting merges one share into another of the same meeting, so that the
// members of the second stay where they are. It moves the smallest share that leaves
// its target balanced, else the one that leaves its target emptiest.
func (f *Fleet) consolidateMeeting(meeting *Meeting, ceilings map[*Zone]float64) bool {
	var bestSource, bestTarget *Share
	var bestExcess float64
	for _, source := range meeting.Shares {
		for _, target := range meeting.Shares {
			query := search{kbps: source.load.Imminent, fitHorizon: horizonImminent, rankHorizon: horizonImminent, maxUtilization: f.getUsableShare(), meeting: meeting, includesCurrent: true}
			if source == target || !f.isEligible(target.Forwarder, &query) {
				continue
			}
			excess := max(0, f.getRank(target.Forwarder, &query)-ceilings[target.Forwarder.zone])
			if bestSource == nil || cmp.Or(cmp.Compare(excess, bestExcess), cmp.Compare(source.load.Imminent, bestSource.load.Imminent)) < 0 {
				bestSource, bestTarget, bestExcess = source, target, excess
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
	target := f.attachShare(share.meeting, forwarder, 0)
	target.AllottedKbps = target.load.Imminent + share.load.Imminent
	f.startMove(share, reason)
}

// balanceForwarder moves one small meeting to the emptiest forwarder of the zone:
// the meeting that leaves the two most even.
func (f *Fleet) balanceForwarder(source *Forwarder) *Meeting {
	if !source.IsActive() || source.leavingKbps > 0 {
		return nil
	}
	query := search{fitHorizon: horizonImminent, rankHorizon: horizonImminent, maxUtilization: f.getUsableShare(), meeting: &Meeting{}}
	target := f.findInZones([]*Zone{source.zone}, &query)
	if target == nil || target == source {
		return nil
	}
	var best *Meeting
	bestUtilization := source.getUtilization() - minBalanceGain
	for _, share := range source.shares {
		meeting := share.meeting
		query.kbps = share.load.Imminent
		sourceUtilization := float64(source.load.Imminent-query.kbps) / float64(source.capacityKbps)
		utilization := max(sourceUtilization, f.getRank(target, &query))
		isCandidate := len(meeting.Shares) == 1 && meeting.growth.MemberCount <= largeMeetingMemberCount
		if utilization < bestUtilization && isCandidate && f.isEligible(target, &query) && meeting.canMoveOptionally(f.now) {
			best, bestUtilization = meeting, utilization
		}
	}
	if best != nil {
		f.moveShareTo(best.Shares[0], MoveReasonBalance, target)
	}
	return best
}
