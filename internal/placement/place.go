package placement

import (
	"errors"
	"slices"
	"time"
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
	// admissionShareOfTypicalSize is the free capacity that a new meeting needs. With the
	// whole size, a full fleet keeps most of a class idle; with none, the members
	// of the last class are refused.
	admissionShareOfTypicalSize = 0.7
	// extensionGrowthDivisor reserves a fraction of a meeting's present load on a
	// forwarder that is added to it.
	extensionGrowthDivisor = 4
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
	// IsCapacityDue says that a zone will be ready before imminent growth arrives, so
	// that only present load can refuse the meeting.
	IsCapacityDue bool
}

// PlaceMeeting adds a meeting. It returns ErrNoCapacity if the imminent growth of
// the running meetings needs the remaining capacity.
func (f *Fleet) PlaceMeeting(now time.Duration, request Request) (*Meeting, error) {
	f.now = now
	f.memberCost.addFirstMember(request.FirstMemberKbps)
	meeting := f.addMeeting(request.MeetingID, request.OriginZone, growthModel{
		Attendance: Attendance{CreatedAt: now, GrownAt: now}, declaredSize: request.DeclaredSize, recentJoinCount: initialRecentJoinCount,
	})
	preference := f.getZonePreference(request.OriginZone)
	if request.IsPinned {
		preference = preference[:1]
	}
	f.updateLoad(meeting)
	if !f.placeWithMargin(meeting, preference, meeting.load.Reserved, horizonReserved) && !f.placeWithoutMargin(meeting, preference, request) {
		f.RemoveMeeting(meeting)
		return nil, ErrNoCapacity
	}
	f.updateLoad(meeting)
	return meeting, nil
}

// placeWithMargin allots kbps where it leaves a margin. It prefers one of the
// meeting's forwarders, then one forwarder of the preferred zone. Load that is large for one forwarder
// spans several of that zone before it goes to another zone.
func (f *Fleet) placeWithMargin(meeting *Meeting, preference zonePreference, kbps int64, selected horizon) bool {
	query := search{
		kbps: kbps, fitHorizon: selected, rankHorizon: horizonExpected, meeting: meeting, includesCurrent: true,
		maxUtilization: comfortableShareOfUsable * f.getUsableShare(),
	}
	if meeting.isLarge() {
		query.spreadUtilization = maxSpreadUtilization
	}
	for _, share := range meeting.Shares {
		if f.isEligible(share.Forwarder, &query) {
			share.AllottedKbps += kbps
			return true
		}
	}
	for index, zones := range preference {
		if forwarder := f.findInZones(zones, &query); forwarder != nil {
			f.attachShare(meeting, forwarder, kbps)
			return true
		}
		if meeting.isLarge() && f.spanForwarders(preference[:index+1], query) {
			return true
		}
	}
	return false
}

// spanForwarders divides the search's load among the forwarders with the most free capacity,
// if all of it fits.
func (f *Fleet) spanForwarders(preference zonePreference, query search) bool {
	type candidate struct {
		forwarder *Forwarder
		freeKbps  int64
	}
	requiredKbps := query.kbps
	query.kbps = min(requiredKbps/minShareDivisor, int64(largeMeetingMemberCount*f.estimateMemberKbps(query.meeting))) + 1
	var selected []candidate
	var totalFreeKbps int64
	for _, zones := range preference {
		var candidates []candidate
		for _, zone := range zones {
			for _, forwarder := range zone.forwarders {
				if f.isEligible(forwarder, &query) {
					candidates = append(candidates, candidate{forwarder, f.getFreeKbps(forwarder, &query)})
				}
			}
		}
		slices.SortStableFunc(candidates, func(a, b candidate) int { return int(b.freeKbps - a.freeKbps) })
		for _, next := range candidates {
			if totalFreeKbps < requiredKbps {
				selected, totalFreeKbps = append(selected, next), totalFreeKbps+next.freeKbps
			}
		}
	}
	if totalFreeKbps < requiredKbps {
		return false
	}
	for _, next := range selected {
		f.attachShare(query.meeting, next.forwarder, scaleKbps(next.freeKbps, float64(requiredKbps)/float64(totalFreeKbps)))
	}
	return true
}

