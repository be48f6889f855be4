package placement

import "time"

// ExceedsSpreadLimit reports whether kbps is more than a meeting of memberCount members should take of capacityKbps.
func ExceedsSpreadLimit(memberCount int, kbps, capacityKbps int64) bool {
	return memberCount > largeMeetingMemberCount && kbps > scaleKbps(capacityKbps, maxSpreadUtilization)
}

// SpreadMeeting adds a forwarder to a large meeting that has reached the spread limit and has members
// with requiredKbps waiting. It reports false if none can take the load of a class with a margin.
func (f *Fleet) SpreadMeeting(now time.Duration, meeting *Meeting, requiredKbps int64) bool {
	f.now = now
	query := search{fitHorizon: horizonImminent, rankHorizon: horizonExpected, maxUtilization: f.getComfortableUtilization(), meeting: meeting}
	query.kbps = int64(initialMemberCount * f.estimateMemberKbps(meeting))
	for _, zones := range f.getZonePreference(meeting.getZone()) {
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			query.spreadUtilization = maxSpreadUtilization
			f.attachShare(meeting, forwarder, min(max(requiredKbps, query.kbps, meeting.load.Present/extensionGrowthDivisor), f.getFreeKbps(forwarder, &query)))
			f.updateLoad(meeting)
			return true
		}
	}
	return meeting.unreached.clearIfExpired(now) && f.SpreadMeeting(now, meeting, requiredKbps)
}
