package placement

import (
	"slices"
	"time"
)

// Extension describes members that every forwarder of a meeting has refused.
type Extension struct {
	WaitingMemberCount int
	RequiredKbps       int64
	// IsRehoming allows the use of the failover reserve.
	IsRehoming bool
}

// ExtendMeeting adds a forwarder to a meeting. Members of a running meeting take
// precedence over all reservations, so only present load can refuse them.
func (f *Fleet) ExtendMeeting(now time.Duration, meeting *Meeting, extension Extension) error {
	f.now = now
	requiredKbps := max(extension.RequiredKbps, 1)
	growthKbps := max(meeting.load.Reserved-meeting.load.Present, meeting.load.Present/extensionGrowthDivisor)
	if extension.IsRehoming {
		growthKbps = 0
	}
	preference := f.getZonePreference(meeting.getZone())
	query := search{kbps: requiredKbps + growthKbps, fitHorizon: getImminentKbps, rankHorizon: getImminentKbps, maxUtilization: f.getUsableShare(), meeting: meeting}
	if meeting.growth.MemberCount > largeMeetingMemberCount {
		// A large meeting stays in its zone for as long as a useful part fits there.
		query.kbps = requiredKbps + growthKbps/minShareDivisor
	}
	forwarder := f.findForwarder(preference, query)
	if forwarder == nil {
		query.kbps = requiredKbps / int64(max(extension.WaitingMemberCount, 1))
		query.fitHorizon, query.rankHorizon, query.includesAvoided = getPresentKbps, getPresentKbps, true
		if extension.IsRehoming || f.reserve.IsOpen {
			query.maxUtilization = 1
		}
		// Each forwarder of a class must relay to the new one. The last free capacity is worth half of their reserve.
		lacksRelay := func(s *Share) bool {
			return s.Forwarder.load.Present > scaleKbps(s.Forwarder.capacityKbps, query.maxUtilization+f.options.FailoverReserve/2)
		}
		if extension.IsRehoming || meeting.isLarge() || !slices.ContainsFunc(meeting.Shares, lacksRelay) {
			forwarder = f.findInZones(f.zones, &query)
		}
	}
	if forwarder == nil && extension.IsRehoming {
		// Only the base cost must fit, which the forwarders decide on their own counters.
		query.maxUtilization = unboundedUtilization
		if forwarder = f.findInZones(f.zones, &query); forwarder == nil && f.cancelMove(meeting) {
			return nil
		}
	}
	if forwarder == nil {
		return ErrNoCapacity
	}
	allottedKbps := max(query.kbps, min(requiredKbps+growthKbps, f.getFreeKbps(forwarder, &query)))
	meeting.closeAllotments()
	f.attachShare(meeting, forwarder, allottedKbps)
	meeting.unservedKbps = 0
	f.updateLoad(meeting)
	return nil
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
	f.updateLoad(meeting)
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

// closeAllotments limits each share to its present load, so that further members go to a new share.
func (m *Meeting) closeAllotments() {
	for _, share := range m.Shares {
		if !share.IsLeaving {
			share.AllottedKbps = share.load.Present
		}
	}
}
