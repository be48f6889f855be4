package core

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// A meeting needs the paths from its owner to its forwarders, and those between its forwarders. If one fails, that meeting
// gets another owner or a planned move. Both ends keep their leases and their other meetings.

type controlPath struct{ gateway, forwarder uint64 }

// SetFailedPaths replaces the constraints of placement, and repairs the meetings that violate them.
func (l *Leader) SetFailedPaths(now time.Duration, paths []failover.FailedPath) {
	l.failedPaths, l.failedControlPaths = paths, map[controlPath]bool{}
	var relays [][2]uint64
	for _, path := range paths {
		if path.Kind == lease.PathRelay {
			relays = append(relays, [2]uint64{path.Source, path.Target})
		} else {
			l.failedControlPaths[controlPath{path.Source, path.Target}] = true
		}
	}
	l.fleet.SetFailedRelays(relays)
	l.repairMeetings(now)
}

// repairMeetings also runs at each tick, for later placements and for repairs that have found no capacity.
func (l *Leader) repairMeetings(now time.Duration) {
	for _, path := range l.failedPaths {
		switch source, target := l.nodes[path.Source], l.nodes[path.Target]; {
		case !path.NeedsRepair || source == nil || target == nil || target.isGateway() || l.unavailable[path.Target]:
		case !source.isGateway() && l.unavailable[path.Source]:
		case source.isGateway():
			for _, share := range slices.Clone(target.forwarder.GetShares()) {
				if affected := l.meetings[share.Meeting.ID]; affected.owner == source && !affected.isEnding {
					l.repairControlPath(now, affected)
				}
			}
		default:
			l.commitMoves(l.fleet.RepairRelay(now, source.forwarder, target.forwarder))
		}
	}
}

// repairControlPath gives target an owner that reaches all its forwarders. If there is none, the present
// owner first vacates the forwarders that only it reaches.
func (l *Leader) repairControlPath(now time.Duration, target *meeting) {
	if owner := l.selectOwner(target, target.originZone, target.placement.GetZoneName()); owner != nil && l.reachesForwarders(owner, target) {
		l.replaceOwner(target)
		return
	}
	for _, share := range slices.Clone(target.placement.Shares) {
		hasFailedPath := func(gateway *node) bool { return l.hasFailedPath(gateway, share) }
		if !target.placement.IsMoving() && !hasFailedPath(target.owner) && slices.ContainsFunc(l.gateways, hasFailedPath) && l.fleet.MoveShare(now, share) {
			l.commitMoves([]*placement.Meeting{target.placement})
		}
	}
}

func (l *Leader) hasFailedPath(gateway *node, share *placement.Share) bool {
	return l.failedControlPaths[controlPath{gateway.registration.Incarnation, share.Forwarder.Incarnation}]
}

func (l *Leader) reachesForwarders(gateway *node, target *meeting) bool {
	return len(l.failedControlPaths) == 0 || !slices.ContainsFunc(target.placement.Shares, func(share *placement.Share) bool {
		return l.hasFailedPath(gateway, share) && !slices.Contains(target.abandoned, share.Forwarder.Incarnation)
	})
}
