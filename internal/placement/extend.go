package placement

import (
	"slices"
	"time"
)

// relayMemberCount members cost as much as the relay of a class to one other forwarder, with every camera on.
const relayMemberCount = 6

// ExtendMeeting adds a forwarder for memberCount members with a total of requiredKbps, whom every forwarder of the meeting
// has refused. Only present load can refuse them. A class whose forwarder has no capacity for a relay moves as a whole.
func (f *Fleet) ExtendMeeting(now time.Duration, meeting *Meeting, memberCount int, requiredKbps int64, isRehoming bool) error {
	f.now = now
	var growthKbps, wholeKbps int64
	if !isRehoming {
		growthKbps = max(meeting.load.Reserved-meeting.load.Present, meeting.load.Present/extensionGrowthDivisor)
		if !meeting.isLarge() && slices.ContainsFunc(meeting.Shares, f.lacksRelayCapacity) {
			wholeKbps = meeting.load.Present
		}
	}
	query := search{
		kbps: wholeKbps + requiredKbps + growthKbps, fitHorizon: getImminentKbps, rankHorizon: getImminentKbps,
		maxUtilization: f.getUsableShare() * (1 + f.reserve.ExtraShare), meeting: meeting, isPaced: wholeKbps > 0,
	}
	fallback := query
	fallback.kbps, fallback.fitHorizon, fallback.rankHorizon, fallback.includesAvoided = wholeKbps+requiredKbps/int64(max(memberCount, 1)), getPresentKbps, getPresentKbps, true
	if isRehoming {
		fallback.maxUtilization = unboundedUtilization
	}
	meeting.resetAllotments(getPresentKbps)
	if !f.allotLoad(f.getZonePreference(meeting.getZone()), query) && !f.allotLoad(zonePreference{f.zones}, fallback) && (!isRehoming || !f.cancelMove(meeting)) {
		return ErrNoCapacity
	}
	meeting.unservedKbps = 0
	if f.updateLoad(meeting); wholeKbps > 0 && f.isRebalancing() && meeting.canMove(now, urgentMoveCooldown) {
		for _, share := range meeting.Shares[:len(meeting.Shares)-1] {
			f.startMove(share, MoveReasonHot)
		}
	}
	return nil
}

// lacksRelayCapacity reports whether the share's forwarder can split no further class. A forwarder cannot refuse a
// relay, and learns its cost only later, so half of the failover reserve bounds them all. A class that nearly fills a forwarder may always span.
func (f *Fleet) lacksRelayCapacity(share *Share) bool {
	relayCount := 1
	for _, other := range share.Forwarder.shares {
		if !other.Meeting.isLarge() && !other.Meeting.IsMoving() {
			relayCount += len(other.Meeting.Shares) - 1
		}
	}
	relayKbps, capacityKbps := float64(relayCount*relayMemberCount)*f.estimateMemberKbps(share.Meeting), float64(share.Forwarder.capacityKbps)
	return relayKbps > capacityKbps*f.options.FailoverReserve/2 && float64(share.Meeting.load.Present) < capacityKbps*maxSpreadUtilization
}

// cancelMove returns a meeting's leaving shares on active forwarders to service, and
// reports whether there was one.
func (f *Fleet) cancelMove(meeting *Meeting) (isCanceled bool) {
	for _, share := range meeting.Shares {
		if share.IsLeaving && share.Forwarder.IsActive() {
			share.IsLeaving, isCanceled = false, true
			share.Forwarder.leavingKbps -= share.reportedKbps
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
		if f.placeWithMargin(meeting, preference, missingKbps+meeting.load.Present/divisor, getImminentKbps) {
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
			share.AllottedKbps = selected(share.load)
		}
	}
}
