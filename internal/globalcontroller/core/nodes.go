package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

type nodeIdentity struct {
	role clusterpb.NodeRole
	name string
}

type node struct {
	registration *clusterpb.Node
	// forwarder is nil for a gateway.
	forwarder *placement.Forwarder
	// isTerminating is set once the process asks to be drained.
	isTerminating bool
	// isSuperseded is set while a later incarnation of the same name is registered.
	isSuperseded bool
	// hasOutlivedRegistration is set if the process asked to be drained while it was superseded.
	hasOutlivedRegistration bool
	// hasReported is set by a forwarder's first load report of this term.
	hasReported bool
	// isExpired is set from ExpireNodes on, while the meetings leave the node.
	isExpired bool
	// isAwaitingLease is set from a registration in this term until the node reports its first lease.
	isAwaitingLease bool
	// suspicion is nil unless clients do not reach a forwarder.
	suspicion *suspicion
	// isUnavailable and isDraining are derived by updateNodeState.
	isUnavailable, isDraining bool
	unavailableReason         string

	// ownedMeetings and ownedMemberCount include a gateway's uncommitted assignments.
	ownedMeetings    map[string]*meeting
	ownedMemberCount int
	// reportedJoinCount is a gateway's last GatewayLoad.JoinCount, or nil before its first report.
	reportedJoinCount *uint64
}

func (n *node) getIdentity() nodeIdentity {
	return nodeIdentity{n.registration.Role, n.registration.Name}
}

func (n *node) isGateway() bool { return n.registration.Role == clusterpb.NodeRole_NODE_ROLE_GATEWAY }

func (n *node) isActive() bool { return !n.isUnavailable && !n.isDraining }

// ValidateRegistration returns an error if registration can never be accepted.
func ValidateRegistration(registration *clusterpb.Node) error {
	role := registration.GetRole()
	if role != clusterpb.NodeRole_NODE_ROLE_FORWARDER && role != clusterpb.NodeRole_NODE_ROLE_GATEWAY {
		return fmt.Errorf("node role is %v; expected a forwarder or gateway", role)
	}
	if err := config.ValidateName(registration.Name); err != nil {
		return err
	}
	if role == clusterpb.NodeRole_NODE_ROLE_FORWARDER && registration.CapacityKbps == 0 {
		return fmt.Errorf("capacity_kbps of forwarder %q is 0", registration.Name)
	}
	return nil
}

// AddNode reports a committed registration. It ignores a known incarnation.
func (l *Leader) AddNode(registration *clusterpb.Node) {
	if l.nodes[registration.Incarnation] != nil {
		return
	}
	added := &node{registration: registration}
	l.nodes[registration.Incarnation] = added
	if added.isGateway() {
		added.ownedMeetings = map[string]*meeting{}
		l.gateways = append(l.gateways, added)
		l.effects.AreGatewaysChanged = true
	} else {
		zone := l.findZoneOrPlaceholder(registration.Zone)
		added.forwarder = l.fleet.AddForwarder(registration.Incarnation, zone, int64(registration.CapacityKbps))
	}
	incarnations := append(l.nodesByIdentity[added.getIdentity()], added)
	slices.SortFunc(incarnations, func(a, b *node) int { return cmp.Compare(a.registration.Incarnation, b.registration.Incarnation) })
	l.nodesByIdentity[added.getIdentity()] = incarnations
	l.updateSuperseded(incarnations)
}

// AddUnleasedNode is AddNode for a node that gets no meetings before ConfirmLease or its first load report.
func (l *Leader) AddUnleasedNode(registration *clusterpb.Node) {
	l.AddNode(registration)
	added := l.nodes[registration.Incarnation]
	added.isAwaitingLease = true
	l.updateNodeState(added)
}

// RecordFences reports that the process of the new incarnation has recently been fenced fenceCount times.
func (l *Leader) RecordFences(now time.Duration, incarnation uint64, fenceCount int) {
	if forwarder := l.nodes[incarnation].forwarder; forwarder != nil {
		l.fleet.RecordFailures(now, forwarder, fenceCount)
	}
}

