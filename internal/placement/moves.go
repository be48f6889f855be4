package placement

import (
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

	// optionalMoveCooldown and urgentMoveCooldown separate the moves of one meeting.
	optionalMoveCooldown = 10 * time.Minute
	urgentMoveCooldown   = 15 * time.Second
	// sustainedTime is how long a forwarder that is not starved must be hot or unbalanced.
	sustainedTime = 3 * time.Second
	// reportTime is how long a forwarder needs to show a move in its report.
	reportTime = 1500 * time.Millisecond
)

// MoveReason says why a planned move started.
type MoveReason string

// The reasons, in order of precedence.
const (
	MoveReasonDrain         MoveReason = "drain"
	MoveReasonFailedPath    MoveReason = "failed_path"
	MoveReasonHot           MoveReason = "hot"
	MoveReasonConsolidation MoveReason = "consolidation"
	MoveReasonBalance       MoveReason = "balance"
)

// PlanMoves starts planned moves and returns the meetings whose shares changed. A
// move marks shares as leaving and allots their load elsewhere; CompleteMove ends it.
// In order of precedence, it empties draining forwarders, relieves hot ones,
// reunites split meetings and evens out the forwarders.
func (f *Fleet) PlanMoves(now time.Duration) []*Meeting {
	f.now = now
	moved := f.PlanDrains(now)
	if !f.isRebalancing() {
		return moved
	}
	for _, zone := range f.zones {
		for _, forwarder := range zone.scanForwarders() {
			moved = append(moved, f.PlanRelief(now, forwarder)...)
		}
	}
	maxMoveCount := len(moved) + maxOptionalMovesPerPass
	var sources []*Forwarder
	for _, zone := range f.zones {
		ceiling := f.getBalanceCeiling(zone)
		for _, forwarder := range zone.scanForwarders() {
			moved = append(moved, f.consolidateMeetings(forwarder, maxMoveCount-len(moved))...)
			if forwarder.unbalanced.update(now, forwarder.getUtilization() > ceiling) {
				sources = append(sources, forwarder)
			}
		}
	}
	// The sources take turns, so that they share a scarce target evenly.
	for ; len(sources) > 0 && len(moved) < maxMoveCount; sources = sources[1:] {
		if meeting := f.balanceForwarder(sources[0]); meeting != nil {
			moved, sources = append(moved, meeting), append(sources, sources[0])
		}
	}
	return moved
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
	standbyUtilization := f.computeDrainUtilization()
	for _, zone := range f.zones {
		for _, forwarder := range zone.scanForwarders() {
			if forwarder.IsActive() || forwarder.state.IsUnavailable && !forwarder.state.MayHandOver {
				continue
			}
			maxUtilization := 1.0
			if forwarder.state.IsStandby {
				maxUtilization = standbyUtilization
			}
			for _, share := range slices.Clone(forwarder.shares) {
				switch {
				case share.IsLeaving || forwarder.leavingKbps >= maxLeavingKbps:
				case forwarder.state.IsStandby && now < share.Meeting.nextDrainAt:
				case f.moveShare(share, MoveReasonDrain, maxUtilization):
					moved = append(moved, share.Meeting)
				default:
					// The next attempt may use every forwarder.
					share.Meeting.unreached.isAvoided = false
				}
			}
		}
	}
	return moved
}

func (w *Forwarder) getUtilization() float64 {
	return float64(w.load.Imminent) / float64(w.capacityKbps)
}

// moveShare starts the move of one share, if its load fits elsewhere. Only a forwarder that cannot keep the share moves it to a standby.
func (f *Fleet) moveShare(share *Share, reason MoveReason, maxUtilization float64) bool {
	return f.moveShareWithAllotment(share, share.getDisplacedKbps(), reason, maxUtilization)
}

// moveShareWithAllotment is moveShare if kbps fits elsewhere.
func (f *Fleet) moveShareWithAllotment(share *Share, kbps int64, reason MoveReason, maxUtilization float64) bool {
	meeting := share.Meeting
	share.IsLeaving = true // Excludes its forwarder from the search.
	allot := func() bool { return f.allotDisplacedLoad(meeting, kbps, maxUtilization) }
	isAllotted := f.allotFallbackSuccessor(share) || f.now < f.unreachedUntil && f.allotOnReachedForwarders(allot) || allot()
	if !isAllotted && share.Forwarder.state.IsDraining && !share.Forwarder.state.IsStandby {
		isAllotted = f.allotStandby(meeting, kbps, maxUtilization)
	}
	share.IsLeaving = false
	if isAllotted {
		f.startMove(share, reason)
	}
	return isAllotted
}

func (f *Fleet) startMove(share *Share, reason MoveReason) {
	share.markLeaving()
	share.Forwarder.settledAt = f.now + reportTime
	meeting := share.Meeting
	meeting.moveCount, meeting.movedAt, meeting.MoveReason = meeting.moveCount+1, f.now, reason
	f.updateLoad(meeting)
}

func (m *Meeting) canMove(now, cooldown time.Duration) bool {
	return (m.moveCount == 0 || now-m.movedAt >= cooldown) && !m.IsMoving()
}
