package placement

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// relayMemberCount members cost as much as the relay of a class to one other forwarder, with every camera on.
const relayMemberCount = 6

// ExtendMeeting adds a forwarder for memberCount members with a total of requiredKbps, whom every forwarder of the meeting
// has refused. Only present load can refuse them. A class moves as a whole if the forwarders have no capacity for its relay.
func (f *Fleet) ExtendMeeting(now time.Duration, meeting *Meeting, memberCount int, requiredKbps int64, isRehoming bool) error {
	f.now = now
	query := search{kbps: requiredKbps, fitHorizon: horizonImminent, rankHorizon: horizonImminent, maxUtilization: budget.ComputeRunningShare(f.options.FailoverReserve) * (1 + f.reserve.ExtraShare), meeting: meeting}
	fallback := query
	fallback.kbps, fallback.fitHorizon, fallback.rankHorizon, fallback.includesAvoided = requiredKbps/int64(max(memberCount, 1)), horizonPresent, horizonPresent, true
	if isRehoming {
		fallback.maxUtilization = unboundedUtilization
	} else {
		query.kbps += max(meeting.load.Reserved-meeting.load.Present, meeting.load.Present/extensionGrowthDivisor)
	}
	allot := func(movedKbps int64, accepts func(*Forwarder) bool) bool {
		query.kbps, query.accepts, fallback.kbps, fallback.accepts = query.kbps+movedKbps, accepts, fallback.kbps+movedKbps, accepts
		return f.allotLoad(f.getZonePreference(meeting.getZone()), query) || f.allotLoad(zonePreference{f.zones}, fallback)
	}
	canRelay := func(w *Forwarder) bool { return isRehoming || f.hasRelayCapacity(w, meeting) }
	// A refusal that the known load does not explain has a passing cause, such as queued handshakes, or shows that the class's cost is unknown.
	isFull := func(s *Share) bool {
		return s.Forwarder.load.Present > scaleKbps(s.Forwarder.capacityKbps, f.getComfortableUtilization())
	}
	meeting.resetAllotments(horizonPresent)
	switch {
	case !slices.ContainsFunc(meeting.Shares, func(s *Share) bool { return !s.IsLeaving && !canRelay(s.Forwarder) }) && allot(0, canRelay):
	case isRehoming && (f.cancelMove(meeting, (*Forwarder).IsActive) || f.allotStandby(meeting, requiredKbps, unboundedUtilization)):
	case isRehoming || meeting.isLarge() || meeting.IsMoving() || !slices.ContainsFunc(meeting.Shares, isFull) || !allot(meeting.load.Present, (*Forwarder).acceptsMoves):
		f.recordRefusal()
		return ErrNoCapacity
	case f.isRebalancing():
		for _, share := range meeting.Shares[:len(meeting.Shares)-1] {
			f.startMove(share, MoveReasonHot)
		}
	}
	meeting.unservedKbps = 0
	f.updateLoad(meeting)
	return nil
}

// HasActiveForwarder reports whether any forwarder could take members, whatever its load.
func (f *Fleet) HasActiveForwarder() bool { return SummarizeZones(f.zones...).ForwarderCount > 0 }

// ExtendInOriginZone adds a forwarder for the first member of a pinned meeting, and reports whether one has memberKbps free.
func (f *Fleet) ExtendInOriginZone(now time.Duration, meeting *Meeting, memberKbps int64) bool {
	f.now = now
	query := search{kbps: memberKbps, fitHorizon: horizonPresent, rankHorizon: horizonExpected, maxUtilization: f.getUsableShare(), meeting: meeting, includesAvoided: true}
	forwarder := f.findInZones([]*Zone{meeting.originZone}, &query)
	if forwarder != nil {
		meeting.resetAllotments(horizonPresent)
		f.attachShare(meeting, forwarder, max(memberKbps, meeting.load.Reserved))
		f.updateLoad(meeting)
	} else {
		meeting.originZone.recordPinnedRefusal(now)
	}
	return forwarder != nil
}

// hasRelayCapacity reports whether the forwarder can take one more relay of meeting. A forwarder cannot refuse a relay, and
// learns its cost only later, so half of the failover reserve bounds those of classes. A meeting that nearly fills it,
// or would with one more member, may always span.
func (f *Fleet) hasRelayCapacity(forwarder *Forwarder, meeting *Meeting) bool {
	relayCount := 1
	for _, share := range forwarder.shares {
		if !share.Meeting.isLarge() && !share.Meeting.IsMoving() {
			relayCount += len(share.Meeting.Shares) - 1
		}
	}
	relayKbps, capacityKbps := float64(relayCount*relayMemberCount)*f.estimateMemberKbps(meeting), float64(forwarder.capacityKbps)
	presentKbps := float64(meeting.load.Present)
	grownKbps := presentKbps + presentKbps/float64(max(meeting.GetMemberCount(), 1))
	return relayKbps <= capacityKbps*f.options.FailoverReserve/2 || meeting.isLarge() ||
		presentKbps >= capacityKbps*maxSpreadUtilization || grownKbps > capacityKbps*f.getComfortableUtilization()
}

// cancelMove returns a meeting's leaving shares on accepted forwarders to service, and
// reports whether there was one.
func (f *Fleet) cancelMove(meeting *Meeting, accepts func(*Forwarder) bool) (isCanceled bool) {
	for _, share := range meeting.Shares {
		if share.IsLeaving && accepts(share.Forwarder) {
			share.IsLeaving, isCanceled = false, true
			share.Forwarder.addLeavingKbps(-share.reportedKbps)
			meeting.movedAt = f.now
		}
	}
	return isCanceled
}

// ExtendGrowingMeetings allots more to each large meeting that is about to outgrow its
// allotments, before any forwarder is full. It returns the meetings whose owner must
// learn of that.
func (f *Fleet) ExtendGrowingMeetings() []*Meeting {
	if f.options.Policy != PolicyReservations {
		return nil
	}
	var extended []*Meeting
	for _, meeting := range f.growingMeetings {
		if meeting.isLarge() && !meeting.isRemoved && meeting.unservedKbps == 0 && f.allotGrowth(meeting) && len(meeting.Shares) > 1 {
			extended = append(extended, meeting)
		}
	}
	return extended
}

func (f *Fleet) allotGrowth(meeting *Meeting) bool {
	missingKbps := meeting.load.Imminent
	for _, share := range meeting.Shares {
		if !share.IsLeaving {
			share.AllottedKbps = max(share.AllottedKbps, share.reportedKbps)
			missingKbps -= share.AllottedKbps
		}
	}
	if missingKbps <= 0 || meeting.growth.getJoinRate(f.now)*joinRateTimeConstant.Seconds() < 1 {
		return false
	}
	// Steps in proportion to the size keep the number of new epochs logarithmic.
	preference := f.getZonePreference(meeting.getZone())
	for _, divisor := range []int64{extensionGrowthDivisor, minShareDivisor} {
		if f.placeWithMargin(meeting, preference, missingKbps+meeting.load.Present/divisor, horizonImminent) {
			f.updateLoad(meeting)
			return true
		}
	}
	return false
}

// resetAllotments limits each share to its load, so that further members go where the next allotment goes.
func (m *Meeting) resetAllotments(selected horizon) {
	for _, share := range m.Shares {
		if !share.IsLeaving {
			share.AllottedKbps = m.selectLoadKbps(share.load.getKbps(selected), share.AllottedKbps)
		}
	}
}