// ConfirmLease reports that incarnation has got a lease.
func (l *Leader) ConfirmLease(incarnation uint64) {
	if target := l.nodes[incarnation]; target != nil && target.isAwaitingLease {
		target.isAwaitingLease = false
		l.updateNodeState(target)
	}
}

// ListRegistrations returns the registrations of the known ones of incarnations.
func (l *Leader) ListRegistrations(incarnations []uint64) (registrations []*clusterpb.Node) {
	for _, incarnation := range incarnations {
		if target := l.nodes[incarnation]; target != nil {
			registrations = append(registrations, target.registration)
		}
	}
	return registrations
}

// ListDraining returns the incarnations that take no meetings for a reason that SetUnavailable does not cover.
func (l *Leader) ListDraining() map[uint64]bool {
	incarnations := map[uint64]bool{}
	for incarnation, target := range l.nodes {
		if target.isDraining || target.isSuperseded || target.isAwaitingLease {
			incarnations[incarnation] = true
		}
	}
	return incarnations
}

// findZoneOrPlaceholder returns an excluded zone for a stored name that the topology no longer has.
func (l *Leader) findZoneOrPlaceholder(name string) *placement.Zone {
	zone := l.fleet.FindZone(name)
	if zone == nil {
		zone = l.fleet.AddZone(name, true)
		zone.SetExcluded(true)
	}
	return zone
}

func (l *Leader) updateNodeState(target *node) {
	wasDraining := target.isDraining
	registration := target.registration
	target.unavailableReason = l.findUnavailableReason(target)
	target.isUnavailable = target.unavailableReason != ""
	target.isDraining = target.isTerminating || target.isExcludedAsUnreachable() || l.drains[DrainTarget{NodeName: registration.Name}] ||
		l.findZoneOrPlaceholder(registration.Zone).IsExcluded()
	if target.forwarder != nil {
		// A superseded incarnation that still renews its lease runs on another machine with the same name.
		hasEnded := target.isExpired || target.isSuperseded && l.unavailable[registration.Incarnation] &&
			(!target.hasOutlivedRegistration || l.hasAvailableForwarder(registration.Zone))
		target.forwarder.SetState(placement.ForwarderState{
			IsUnavailable: target.isUnavailable, IsDraining: target.isDraining, IsStandby: l.isStandby(target),
			MayHandOver: target.isDraining && !hasEnded && !l.silent[registration.Incarnation],
		})
	} else if wasDraining != target.isDraining {
		l.effects.AreGatewaysChanged = true
	}
}

// hasAvailableForwarder is false for a zone whose controllers are down. Its nodes are then unavailable without being suspected.
func (l *Leader) hasAvailableForwarder(zone string) bool {
	for incarnation, candidate := range l.nodes {
		if !candidate.isGateway() && candidate.registration.Zone == zone && !l.unavailable[incarnation] {
			return true
		}
	}
	return false
}

// isStandby reports whether target is drained although it is healthy and keeps running.
func (l *Leader) isStandby(target *node) bool {
	zone := l.cluster.FindZone(target.registration.Zone)
	if zone == nil || !target.isDraining || target.isUnavailable || target.isTerminating || target.isExcludedAsUnreachable() {
		return false
	}
	state := l.getZoneState(zone)
	return state != provision.StateStopping && state != provision.StateStopped
}

// SetUnavailable replaces the set of incarnations that get no new meetings.
func (l *Leader) SetUnavailable(incarnations map[uint64]bool) {
	previous := l.unavailable
	l.unavailable = incarnations
	l.updateNodeStates(previous, incarnations)
}

// SetQuarantinedNames replaces the set of node names whose present and future incarnations get no new meetings.
func (l *Leader) SetQuarantinedNames(names map[string]bool) {
	l.quarantinedNames = names
	l.updateExclusions()
}

