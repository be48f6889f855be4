package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
)

// maxDecayCountPerCall bounds the time of one AdvanceClock to a few milliseconds. It
// covers one storm. In a larger one, reservations decay in turns, and later.
const maxDecayCountPerCall = 10_000

// Policy selects what a Fleet knows about load.
type Policy string

const (
	// PolicyReservations ranks by reported load, unreported joins and reserved growth.
	PolicyReservations Policy = "reservations"
	// PolicyLeastLoaded ranks by reported load alone. It gains nothing and herds
	// (journal/placement-policy.md); select it only to reproduce that comparison.
	PolicyLeastLoaded Policy = "least-loaded"
	// PolicyTwoChoices takes the lower reported load of two random forwarders. It
	// needs no member counts but balances worse (journal/placement-policy.md);
	// select it only to reproduce that comparison.
	PolicyTwoChoices Policy = "two-choices"
)

// ListPolicies returns every Policy.
func ListPolicies() []Policy {
	return []Policy{PolicyReservations, PolicyLeastLoaded, PolicyTwoChoices}
}

// Options configures NewFleet.
type Options struct {
	// Policy defaults to PolicyReservations.
	Policy Policy
	// FailoverReserve is the share of each forwarder that new meetings may not use.
	FailoverReserve float64
	// ToleratedFailureCount is the number of forwarders whose base layers must fit on the others. It defaults to 1.
	ToleratedFailureCount int
	// Rebalancing enables moves other than those of a drain.
	Rebalancing bool
	// Random is required by PolicyTwoChoices.
	Random *rand.Rand
	// MayBeUnrestored, if not nil, reports whether a meeting that the Fleet lacks can await RestoreMeeting. Its reported load then counts.
	MayBeUnrestored func(meetingID string) bool
}

// Load is a cost in the unit of budget.Budget.ConvertToKbps, at three horizons. Present <= Imminent <= Reserved.
type Load struct {
	// Present covers the members in the roster, reported or not.
	Present int64
	// Imminent adds the growth that recent joins predict for the next seconds. It
	// decides refusals, moves and overflow, where an overestimate does harm.
	Imminent int64
	// Reserved adds all growth up to the declared or expected size. With Imminent,
	// it ranks forwarders, where an underestimate does harm.
	Reserved int64
}

func (l *Load) add(other Load, sign int64) {
	l.Present += sign * other.Present
	l.Imminent += sign * other.Imminent
	l.Reserved += sign * other.Reserved
}

// Zone is a set of forwarders.
type Zone struct {
	Name       string
	IsOverflow bool
	isExcluded bool
	// ScheduledMemberCount counts the announced members who are about to join here. OverQuotaMemberCount
	// of them start overflow zones, but refuse no other meeting.
	ScheduledMemberCount, OverQuotaMemberCount int

	forwarders []*Forwarder
	index      forwarderIndex
	fleet      *Fleet
	// demandKbps is the imminent load of the meetings that originate here, wherever they run.
	demandKbps    int64
	demandHistory []demandSample
	// slowGrowthKbps is the growth beyond the imminent load that slowly filling classes will have here. It only refuses new meetings.
	slowGrowthKbps int64
	// declaredGrowthKbps is the part of the imminent load that only the declarations of large meetings support.
	declaredGrowthKbps int64
	// pinnedRefusalExpiresAt is when the latest refusal of a meeting that is pinned here stops counting as demand.
	pinnedRefusalExpiresAt time.Duration
}

// ForwarderState says what load a forwarder may get and keep.
type ForwarderState struct {
	// IsUnavailable keeps new load off a forwarder that may have failed.
	IsUnavailable bool
	// MayHandOver lets a drain move the meetings of an unavailable forwarder, which may have lost only its zone controllers.
	MayHandOver bool
	// IsDraining keeps new load off the forwarder and moves its meetings.
	IsDraining bool
	// IsStandby marks a draining forwarder that keeps running. Its drain uses no reserve, and it takes members that fit nowhere else.
	IsStandby bool
}

