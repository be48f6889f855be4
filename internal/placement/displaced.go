package placement

import "slices"

// replaceLostShares allots a meeting's unserved load, using the failover reserve
// if it must. It reports whether it changed the meeting's shares.
func (f *Fleet) replaceLostShares(meeting *Meeting) bool {
	if meeting.unservedKbps == 0 {
		return false
	}
	isReplaced := f.allotDisplacedLoad(meeting, meeting.unservedKbps, 1)
	if !isReplaced {
		// Only the base cost must fit, which the forwarder decides on its own counters.
		query := search{fitHorizon: getPresentKbps, rankHorizon: getPresentKbps, maxUtilization: unboundedUtilization, meeting: meeting, includesCurrent: true, includesAvoided: true}
		if forwarder := f.findInZones(f.zones, &query); forwarder != nil {
			f.attachShare(meeting, forwarder, meeting.unservedKbps)
			isReplaced = true
		}
	}
	if isReplaced {
		// A failover counts as a move, so that the rebalancing after it selects other meetings.
		meeting.unservedKbps, meeting.moveCount, meeting.movedAt = 0, meeting.moveCount+1, f.now
	}
	f.updateLoad(meeting)
	f.listIfUnserved(meeting)
	return isReplaced
}

// unboundedUtilization makes every forwarder fit.
const unboundedUtilization = 1000

// allotDisplacedLoad finds free capacity for members who must leave their forwarder, up to
// maxUtilization. It prefers a margin, then one forwarder, then several.
func (f *Fleet) allotDisplacedLoad(meeting *Meeting, kbps int64, maxUtilization float64) bool {
	preference := f.getZonePreference(meeting.getZone())
	for _, share := range meeting.Shares {
		if !share.IsLeaving {
			share.AllottedKbps = share.load.Imminent
		}
	}
	if f.placeWithMargin(meeting, preference, kbps, getImminentKbps) {
		return true
	}
	query := search{kbps: kbps, fitHorizon: getPresentKbps, rankHorizon: getImminentKbps, maxUtilization: maxUtilization, meeting: meeting, includesCurrent: true}
	for extra := 0.0; meeting.isLarge() && maxSpreadUtilization+extra < maxUtilization; extra += spreadUtilizationStep {
		even := query
		even.maxUtilization, even.spreadUtilization = min(f.getComfortableUtilization()+extra, maxUtilization), maxSpreadUtilization+extra
		if f.spanForwarders(zonePreference{f.zones}, even) {
			return true
		}
	}
	if forwarder := f.findInZones(f.zones, &query); forwarder != nil {
		f.attachShare(meeting, forwarder, kbps)
		return true
	}
	// A class is split only if it cannot stay.
	return (meeting.isLarge() || maxUtilization >= 1) && f.spanForwarders(zonePreference{f.zones}, query)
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