func (l *Leader) updateNodeStates(incarnationSets ...map[uint64]bool) {
	for _, changed := range incarnationSets {
		for incarnation := range changed {
			if target := l.nodes[incarnation]; target != nil {
				l.updateNodeState(target)
			}
		}
	}
}

// ApplyLoad records a node's load report, which was measured age ago.
func (l *Leader) ApplyLoad(now time.Duration, incarnation uint64, age time.Duration, report *clusterpb.LoadReport) {
	reporter := l.nodes[incarnation]
	if reporter == nil {
		return
	}
	l.ConfirmLease(incarnation)
	if load := report.GetForwarder(); load != nil && reporter.forwarder != nil {
		reporter.hasReported = true
		l.fleet.ApplyReport(now, reporter.forwarder, now-age, load)
		l.applyReachability(now, reporter, load)
		l.storeSignalingOnlyCounts(incarnation, load)
	}
	if load := report.GetGateway(); load != nil {
		l.countJoins(reporter, load.JoinCount)
		if load.IsRefusingConnections {
			l.refusalReportEndTime = max(l.refusalReportEndTime, now-age+refusalReportLifetime)
		}
	}
	if report.GetForwarder().GetDraining() || report.GetGateway().GetDraining() {
		l.DrainIncarnation(now, incarnation)
	}
}

// HasRefusingGateway reports whether a recent load report has is_refusing_connections.
func (l *Leader) HasRefusingGateway(now time.Duration) bool { return now < l.refusalReportEndTime }

// RelieveForwarder records the current report of a shedding forwarder and starts its moves at once.
func (l *Leader) RelieveForwarder(now time.Duration, load *clusterpb.ForwarderLoad) {
	if reporter := l.nodes[load.GetIncarnation()]; reporter != nil && reporter.forwarder != nil {
		l.fleet.ApplyReport(now, reporter.forwarder, now, load)
		l.commitMoves(l.fleet.PlanRelief(now, reporter.forwarder))
	}
}

// DrainIncarnation moves all meetings off a terminating process.
func (l *Leader) DrainIncarnation(now time.Duration, incarnation uint64) {
	if target := l.nodes[incarnation]; target != nil && !target.isTerminating {
		target.isTerminating, target.hasOutlivedRegistration = true, target.isSuperseded
		l.updateNodeState(target)
		l.startDrains(now)
	}
}

// SetDrain stores or removes an operator's drain, and calls reply with the result.
func (l *Leader) SetDrain(target DrainTarget, isDraining bool, reply func(error)) {
	if err := l.validateDrain(target, isDraining); err != nil {
		reply(err)
		return
	}
	l.requestWrite(sharding.GlobalGroup, DrainChange{target, isDraining}, func(now time.Duration, _ uint64) {
		l.drains[target] = isDraining
		l.updateExclusions()
		l.startDrains(now)
		reply(nil)
	})
}

func (l *Leader) validateDrain(target DrainTarget, isDraining bool) error {
	if (target.NodeName == "") == (target.Zone == "") {
		return fmt.Errorf("%w: expected either a node name or a zone", ErrInvalidRequest)
	}
	isKnown := l.cluster.FindZone(target.Zone) != nil ||
		l.nodesByIdentity[nodeIdentity{clusterpb.NodeRole_NODE_ROLE_FORWARDER, target.NodeName}] != nil ||
		l.nodesByIdentity[nodeIdentity{clusterpb.NodeRole_NODE_ROLE_GATEWAY, target.NodeName}] != nil
	if _, wasDrained := l.drains[target]; !isKnown && (isDraining || !wasDrained) {
		return fmt.Errorf("%w: no zone, forwarder or gateway has the name %q", ErrNotFound, target.NodeName+target.Zone)
	}
	return nil
}

func (l *Leader) startDrains(now time.Duration) {
	l.commitMoves(l.fleet.PlanDrains(now))
	l.drainGateways()
}
