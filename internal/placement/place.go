package placement

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

const (
	// comfortableShareOfUsable is the fill above which another zone is preferred.
	// The gap absorbs meetings that outgrow their reservation, without a split.
	comfortableShareOfUsable = 0.9
	// maxSpreadUtilization is how much of a forwarder one large meeting takes while
	// others have free capacity. Its viewers all get a keyframe of six pictures' size at the same
	// moment, and the time to send that burst grows with this share.
	maxSpreadUtilization = 0.6
	// spreadUtilizationStep raises that limit until displaced members fit, so that all
	// forwarders of the meeting take a part.
	spreadUtilizationStep = 0.025
	// minShareDivisor sets the smallest part of a spanning meeting, as a fraction of
	// the load to place. Smaller parts cost more in relays than they gain.
	minShareDivisor = 16
	// growthDeviationCount standard deviations of the imminent growth, counted as classes that come at
	// random, stay free of new meetings. Classes that turn out large would otherwise lose members.
	growthDeviationCount = 0.5
	// extensionGrowthDivisor reserves a fraction of a meeting's present load on a
	// forwarder that is added to it.
	extensionGrowthDivisor = 4
	// maxDeclaredGrowthShare is the part of the capacity beside the schedules that Zone.declaredGrowthKbps can take from new meetings.
	maxDeclaredGrowthShare = 0.5
)

// ErrNoCapacity means that no forwarder can take the load.
var ErrNoCapacity = errors.New("no forwarder has capacity")

// Request describes a new meeting.
type Request struct {
	MeetingID  string
	OriginZone *Zone
	// IsPinned forbids any zone but OriginZone.
	IsPinned bool
	// DeclaredSize is zero if the meeting declares none.
	DeclaredSize    int
	FirstMemberKbps int64
	// IsScheduled means that Zone.ScheduledMemberCount has counted the meeting.
	IsScheduled bool
	// MayStayEmpty means that the join may only wait. The meeting then reserves nothing before
	// its first member, and FirstMemberKbps does not enter the estimate of other meetings' members.
	MayStayEmpty bool
}

// PlaceMeeting adds a meeting. It returns ErrNoCapacity if the imminent growth of
// the running meetings needs the remaining capacity.
func (f *Fleet) PlaceMeeting(now time.Duration, request Request) (*Meeting, error) {
	f.now = now
	if !request.MayStayEmpty {
		f.memberCost.addFirstMember(request.FirstMemberKbps)
	}
	meeting := f.addMeeting(request.MeetingID, request.OriginZone, growthModel{
		Attendance: Attendance{CreatedAt: now, GrownAt: now}, declaredSize: request.DeclaredSize, mayStayEmpty: request.MayStayEmpty,
	})
	preference := f.getZonePreference(request.OriginZone)
	if request.IsPinned {
		preference = zonePreference{{request.OriginZone}}
	}
	f.updateLoad(meeting)
	zones := slices.Concat(preference...)
	// Many reservations are never used, so they select a forwarder but refuse nothing.
	fallback := search{kbps: request.FirstMemberKbps, fitHorizon: horizonPresent, rankHorizon: horizonExpected, maxUtilization: f.getUsableShare(), meeting: meeting, includesAvoided: true}
	if f.sumFreeKbps(zones, request) < request.FirstMemberKbps ||
		!f.placeWithMargin(meeting, preference, meeting.load.Reserved, horizonReserved) && !f.allotLoad(zonePreference{zones}, fallback) {
		f.RemoveMeeting(meeting)
		if request.IsPinned {
			request.OriginZone.recordPinnedRefusal(now)
		} else {
			f.recordRefusal()
		}
		return nil, ErrNoCapacity
	}
	if !request.MayStayEmpty {
		f.history.addMeeting(now)
	}
	f.updateLoad(meeting)
	return meeting, nil
}

// placeWithMargin allots kbps where it leaves a margin.
func (f *Fleet) placeWithMargin(meeting *Meeting, preference zonePreference, kbps int64, selected horizon) bool {
	query := f.newMarginSearch(meeting, kbps, selected)
	return f.allotLoad(preference, query) || meeting.unreached.clearIfExpired(f.now) && f.allotLoad(preference, query)
}

func (f *Fleet) newMarginSearch(meeting *Meeting, kbps int64, selected horizon) search {
	query := search{kbps: kbps, fitHorizon: selected, rankHorizon: horizonExpected, meeting: meeting, includesCurrent: true, maxUtilization: f.getComfortableUtilization()}
	if meeting.isLarge() {
		query.spreadUtilization = maxSpreadUtilization
	}
	return query
}

