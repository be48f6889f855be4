package placement

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/ordered"
)

const (
	// unboundedUtilization admits any load that base costs permit. The forwarders decide that on their own counters.
	unboundedUtilization = 1000
	// selectiveUtilization does the same, except on a forwarder for which isAvoided is true.
	selectiveUtilization = unboundedUtilization - 1
)

// AbandonShares allots the load of a meeting's shares elsewhere, as after the loss of their
// forwarders, which must be unavailable. The shares stay, as leaving ones.
func (f *Fleet) AbandonShares(now time.Duration, meeting *Meeting, shares []*Share) {
	f.now = now
	for _, share := range shares {
		f.loseShare(share)
	}
	f.replaceLostShares(meeting)
}

// RemoveShares is AbandonShares for forwarders that can no longer send. It also drops the shares.
func (f *Fleet) RemoveShares(now time.Duration, meeting *Meeting, shares []*Share) {
	f.now = now
	for _, share := range shares {
		f.loseShare(share)
		f.detachShare(share)
	}
	f.replaceLostShares(meeting)
}

func (f *Fleet) loseShare(share *Share) {
	if f.failedAt = f.now; !share.IsLeaving {
		f.applyStoredCost(share.Meeting)
		kbps := share.getDisplacedKbps()
		share.markLeaving()
		if !f.allotFallbackSuccessor(share) {
			share.Meeting.unservedKbps += kbps
		}
	}
}

// applyStoredCost estimates the meeting's load from storedMemberKbps if a failover precedes its first load report.
func (f *Fleet) applyStoredCost(meeting *Meeting) {
	if meeting.isAwaitingReport && meeting.failoverMemberKbps != meeting.storedMemberKbps {
		meeting.failoverMemberKbps = meeting.storedMemberKbps
		f.updateLoad(meeting)
	}
}

// replaceLostShares allots a meeting's unserved load, using the reserves if it must. It reports whether it changed the meeting's shares.
func (f *Fleet) replaceLostShares(meeting *Meeting) bool {
	isReplaced := meeting.unservedKbps > 0 &&
		(f.allotDisplacedLoad(meeting, meeting.unservedKbps, 1) || f.allotDisplacedLoad(meeting, meeting.unservedKbps, unboundedUtilization) ||
			f.allotStandby(meeting, meeting.unservedKbps, unboundedUtilization))
	if isReplaced {
		// A failover counts as a move, so that the rebalancing after it selects other meetings.
		// After a restart of all nodes there are no others, and the first forwarders to return may have got too many.
		if meeting.unservedKbps = 0; !meeting.isAwaitingReport {
			meeting.moveCount, meeting.movedAt = meeting.moveCount+1, f.now
		}
	}
	if f.unservedMeetings[meeting.ID] = meeting; meeting.unservedKbps == 0 {
		delete(f.unservedMeetings, meeting.ID)
	}
	f.updateLoad(meeting)
	return isReplaced
}

// allotStandby gives admitted members a standby forwarder after all active ones have failed them.
func (f *Fleet) allotStandby(meeting *Meeting, kbps int64, maxUtilization float64) bool {
	isStandby := func(forwarder *Forwarder) bool { return forwarder.state.IsStandby }
	query := search{
		kbps: kbps, fitHorizon: horizonPresent, rankHorizon: horizonPresent, maxUtilization: maxUtilization,
		meeting: meeting, includesAvoided: true, includesStandby: true, accepts: isStandby,
	}
	// A canceled move returns load to its forwarder whatever the utilization is.
	isAllotted := maxUtilization == unboundedUtilization && f.cancelMove(meeting, isStandby) || f.allotLoad(zonePreference{f.zones}, query)
	if isAllotted {
		meeting.nextDrainAt = f.now + urgentMoveCooldown
	}
	return isAllotted
}

// allotDisplacedLoad finds free capacity for members who must leave their forwarder, with a margin if possible, else up to maxUtilization.
func (f *Fleet) allotDisplacedLoad(meeting *Meeting, kbps int64, maxUtilization float64) bool {
	meeting.resetAllotments(horizonImminent)
	if meeting.hasUnknownCost {
		// Layouts may have outgrown the allotments, so the meeting's other forwarders may be at the spread limit.
		query := f.newMarginSearch(meeting, kbps, horizonImminent)
		if query.includesCurrent = false; f.allotLoad(zonePreference{{meeting.getZone()}}, query) {
			return true
		}
	}
	if f.placeWithMargin(meeting, f.getZonePreference(meeting.getZone()), kbps, horizonImminent) {
		return true
	}
	query := search{
		kbps: kbps, fitHorizon: horizonPresent, rankHorizon: horizonImminent, maxUtilization: maxUtilization,
		meeting: meeting, includesCurrent: true, includesAvoided: maxUtilization == unboundedUtilization,
	}
	for extra := 0.0; meeting.isLarge() && maxSpreadUtilization+extra < min(maxUtilization, 1+maxSpreadUtilization); extra += spreadUtilizationStep {
		even := query
		even.maxUtilization, even.spreadUtilization = min(f.getComfortableUtilization()+extra, maxUtilization), maxSpreadUtilization+extra
		if f.spanForwarders(zonePreference{f.zones}, even) {
			return true
		}
	}
	return f.allotLoad(zonePreference{f.zones}, query)
}

// ServeUnservedMeetings retries the meetings that lost a forwarder while no other
// was active, and returns those whose shares changed.
func (f *Fleet) ServeUnservedMeetings() (served []*Meeting) {
	for _, meeting := range ordered.Entries(f.unservedMeetings) {
		if f.replaceLostShares(meeting) {
			served = append(served, meeting)
		}
	}
	return served
}
