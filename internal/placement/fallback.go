package placement

import (
	"slices"
	"time"
)

// minFallbackBackoff separates a meeting's first two fallbacks, and doubles up to optionalMoveCooldown.
// The relay of each new fallback can get forwarders fenced while the path between their zones is blocked.
const minFallbackBackoff = 30 * time.Second

// AddFallback reports whether it has added a forwarder for memberCount members who do not reach the only one of meeting.
// The others stay, because they may not reach the new one. Another home zone is preferred, because it shares less of the failed path.
func (f *Fleet) AddFallback(now time.Duration, meeting *Meeting, memberCount int) bool {
	f.now = now
	if memberCount == 0 || len(meeting.Shares) != 1 || now < meeting.nextFallbackAt || !meeting.canMove(now, urgentMoveCooldown) {
		return false
	}
	query := search{
		kbps: int64(float64(memberCount) * f.estimateMemberKbps(meeting)), fitHorizon: getImminentKbps, rankHorizon: getExpectedKbps,
		maxUtilization: f.getComfortableUtilization(), meeting: meeting,
	}
	ownZone := meeting.getZone()
	otherHomeZones := slices.DeleteFunc(slices.Clone(f.zones), func(zone *Zone) bool { return zone == ownZone || zone.IsOverflow })
	for _, zones := range (zonePreference{otherHomeZones, {ownZone}}) {
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			// An owner of an earlier release ignores IsFallback, and distributes members in proportion to the allotments.
			f.attachShare(meeting, forwarder, 1).IsFallback = true
			// This counts as a move, so that consolidation waits for the members.
			meeting.moveCount, meeting.movedAt = meeting.moveCount+1, now
			meeting.fallbackBackoff = min(max(2*meeting.fallbackBackoff, minFallbackBackoff), optionalMoveCooldown)
			meeting.nextFallbackAt = now + meeting.fallbackBackoff
			f.updateLoad(meeting)
			return true
		}
	}
	return false
}