// Forwarder is one incarnation of a forwarder.
type Forwarder struct {
	Incarnation uint64

	state ForwarderState
	// offset is the forwarder's index in Zone.forwarders, and leafIndex that in forwarderIndex.segments.
	offset, leafIndex int
	isIndexOutdated   bool
	zone              *Zone
	capacityKbps      int64
	// report is the latest one, as of measuredAt.
	report     *clusterpb.ForwarderLoad
	measuredAt time.Duration
	shares     []*Share
	// splitShareCount counts the shares whose meeting has another.
	splitShareCount int
	// load is the sum over the shares that are not leaving, and over unrestoredKbps.
	load Load
	// unrestoredKbps has the reported load of the meetings of Options.MayBeUnrestored, by their ID.
	unrestoredKbps map[string]int64
	// leavingKbps is the reported load of the leaving shares.
	leavingKbps int64
	// avoidedUntil keeps new load off a forwarder that was recently starved, or that clients did not reach.
	avoidedUntil time.Duration
	// failureCount counts the recent fences of its process and periods of starvation. unstableUntil ends their backoff.
	failureCount  int
	unstableUntil time.Duration
	// unreachedUntil keeps planned moves off a forwarder that the members of one meeting did not reach.
	unreachedUntil time.Duration
	// settledAt is when the latest move or failover has had its effect here. Earlier reports overstate the load.
	settledAt time.Duration
	// reliefEndsAt is when this forwarder stops delaying the relief of others.
	reliefEndsAt    time.Duration
	hot, unbalanced sustainedCondition
}

// Fleet is the global leader's model of all forwarders and meetings. It is not
// safe for concurrent use.
type Fleet struct {
	options    Options
	zones      []*Zone
	forwarders map[uint64]*Forwarder
	meetings   map[string]*Meeting
	// growingMeetings queues every meeting whose load changes with time alone.
	growingMeetings []*Meeting
	// unservedMeetings holds every meeting that lost a share and found no replacement.
	unservedMeetings map[string]*Meeting
	// failedRelayPeers has the incarnations with which each one has a failed relay.
	failedRelayPeers map[uint64][]uint64
	memberCost       costEstimator
	history          growthHistory
	reserve          budget.Reserve
	work             Work
	// pastBaseShares has the last two samples of reserve.BaseShare, which sets the unit of load reports.
	pastBaseShares        [2]float64
	nextBaseShareSampleAt time.Duration
	// Until refusalExpiresAt, the latest refusal shows that the overflow zones need at least refusalShortfallKbps.
	refusalShortfallKbps int64
	refusalExpiresAt     time.Duration
	// The fleet last had completeCount active forwarders at completeAt. failedAt is the latest failover.
	completeCount             int
	now, completeAt, failedAt time.Duration
	// outageJoinPercent is the join level that has replaced the capacity lost at failedAt, or zero.
	outageJoinPercent int
	// unreachedUntil is the latest Forwarder.unreachedUntil. avoidsUnreached is set within allotOnReachedForwarders.
	unreachedUntil  time.Duration
	avoidsUnreached bool
	// unstableUntil is the latest Forwarder.unstableUntil. avoidsUnstable means that the fleet can do without those forwarders.
	unstableUntil  time.Duration
	avoidsUnstable bool
}

// Work counts the steps of a Fleet's calls, from which the simulator computes their time.
type Work struct {
	ForwarderVisitCount, MeetingVisitCount, RestoredMeetingCount int
}

// TakeWork returns the work since its last call.
func (f *Fleet) TakeWork() (work Work) {
	work, f.work = f.work, Work{}
	return work
}

// NewFleet returns a fleet with no zones.
func NewFleet(now time.Duration, options Options) *Fleet {
	options.Policy = cmp.Or(options.Policy, PolicyReservations)
	options.ToleratedFailureCount = cmp.Or(options.ToleratedFailureCount, 1)
	return &Fleet{options: options, forwarders: map[uint64]*Forwarder{}, meetings: map[string]*Meeting{}, unservedMeetings: map[string]*Meeting{}, now: now, failedAt: now - 1}
}

// AddZone adds an empty zone.
func (f *Fleet) AddZone(name string, isOverflow bool) *Zone {
	zone := &Zone{Name: name, IsOverflow: isOverflow, fleet: f}
	f.zones = append(f.zones, zone)
	return zone
}

// FindZone returns the zone with the name, or nil.
func (f *Fleet) FindZone(name string) *Zone {
	for _, zone := range f.zones {
		if zone.Name == name {
			return zone
		}
	}
	return nil
}

// AddForwarder adds an idle forwarder to zone.
func (f *Fleet) AddForwarder(incarnation uint64, zone *Zone, capacityKbps int64) *Forwarder {
	forwarder := &Forwarder{Incarnation: incarnation, zone: zone, capacityKbps: max(capacityKbps, 1), report: &clusterpb.ForwarderLoad{}}
	f.forwarders[incarnation] = forwarder
	zone.forwarders, zone.index.segments = append(zone.forwarders, forwarder), nil
	return forwarder
}

