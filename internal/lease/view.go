package lease

import (
	"slices"
	"time"
)

// View is the part of one store revision that a zone controller needs. It lists
// the active incarnations instead of the fenced ones, so its size is bounded by
// the zone's size and it fences every earlier cluster generation.
type View struct {
	// Version is generation<<40 | store revision.
	Version uint64
	// ActiveIncarnations lists the zone's unfenced nodes in ascending order.
	ActiveIncarnations []uint64
	// ZoneFences maps a zone to the lowest view version with which its
	// controllers may renew their zone lease. A fenced zone therefore resumes
	// once its controllers have learned that its nodes were fenced.
	ZoneFences map[string]uint64
}

// IsFenced reports whether incarnation was registered by Version and is not active.
func (v View) IsFenced(incarnation uint64) bool {
	_, isActive := slices.BinarySearch(v.ActiveIncarnations, incarnation)
	return incarnation <= v.Version && !isActive
}

// PeerState is what a controller tells a restarted peer.
type PeerState struct {
	ConfigVersion uint64
	View          View
	// HasNodeFences reports that View covers every node fence that the sender
	// confirmed in any of its boots. HasZoneFences does so for zone fences.
	HasNodeFences bool
	HasZoneFences bool
}

// Report is a controller's state as the global leader needs it. All slices are
// sorted, so equal states give equal reports.
type Report struct {
	BootID uint64
	// ConfigVersion confirms that the controller grants under no earlier Config.
	ConfigVersion uint64
	// ViewVersion confirms every node fence up to this version.
	ViewVersion uint64
	// IsRecovered reports that the controller needs no linearizable view.
	IsRecovered bool
	// CanGrant reports that the controller currently grants node leases.
	CanGrant bool
	// BootGrantRemaining is the time left of the grant that the controller's
	// previous boot may have given to any node.
	BootGrantRemaining time.Duration
	// FencedGrants lists the unexpired grants of fenced incarnations.
	FencedGrants []FencedGrant
	// Suspicions lists the active nodes that are late or suspected.
	Suspicions []Suspicion
	// SilentIncarnations lists the other nodes that would be late with the shortest lease.
	// They count toward a mass suspicion when another node becomes overdue.
	SilentIncarnations []uint64
	// PathFailures lists what this zone's nodes cannot reach.
	PathFailures []PathFailureReport
	// Zones is empty unless the controller votes on zone leases.
	Zones []ZoneStatus
}

// FencedGrant is the last grant to an incarnation that is now fenced.
type FencedGrant struct {
	Incarnation uint64
	Remaining   time.Duration
}

// Suspicion is one voter's opinion of a node that has missed renewals.
type Suspicion struct {
	Incarnation uint64
	// IsOverdue asks for a fence. Without it, the node is only late: it gets no
	// new meetings and counts toward a mass suspicion.
	IsOverdue bool
}

// ZoneStatus is one zone lease voter's state for one zone.
type ZoneStatus struct {
	Zone string
	// FenceVersion confirms the zone fence with this version.
	FenceVersion uint64
	// FencedGrantRemaining is the time left of the last grant that a controller
	// with a view older than FenceVersion can have received.
	FencedGrantRemaining time.Duration
	// IsOverdue reports that too few of the zone's controllers renew their lease.
	IsOverdue bool
}

// GetRemainingGrant returns how long the reporter's last grant to a fenced
// incarnation remains valid.
func (r Report) GetRemainingGrant(incarnation uint64) time.Duration {
	for _, grant := range r.FencedGrants {
		if grant.Incarnation == incarnation {
			return max(grant.Remaining, r.BootGrantRemaining)
		}
	}
	return r.BootGrantRemaining
}

// HasOtherVotes reports whether r differs from previous in a vote that the
// global leader must learn before its next query.
func (r Report) HasOtherVotes(previous Report) bool {
	return r.IsRecovered != previous.IsRecovered || r.CanGrant != previous.CanGrant ||
		!slices.Equal(r.Suspicions, previous.Suspicions) ||
		!slices.EqualFunc(r.Zones, previous.Zones, func(a, b ZoneStatus) bool { return a.IsOverdue == b.IsOverdue })
}