// placeWithoutMargin places a new meeting on a fleet whose reservations leave no margin.
// Many reservations are never used, so only imminent load can refuse the meeting.
func (f *Fleet) placeWithoutMargin(meeting *Meeting, preference zonePreference, request Request) bool {
	classKbps := int64(float64(min(meeting.growth.getExpectedSize(), typicalMemberCount)) * f.estimateMemberKbps(meeting))
	query := search{fitHorizon: horizonImminent, rankHorizon: horizonExpected, maxUtilization: f.getUsableShare(), meeting: meeting}
	if request.IsCapacityDue {
		query.fitHorizon = horizonPresent
	} else if f.sumFreeKbps(preference, &query) < scaleKbps(classKbps, admissionShareOfTypicalSize) {
		return false
	}
	query.kbps = classKbps
	forwarder := f.findForwarder(preference, query)
	if forwarder == nil {
		query.kbps, query.rankHorizon, query.includesAvoided = request.FirstMemberKbps, horizonImminent, true
		forwarder = f.findInZones(slices.Concat(preference...), &query)
	}
	if forwarder != nil {
		f.attachShare(meeting, forwarder, meeting.load.Reserved)
	}
	return forwarder != nil
}

// sumFreeKbps returns the free capacity of all active forwarders. A forwarder whose meetings
// will outgrow it counts as negative free capacity, because they will extend to the others.
func (f *Fleet) sumFreeKbps(preference zonePreference, query *search) int64 {
	var freeKbps int64
	for _, zone := range slices.Concat(preference...) {
		for _, forwarder := range zone.forwarders {
			if forwarder.IsActive() {
				freeKbps += f.getFreeKbps(forwarder, query)
			}
		}
	}
	return freeKbps
}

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
	query := search{kbps: requiredKbps + growthKbps, fitHorizon: horizonImminent, rankHorizon: horizonImminent, maxUtilization: f.getUsableShare(), meeting: meeting}
	if meeting.growth.MemberCount > largeMeetingMemberCount {
		// A large meeting stays in its zone for as long as a useful part fits there.
		query.kbps = requiredKbps + growthKbps/minShareDivisor
	}
	forwarder := f.findForwarder(preference, query)
	if forwarder == nil {
		query.kbps = requiredKbps / int64(max(extension.WaitingMemberCount, 1))
		query.fitHorizon, query.rankHorizon, query.includesAvoided = horizonPresent, horizonPresent, true
		if extension.IsRehoming {
			query.maxUtilization = 1
		}
		forwarder = f.findInZones(f.zones, &query)
	}
	if forwarder == nil && extension.IsRehoming {
		// Reported capacities are old and can be far too low, so the forwarders' own counters decide.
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
	if missingKbps <= 0 || meeting.growth.getRecentJoinCount(f.now) < 1 {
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

// closeAllotments limits each share to its present load, so that further members go to a new share.
func (m *Meeting) closeAllotments() {
	for _, share := range m.Shares {
		if !share.IsLeaving {
			share.AllottedKbps = share.load.Present
		}
	}
}

// replaceLostShares allots a meeting's unserved load, using the failover reserve
// if it must. It reports whether it changed the meeting's shares.
func (f *Fleet) replaceLostShares(meeting *Meeting) bool {
	if meeting.unservedKbps == 0 {
		return false
	}
	isReplaced := f.allotDisplacedLoad(meeting, meeting.unservedKbps, 1)
	if !isReplaced {
		// Some members may still fit. The forwarder's own counters decide.
		query := search{fitHorizon: horizonPresent, rankHorizon: horizonPresent, maxUtilization: unboundedUtilization, meeting: meeting, includesCurrent: true, includesAvoided: true}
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
	if f.placeWithMargin(meeting, preference, kbps, horizonImminent) {
		return true
	}
	query := search{kbps: kbps, fitHorizon: horizonPresent, rankHorizon: horizonImminent, maxUtilization: maxUtilization, meeting: meeting, includesCurrent: true}
	for spread := maxSpreadUtilization; meeting.isLarge() && spread < maxUtilization; spread += spreadUtilizationStep {
		spreadQuery := query
		if spreadQuery.spreadUtilization = spread; f.spanForwarders(zonePreference{f.zones}, spreadQuery) {
			return true
		}
	}
	if forwarder := f.findInZones(f.zones, &query); forwarder != nil {
		f.attachShare(meeting, forwarder, kbps)
		return true
	}
	return f.spanForwarders(zonePreference{f.zones}, query)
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