// allotLoad prefers one of the meeting's forwarders, then one forwarder of the preferred zones. A large meeting
// spans several of those before it goes to another zone. A class stays whole: a relay costs as much as several members.
func (f *Fleet) allotLoad(preference zonePreference, query search) bool {
	for _, share := range query.meeting.Shares {
		if !share.IsFallback && f.isEligible(share.Forwarder, &query) {
			share.AllottedKbps += query.kbps
			return true
		}
	}
	for index, zones := range preference {
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			f.attachShare(query.meeting, forwarder, query.kbps)
			return true
		}
		if query.meeting.isLarge() && f.spanForwarders(preference[:index+1], query) {
			return true
		}
	}
	return false
}

// spanForwarders divides the search's load among the forwarders with the most free capacity, if all of it fits.
func (f *Fleet) spanForwarders(preference zonePreference, query search) bool {
	requiredKbps, memberKbps := query.kbps, int64(f.estimateMemberKbps(query.meeting))
	query.kbps = max(min(requiredKbps/minShareDivisor, largeMeetingMemberCount*memberKbps), memberKbps, 1)
	var selected []*Forwarder
	var totalFreeKbps int64
	for _, zones := range preference {
		eligible := f.listEligible(zones, &query)
		slices.SortStableFunc(eligible, func(a, b *Forwarder) int { return int(f.getFreeKbps(b, &query) - f.getFreeKbps(a, &query)) })
		for _, forwarder := range eligible {
			if totalFreeKbps < requiredKbps {
				selected, totalFreeKbps = append(selected, forwarder), totalFreeKbps+f.getFreeKbps(forwarder, &query)
			}
		}
	}
	if totalFreeKbps < requiredKbps {
		return false
	}
	for _, forwarder := range selected {
		f.attachShare(query.meeting, forwarder, scaleKbps(f.getFreeKbps(forwarder, &query), float64(requiredKbps)/float64(totalFreeKbps)))
	}
	return true
}

// estimateClassKbps returns the load of a recent undeclared meeting of mean size.
func (f *Fleet) estimateClassKbps() float64 {
	return f.history.completedSizes.predictSize(1) * f.memberCost.estimateMemberKbps(0, 0, 0)
}

// sumFreeKbps returns the usable capacity that running meetings, their imminent and slow growth and the schedules of
// other meetings leave to request. Load beyond a forwarder's usable capacity counts against the others, to which it will move.
func (f *Fleet) sumFreeKbps(zones []*Zone, request Request) int64 {
	summary := SummarizeZones(zones...)
	freeKbps := f.getUsableShare() * float64(summary.CapacityKbps)
	var slowGrowthKbps, declaredGrowthKbps int64
	for _, zone := range zones {
		slowGrowthKbps += zone.slowGrowthKbps
		declaredGrowthKbps += zone.declaredGrowthKbps
		if !request.IsScheduled {
			freeKbps -= float64(zone.ScheduledMemberCount-zone.OverQuotaMemberCount) * f.memberCost.estimateScheduledMemberKbps()
		}
	}
	if request.IsPinned && request.OriginZone.IsOverflow {
		// Waiting clients claim all of a new zone within a moment, and no other zone can take this meeting.
		return int64(freeKbps) - summary.Load.Present
	}
	// Any caller's tokens can declare any size, and name no caller, so all large declarations share one quota.
	excessKbps := max(0, declaredGrowthKbps-int64(max(freeKbps, 0)*maxDeclaredGrowthShare))
	summary.Load.Imminent = max(summary.Load.Imminent-excessKbps, summary.Load.Present)
	// Slow growth first takes the capacity that only running meetings may use.
	runningOnlyShare := budget.ComputeRunningShare(f.options.FailoverReserve) - f.getUsableShare()
	summary.Load.Imminent += max(slowGrowthKbps-scaleKbps(summary.CapacityKbps, runningOnlyShare), 0)
	// The margin protects running meetings, so an idle fleet of any size takes its first one.
	classKbps, loadKbps := f.estimateClassKbps(), float64(summary.Load.Imminent)
	return int64(freeKbps - loadKbps - min(growthDeviationCount*math.Sqrt((classKbps+loadKbps-float64(summary.Load.Present))*classKbps), loadKbps))
}
