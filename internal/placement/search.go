package placement

import "math"

// maxArrivingShare of a forwarder's capacity may be moving to it when it accepts a move that can wait.
const maxArrivingShare = 0.2

// A horizon selects how much of a Load's growth counts.
type horizon int

const (
	horizonPresent horizon = iota
	horizonImminent
	// horizonExpected is halfway, because a meeting that has stopped growing is as likely to be complete as to have slow members.
	horizonExpected
	horizonReserved
	horizonCount
)

func (l Load) getKbps(selected horizon) int64 {
	return [horizonCount]int64{l.Present, l.Imminent, (l.Imminent + l.Reserved) / 2, l.Reserved}[selected]
}

// search describes the forwarder that a caller needs.
type search struct {
	// The forwarder's load at fitHorizon plus kbps must not exceed maxUtilization.
	kbps           int64
	fitHorizon     horizon
	maxUtilization float64
	// rankHorizon orders the forwarders that fit.
	rankHorizon horizon
	// meeting's leaving forwarders never qualify, and its others only if includesCurrent.
	meeting         *Meeting
	includesCurrent bool
	// includesAvoided accepts a forwarder that was recently starved or fenced, or that meeting's members did not reach.
	includesAvoided bool
	// includesStandby accepts a forwarder with IsStandby.
	includesStandby bool
	// accepts, unless nil, is a further condition.
	accepts func(*Forwarder) bool
	// spreadUtilization, unless zero, limits the meeting's own allotment on each forwarder.
	spreadUtilization float64
}

// getLoadKbps returns the forwarder's load as the policy knows it.
func (f *Fleet) getLoadKbps(forwarder *Forwarder, selected horizon) int64 {
	if f.options.Policy != PolicyReservations {
		return int64(forwarder.report.CommittedKbps)
	}
	return forwarder.load.getKbps(selected) + forwarder.leavingKbps
}

// getFreeKbps returns how much load the forwarder can take within the search's limit.
func (f *Fleet) getFreeKbps(forwarder *Forwarder, query *search) int64 {
	freeKbps := scaleKbps(forwarder.capacityKbps, query.maxUtilization) - f.getLoadKbps(forwarder, query.fitHorizon)
	if query.spreadUtilization == 0 {
		return freeKbps
	}
	limitKbps := scaleKbps(forwarder.capacityKbps, query.spreadUtilization)
	if share := query.meeting.FindShare(forwarder.Incarnation); share != nil {
		limitKbps -= share.AllottedKbps
	}
	return min(freeKbps, limitKbps)
}

func (f *Fleet) isEligible(forwarder *Forwarder, query *search) bool {
	isUsable := forwarder.IsActive() || query.includesStandby && forwarder.state.IsStandby
	if !isUsable || f.getFreeKbps(forwarder, query) < query.kbps || !query.includesAvoided && f.isAvoided(forwarder, query.meeting) {
		return false
	}
	share := query.meeting.FindShare(forwarder.Incarnation)
	return (share == nil || (query.includesCurrent || share.IsFallback) && !share.IsLeaving) && (query.accepts == nil || query.accepts(forwarder))
}

func (f *Fleet) isAvoided(forwarder *Forwarder, meeting *Meeting) bool {
	return f.now < forwarder.avoidedUntil || f.avoidsUnreached && f.now < forwarder.unreachedUntil || f.avoidsUnstable && f.now < forwarder.unstableUntil ||
		meeting.unreached.isAvoided && meeting.HasFailedToReach(forwarder.Incarnation) || f.needsFailedRelay(forwarder, meeting)
}

func (w *Forwarder) acceptsMoves() bool {
	var kbps int64
	for _, share := range w.shares {
		if share.Meeting.IsMoving() {
			kbps += share.load.Present
		}
	}
	return kbps <= scaleKbps(w.capacityKbps, maxArrivingShare)
}

// getRank returns the forwarder's utilization with the searched load added.
func (f *Fleet) getRank(forwarder *Forwarder, query *search) float64 {
	return float64(f.getLoadKbps(forwarder, query.rankHorizon)+query.kbps) / float64(forwarder.capacityKbps)
}

// findInZones returns the best forwarder of zones, or nil if none fits.
func (f *Fleet) findInZones(zones []*Zone, query *search) *Forwarder {
	if f.options.Policy == PolicyTwoChoices {
		return f.compareTwoChoices(f.listEligible(zones, query), query)
	}
	result := indexSearch{query: query, bestRank: math.Inf(1)}
	for _, zone := range zones {
		result.visitZone(zone)
	}
	return result.best
}

// compareTwoChoices returns the better of two random forwarders of eligible, or nil if that is empty.
func (f *Fleet) compareTwoChoices(eligible []*Forwarder, query *search) *Forwarder {
	if len(eligible) == 0 {
		return nil
	}
	first, second := eligible[f.options.Random.IntN(len(eligible))], eligible[f.options.Random.IntN(len(eligible))]
	if f.getRank(second, query) < f.getRank(first, query) {
		return second
	}
	return first
}

func (f *Fleet) listEligible(zones []*Zone, query *search) (eligible []*Forwarder) {
	for _, zone := range zones {
		if math.IsInf(zone.updateIndex()[1].computeRankBound(query), 1) {
			continue
		}
		for _, forwarder := range zone.scanForwarders() {
			if f.isEligible(forwarder, query) {
				eligible = append(eligible, forwarder)
			}
		}
	}
	return eligible
}

// zonePreference lists groups of zones. A later group is used only if no forwarder
// of an earlier one fits.
type zonePreference [][]*Zone

// getZonePreference returns preferred, then the overflow zones, then the other home zones.
func (f *Fleet) getZonePreference(preferred *Zone) zonePreference {
	var overflowZones, homeZones []*Zone
	for _, zone := range f.zones {
		switch {
		case zone == preferred:
		case zone.IsOverflow:
			overflowZones = append(overflowZones, zone)
		default:
			homeZones = append(homeZones, zone)
		}
	}
	return zonePreference{{preferred}, overflowZones, homeZones}
}
