package core

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// ExpireNodes reassigns the meetings of incarnations that are fenced and whose
// leases have expired, and then deletes their registrations. A later leader treats an
// incarnation with no registration as expired, so the writes need no order.
func (l *Leader) ExpireNodes(now time.Duration, incarnations []uint64) {
	var deletions []uint64
	for _, incarnation := range incarnations {
		if expired := l.nodes[incarnation]; expired != nil && !expired.isExpired {
			expired.isExpired, deletions = true, append(deletions, incarnation)
			l.updateNodeState(expired)
			l.releaseName(expired)
		}
	}
	l.startBulkChange(now, &bulkChange{remaining: l.listMeetingsOfNodes(deletions), changeMeeting: l.leaveExpiredNodes, finish: func() { l.removeNodes(deletions) }})
}

// leaveExpiredNodes commits at most one assignment, also if target has lost both its owner and a forwarder.
func (l *Leader) leaveExpiredNodes(now time.Duration, target *meeting) {
	shares := slices.DeleteFunc(slices.Clone(target.placement.Shares), func(share *placement.Share) bool { return !l.nodes[share.Forwarder.Incarnation].isExpired })
	if len(shares) > 0 {
		l.fleet.RemoveShares(now, target.placement, shares)
	}
	l.commitLoss(target, target.owner.isExpired, len(shares) > 0)
}

// removeNodes follows leaveExpiredNodes for all meetings of incarnations. A gateway still has those that no other could take.
func (l *Leader) removeNodes(incarnations []uint64) {
	for _, incarnation := range incarnations {
		if expired := l.nodes[incarnation]; expired.isGateway() {
			l.gateways = slices.DeleteFunc(l.gateways, func(gateway *node) bool { return gateway == expired })
			l.orphanedMeetings = append(l.orphanedMeetings, expired.listOwnedMeetings()...)
			l.effects.AreGatewaysChanged = true
		} else {
			l.fleet.RemoveForwarder(expired.forwarder)
		}
		delete(l.nodes, incarnation)
		l.requestWrite(sharding.GlobalGroup, NodeDeletion{incarnation}, func(time.Duration, uint64) {})
	}
}

// releaseName reinstates the newest other incarnation with the name of expired. One outlives it if two machines had that name.
func (l *Leader) releaseName(expired *node) {
	identity := expired.getIdentity()
	others := slices.DeleteFunc(l.nodesByIdentity[identity], func(other *node) bool { return other == expired })
	if l.nodesByIdentity[identity] = others; len(others) == 0 {
		delete(l.nodesByIdentity, identity)
	}
	l.updateSuperseded(others)
}

// updateSuperseded takes the incarnations of one identity in ascending order.
func (l *Leader) updateSuperseded(incarnations []*node) {
	for index, target := range incarnations {
		target.isSuperseded = index < len(incarnations)-1
		l.updateNodeState(target)
	}
}
