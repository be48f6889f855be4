package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// sheddingReliefShare is the least load that leaves a forwarder that sheds layers.
	sheddingReliefShare = 0.25
	// Shedding outlasts a passing stall by seconds. It starts moves at once only while
	// the CPU or the egress is saturated, and otherwise after sustainedSheddingTime.
	saturatedCPUUtilization = 0.75
	saturatedEgressShare    = 0.85
	sustainedSheddingTime   = 10 * time.Second
	// A shedding forwarder whose CPU is saturated, although its load predicts
	// less than healthyCPUUtilization, has lost CPU. Its report cannot say how
	// much, and a second round of relief would take seconds, so all of its meetings leave.
	healthyCPUUtilization = 0.6
	// No forwarder is relieved while more than a quarter of the others shed, or while
	// more than a twentieth of them have started moves within reliefTurnTime.
	widespreadSheddingDivisor = 4
	concurrentReliefDivisor   = 20
	reliefTurnTime            = 3 * time.Second
	// reliefObservationTime is how long a forwarder needs to show a move in its report.
	reliefObservationTime = 1500 * time.Millisecond
)

// getExcessKbps returns how much load must leave a hot forwarder, or zero, and the
// utilization up to which it may fill others.
func (f *Fleet) getExcessKbps(forwarder *Forwarder) (excessKbps int64, maxUtilization float64) {
	// An overcommit has its own relief, after which the layers need seconds to recover.
	isEgressSaturated := forwarder.measuredKbps > scaleKbps(forwarder.capacityKbps, saturatedEgressShare) && f.now >= f.overcommitEndsAt
	isCPUSaturated := forwarder.cpuUtilization > saturatedCPUUtilization
	sheddingTime := forwarder.reportedAt - forwarder.sheddingSince
	isLasting := isEgressSaturated || isCPUSaturated || sheddingTime >= sustainedSheddingTime
	isCurrent := forwarder.leavingKbps == 0 && forwarder.reportedAt > max(forwarder.relievedAt+reliefObservationTime, forwarder.handshakesEndAt)
	isShedding := forwarder.isShedding && isLasting && isCurrent
	isOverCapacity := forwarder.overCapacity.update(f.now, forwarder.load.Present > forwarder.capacityKbps)
	excessKbps = forwarder.load.Present - scaleKbps(forwarder.capacityKbps, f.getComfortableUtilization())
	switch {
	case !isShedding && !isOverCapacity || !f.canRelieve(forwarder):
		return 0, 0
	case !isShedding:
		return excessKbps, f.getUsableShare()
	case !isCPUSaturated:
		return max(excessKbps, scaleKbps(forwarder.load.Present, sheddingReliefShare)), f.getUsableShare()
	case !forwarder.isCPUBusy():
		return forwarder.load.Present, f.getUsableShare()
	case sheddingTime < sustainedTime:
		return 0, 0 // A busy forwarder sheds after any stall, and recovers by itself.
	default:
		return max(excessKbps, scaleKbps(forwarder.load.Present, sheddingReliefShare)), f.getComfortableUtilization()
	}
}

// PlanRelief is the part of PlanMoves that relieves one forwarder if it is hot. It starts
// with the meetings that have moved least. Among those, classes go before large
// meetings, whose many publishers make a move costly, and larger ones go first.
func (f *Fleet) PlanRelief(now time.Duration, forwarder *Forwarder) []*Meeting {
	f.now = now
	excessKbps, maxUtilization := f.getExcessKbps(forwarder)
	if overcommitKbps := f.getOvercommitKbps(forwarder); overcommitKbps > 0 {
		excessKbps, maxUtilization = overcommitKbps, f.getComfortableUtilization()
	}
	if excessKbps <= 0 || !f.isRebalancing() {
		return nil
	}
	shares := slices.Clone(forwarder.shares)
	slices.SortStableFunc(shares, func(a, b *Share) int {
		return cmp.Or(cmp.Compare(a.meeting.moveCount, b.meeting.moveCount), cmp.Compare(a.meeting.getSizeClass(), b.meeting.getSizeClass()),
			cmp.Compare(b.load.Present, a.load.Present))
	})
	// A forwarder that must be emptied freezes its viewers until they have moved.
	isEmptied, cooldown := excessKbps >= forwarder.load.Present, urgentMoveCooldown
	if isEmptied {
		cooldown = 0
	}
	var moved []*Meeting
	for _, share := range shares {
		if excessKbps <= 0 || forwarder.leavingKbps >= maxLeavingKbps && !isEmptied {
			break
		}
		kbps := share.load.Present
		if kbps > 0 && share.meeting.canMove(f.now, cooldown) && f.moveShare(share, MoveReasonHot, maxUtilization) {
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
