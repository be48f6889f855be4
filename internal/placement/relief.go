package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// sheddingReliefShare is the load that leaves a forwarder that sheds layers.
	sheddingReliefShare = 0.25
	// No forwarder is relieved while more than a quarter of the others shed, or while
	// more than a twentieth of them have started moves that their reports do not show yet.
	widespreadSheddingDivisor = 4
	concurrentReliefDivisor   = 20
)

// getExcessKbps returns how much load must leave a hot forwarder, or zero.
func (f *Fleet) getExcessKbps(forwarder *Forwarder) int64 {
	report := forwarder.report
	isCurrent := forwarder.leavingKbps == 0 && forwarder.measuredAt >= forwarder.settledAt
	// A forwarder sheds after any stall, and recovers by itself. Balancing relieves an overfull one, at the pace of the targets.
	isHot := forwarder.hot.update(forwarder.measuredAt, isCurrent && report.Shedding && (!f.isOverfull(forwarder) || !slices.ContainsFunc(forwarder.shares, f.canBalance)))
	switch {
	case !isHot && (!isCurrent || !report.Starved) || !f.canRelieve(forwarder):
		return 0
	case report.Starved:
		// Its viewers freeze until they have moved, and a second round of moves would take seconds.
		return forwarder.load.Present
	}
	return scaleKbps(forwarder.load.Present, sheddingReliefShare)
}

// PlanRelief is the part of PlanMoves that relieves one forwarder if it is hot. It starts
// with the meetings that have moved least. Among those, classes go before large
// meetings, whose many publishers make a move costly, and larger ones go first.
func (f *Fleet) PlanRelief(now time.Duration, forwarder *Forwarder) []*Meeting {
	f.now = now
	excessKbps := f.getExcessKbps(forwarder)
	if excessKbps <= 0 || !f.isRebalancing() {
		return nil
	}
	shares := slices.Clone(forwarder.shares)
	slices.SortStableFunc(shares, func(a, b *Share) int {
		return cmp.Or(cmp.Compare(a.Meeting.moveCount, b.Meeting.moveCount), cmp.Compare(a.Meeting.getSizeClass(), b.Meeting.getSizeClass()),
			cmp.Compare(b.load.Present, a.load.Present))
	})
	isEmptied, cooldown := forwarder.report.Starved, urgentMoveCooldown
	if isEmptied {
		cooldown = 0
	}
	var moved []*Meeting
	for _, share := range shares {
		if excessKbps <= 0 || forwarder.leavingKbps >= maxLeavingKbps && !isEmptied {
			break
		}
		kbps, maxUtilization := share.load.Present, f.getUsableShare()
		if isEmptied && forwarder.load.Present > forwarder.capacityKbps {
			// For what it can no longer carry, the others give up enhancement layers, as after a failure.
			maxUtilization = 1 / (1 - f.reserve.GetKeptBaseShare())
		}
		if kbps > 0 && share.Meeting.canMove(f.now, cooldown) && (f.moveShare(share, MoveReasonHot, maxUtilization) || f.splitShare(share)) {
			excessKbps -= kbps
			forwarder.reliefEndsAt = now + sustainedTime
			moved = append(moved, share.Meeting)
		}
	}
	return moved
}

// splitShare starts the move of a share that exceeds its forwarder and lacks tiles, if a part of it fits elsewhere. Once the
// targets refuse members, ExtendMeeting cancels the move, and the remaining members stay.
func (f *Fleet) splitShare(share *Share) bool {
	source := share.Forwarder
	if !source.report.WithholdsTiles || share.load.Present <= scaleKbps(source.capacityKbps, f.getUsableShare()) {
		return false
	}
	return f.moveShareWithAllotment(share, scaleKbps(source.capacityKbps, sheddingReliefShare), MoveReasonHot, f.getUsableShare())
}

// canRelieve reports false while shedding that no load explains is widespread. Its cause is then common,
// such as a starved host, and moves would only pile the load onto the last to report it.
func (f *Fleet) canRelieve(forwarder *Forwarder) bool {
	var sheddingCount, relievedCount int
	for _, zone := range f.zones {
		for _, other := range zone.scanForwarders() {
			if other != forwarder && other.report.Shedding && (other.report.Starved || !f.isOverfull(other)) {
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
