package placement

import "slices"

// unboundedUtilization admits any load that base costs permit. The forwarders decide that on their own counters.
const unboundedUtilization = 1000

// replaceLostShares allots a meeting's unserved load, using the reserves if it must. It reports whether it changed the meeting's shares.
func (f *Fleet) replaceLostShares(meeting *Meeting) bool {
	isReplaced := meeting.unservedKbps > 0 &&
		(f.allotDisplacedLoad(meeting, meeting.unservedKbps, 1) || f.allotDisplacedLoad(meeting, meeting.unservedKbps, unboundedUtilization))
	if isReplaced {
		// A failover counts as a move, so that the rebalancing after it selects other meetings.
		meeting.unservedKbps, meeting.moveCount, meeting.movedAt = 0, meeting.moveCount+1, f.now
	}
	f.updateLoad(meeting)
	f.listIfUnserved(meeting)
	return isReplaced
}

// allotDisplacedLoad finds free capacity for members who must leave their forwarder, with a margin if possible, else up to maxUtilization.
func (f *Fleet) allotDisplacedLoad(meeting *Meeting, kbps int64, maxUtilization float64) bool {
	meeting.resetAllotments(getImminentKbps)
	if f.placeWithMargin(meeting, f.getZonePreference(meeting.getZone()), kbps, getImminentKbps) {
		return true
	}
	query := search{
		kbps: kbps, fitHorizon: getPresentKbps, rankHorizon: getImminentKbps, maxUtilization: maxUtilization,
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
func (f *Fleet) ServeUnservedMeetings() []*Meeting {
	var served []*Meeting
	f.unservedMeetings = slices.DeleteFunc(f.unservedMeetings, func(meeting *Meeting) bool {
		if !meeting.isRemoved && f.replaceLostShares(meeting) {
			served = append(served, meeting)
		}
		meeting.isListedAsUnserved = !meeting.isRemoved && meeting.unservedKbps > 0
		return !meeting.isListedAsUnserved
	})
	return served
}