// RemoveForwarder drops a forwarder that has no shares.
func (f *Fleet) RemoveForwarder(forwarder *Forwarder) {
	forwarder.setUnrestoredLoads(nil)
	delete(f.forwarders, forwarder.Incarnation)
	forwarder.zone.forwarders, forwarder.zone.index.segments = removeElement(forwarder.zone.forwarders, forwarder), nil
}

// AdvanceClock lets reservations decay. Call it every few hundred milliseconds.
func (f *Fleet) AdvanceClock(now time.Duration) {
	f.now = now
	f.updateUnstableAvoidance(now)
	count := min(len(f.growingMeetings), maxDecayCountPerCall)
	due := f.growingMeetings[:count]
	f.growingMeetings = f.growingMeetings[count:]
	f.history.recordSustainedGrowth(due)
	for _, meeting := range due {
		if meeting.isListedAsGrowing = false; !meeting.isRemoved {
			f.updateLoad(meeting)
			if f.listAsGrowing(meeting); !meeting.isListedAsGrowing {
				f.history.recordSize(&meeting.growth)
			} else {
				f.history.recordCensoredSize(now, &meeting.growth)
			}
		}
	}
	for _, zone := range f.zones {
		zone.recordDemand(now)
		zone.index.discardIfUnsorted()
	}
}

// SetState replaces the forwarder's state.
func (w *Forwarder) SetState(state ForwarderState) {
	w.state = state
	w.markIndexOutdated()
}

// IsExcluded returns the argument of the last SetExcluded.
func (z *Zone) IsExcluded() bool { return z.isExcluded }

// SetExcluded keeps new load out of the zone and drains its forwarders, or ends that.
func (z *Zone) SetExcluded(isExcluded bool) {
	if z.isExcluded != isExcluded {
		z.isExcluded, z.index.segments = isExcluded, nil
	}
}

// GetLoad returns the forwarder's estimated load, without the meetings that are leaving it.
func (w *Forwarder) GetLoad() Load { return w.load }

// GetCapacityKbps returns the forwarder's latest reported capacity.
func (w *Forwarder) GetCapacityKbps() int64 { return w.capacityKbps }

// GetMeasuredKbps returns the forwarder's latest reported egress.
func (w *Forwarder) GetMeasuredKbps() int64 { return int64(w.report.MeasuredKbps) }

// GetShares returns the forwarder's shares. The caller must not modify the slice.
func (w *Forwarder) GetShares() []*Share { return w.shares }

// IsActive reports whether the forwarder takes new load.
func (w *Forwarder) IsActive() bool {
	return !w.state.IsUnavailable && !w.state.IsDraining && !w.zone.isExcluded
}

// Summary adds up active forwarders.
type Summary struct {
	ForwarderCount                    int
	CapacityKbps, LargestCapacityKbps int64
	Load                              Load
}

func (s *Summary) add(other Summary) {
	s.ForwarderCount += other.ForwarderCount
	s.CapacityKbps, s.LargestCapacityKbps = s.CapacityKbps+other.CapacityKbps, max(s.LargestCapacityKbps, other.LargestCapacityKbps)
	s.Load.add(other.Load, 1)
}

// SummarizeZones adds up the active forwarders of zones.
func SummarizeZones(zones ...*Zone) (summary Summary) {
	for _, zone := range zones {
		summary.add(zone.updateIndex()[1].Summary)
	}
	return summary
}

// scanForwarders returns all forwarders of the zone, and counts a visit of each.
func (z *Zone) scanForwarders() []*Forwarder {
	z.fleet.work.ForwarderVisitCount += len(z.forwarders)
	return z.forwarders
}

// HasAvailableForwarder reports whether any forwarder of the zone runs, active or not.
func (z *Zone) HasAvailableForwarder() bool {
	return slices.ContainsFunc(z.forwarders, func(forwarder *Forwarder) bool { return !forwarder.state.IsUnavailable })
}

// HasMeetings reports whether any forwarder of the zone is in an assignment.
func (z *Zone) HasMeetings() bool {
	return slices.ContainsFunc(z.forwarders, func(forwarder *Forwarder) bool { return len(forwarder.shares) > 0 })
}

func scaleKbps(kbps int64, factor float64) int64 { return int64(float64(kbps) * factor) }

func removeElement[T comparable](elements []T, element T) []T {
	index := slices.Index(elements, element)
	return slices.Delete(elements, index, index+1)
}
