package core

import (
	"cmp"
	"maps"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// ownedMeetingWeight is the cost of an owned meeting in members. It stands for
	// the members that a new meeting is about to get.
	ownedMeetingWeight = 10
	// The calling gateway owns a new meeting, which spares its first member a proxy
	// hop, unless its weight exceeds the lowest in its zone by this share and margin.
	ownerImbalanceDivisor = 4
	ownerImbalanceMargin  = 100
	// maxHandoversPerTick paces the roster reads of a draining gateway's successors.
	maxHandoversPerTick = 500
)

func (n *node) getOwnerWeight() int {
	return n.ownedMemberCount + ownedMeetingWeight*len(n.ownedMeetings)
}

func (n *node) listOwnedMeetings() []*meeting {
	return slices.SortedFunc(maps.Values(n.ownedMeetings), func(a, b *meeting) int { return cmp.Compare(a.id, b.id) })
}

// listPendingHandovers returns the meetings that gateway still serves, because the write of their next owner has not committed.
func (l *Leader) listPendingHandovers(gateway *node) (meetings []*meeting) {
	for candidate := range l.meetingsByCommittedOwner[gateway.registration.Incarnation] {
		if candidate.owner != gateway && !candidate.isEnding {
			meetings = append(meetings, candidate)
		}
	}
	return meetings
}

// selectOwner returns the least loaded active gateway of the first of zoneNames that
// has one, else of any zone. It prefers one that reaches the forwarders of target, which may be nil.
// It returns nil if no gateway is active.
func (l *Leader) selectOwner(target *meeting, zoneNames ...string) *node {
	var best *node
	var bestZoneRank int
	for _, gateway := range l.gateways {
		zoneRank := slices.Index(zoneNames, gateway.registration.Zone)
		if zoneRank < 0 {
			zoneRank = len(zoneNames)
		}
		if target != nil && !l.reachesForwarders(gateway, target) {
			zoneRank += len(zoneNames) + 1
		}
		if gateway.isActive() && (best == nil || cmp.Or(zoneRank-bestZoneRank, gateway.getOwnerWeight()-best.getOwnerWeight()) < 0) {
			best, bestZoneRank = gateway, zoneRank
		}
	}
	return best
}

func (l *Leader) selectFirstOwner(caller *node) *node {
	best := l.selectOwner(nil, caller.registration.Zone)
	if caller.isActive() && caller.getOwnerWeight() <= best.getOwnerWeight()+best.getOwnerWeight()/ownerImbalanceDivisor+ownerImbalanceMargin {
		return caller
	}
	return best
}

func (m *meeting) setOwner(owner *node) {
	memberCount := m.placement.GetMemberCount()
	if m.owner != nil {
		delete(m.owner.ownedMeetings, m.id)
		m.owner.ownedMemberCount -= memberCount
	}
	m.owner = owner
	if owner != nil {
		owner.ownedMeetings[m.id] = m
		owner.ownedMemberCount += memberCount
	}
}

// replaceOwner reports false if no gateway is active. The previous owner need not
// have stopped: the owner epoch fences its roster writes and forwarder commands.
func (l *Leader) replaceOwner(target *meeting) bool {
	owner := l.selectOwner(target, target.originZone, target.placement.GetZoneName())
	if owner != nil {
		target.setOwner(owner)
		l.commitMeeting(target, nil)
	}
	return owner != nil
}

func (l *Leader) assignOrphanedMeetings() {
	l.orphanedMeetings = slices.DeleteFunc(l.orphanedMeetings, func(orphan *meeting) bool {
		return orphan.isEnding || l.replaceOwner(orphan)
	})
}

func (l *Leader) drainGateways() {
	for _, gateway := range l.gateways {
		if !gateway.isDraining || len(gateway.ownedMeetings) == 0 {
			continue
		}
		owned := gateway.listOwnedMeetings()
		for _, target := range owned[:min(len(owned), maxHandoversPerTick)] {
			if !l.replaceOwner(target) {
				return
			}
		}
	}
}

// ListGateways returns the gateways to which clients should connect.
func (l *Leader) ListGateways() []*clusterpb.Node {
	var registrations []*clusterpb.Node
	for _, gateway := range l.gateways {
		if !gateway.isDraining && !gateway.isSuperseded {
			registrations = append(registrations, gateway.registration)
		}
	}
	return registrations
}

// ListOwnedAssignments returns the committed assignments that a gateway incarnation owns.
func (l *Leader) ListOwnedAssignments(gatewayIncarnation uint64) []*clusterpb.Assignment {
	l.restoreAllMeetings()
	var assignments []*clusterpb.Assignment
	for candidate := range l.meetingsByCommittedOwner[gatewayIncarnation] {
		if !candidate.isEnding {
			assignments = append(assignments, candidate.committed)
		}
	}
	slices.SortFunc(assignments, func(a, b *clusterpb.Assignment) int { return cmp.Compare(a.MeetingId, b.MeetingId) })
	return assignments
}
