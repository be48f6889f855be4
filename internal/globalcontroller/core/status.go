package core

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// The values of NodeStatus.State.
const (
	NodeStateActive      = "active"
	NodeStateDraining    = "draining"
	NodeStateUnavailable = "unavailable"
)

// The values of ShardStatus.State.
const (
	ShardStateAvailable   = "available"
	ShardStateUnavailable = "unavailable"
	ShardStateAdding      = "adding"
)

// GetStatus returns the leader's view of the fleet, without the leader's name and epoch.
func (l *Leader) GetStatus(includeMeetings bool) *clusterpb.ClusterStatus {
	l.restoreAllMeetings()
	status := &clusterpb.ClusterStatus{Zones: l.listZoneStatuses(), JoinCount: l.joinCount, IsIncomplete: l.RequireLoaded("") != nil}
	for _, target := range l.nodes {
		status.Nodes = append(status.Nodes, l.describeNode(target))
	}
	slices.SortFunc(status.Nodes, func(a, b *clusterpb.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Node.Zone, b.Node.Zone), cmp.Compare(a.Node.Name, b.Node.Name), cmp.Compare(a.Node.Incarnation, b.Node.Incarnation))
	})
	for number, target := range l.shards {
		status.Shards = append(status.Shards, &clusterpb.ShardStatus{Number: uint32(number), State: ShardStateAvailable})
		if !target.isAvailable {
			status.Shards[number].State = ShardStateUnavailable
		}
	}
	for _, target := range l.meetings {
		if target.committed == nil || target.isEnding {
			continue
		}
		memberCount, shardStatus := uint32(target.placement.GetMemberCount()), status.Shards[l.selectShard(target.id)]
		if target.isRunning() {
			status.MeetingCount++
			shardStatus.MeetingCount++
		}
		status.MemberCount += memberCount
		shardStatus.MemberCount += memberCount
		if includeMeetings {
			status.Meetings = append(status.Meetings, &clusterpb.MeetingStatus{Assignment: target.committed, MemberCount: memberCount})
		}
	}
	status.Shards = status.Shards[1:]
	slices.SortFunc(status.Meetings, func(a, b *clusterpb.MeetingStatus) int {
		return cmp.Compare(a.Assignment.MeetingId, b.Assignment.MeetingId)
	})
	return status
}

// countJoins adds the increase of a gateway's counter. Its first report may count joins of earlier terms.
func (l *Leader) countJoins(gateway *node, joinCount uint64) {
	if previous := gateway.reportedJoinCount; previous != nil && joinCount > *previous {
		l.joinCount += joinCount - *previous
	}
	gateway.reportedJoinCount = &joinCount
}

// GetNodeStatus returns the status of one incarnation, or nil if it is not registered.
func (l *Leader) GetNodeStatus(incarnation uint64) *clusterpb.NodeStatus {
	if target := l.nodes[incarnation]; target != nil {
		return l.describeNode(target)
	}
	return nil
}

func (l *Leader) listZoneStatuses() []*clusterpb.ZoneStatus {
	statuses := make([]*clusterpb.ZoneStatus, len(l.cluster.Zones))
	for index := range l.cluster.Zones {
		zone := &l.cluster.Zones[index]
		summary := placement.SummarizeZones(l.fleet.FindZone(zone.Name))
		statuses[index] = &clusterpb.ZoneStatus{
			Name: zone.Name, Overflow: zone.Role == config.ZoneRoleOverflow, State: string(l.getZoneState(zone)),
			ForwarderCount: uint32(summary.ForwarderCount), CapacityKbps: uint64(summary.CapacityKbps),
			PresentKbps: uint64(summary.Load.Present), ReservedKbps: uint64(summary.Load.Reserved),
		}
	}
	return statuses
}

func (l *Leader) describeNode(n *node) *clusterpb.NodeStatus {
	status := &clusterpb.NodeStatus{
		Node: n.registration, State: NodeStateActive, MeetingCount: uint32(len(n.ownedMeetings)), MemberCount: uint32(n.ownedMemberCount),
	}
	if n.isUnavailable {
		status.State, status.UnavailableReason = NodeStateUnavailable, n.unavailableReason
	} else if n.isDraining {
		status.State = NodeStateDraining
	}
	for _, owned := range n.ownedMeetings {
		if owned.isRunning() {
			status.RunningMeetingCount++
		}
	}
	for _, handedOver := range l.listPendingHandovers(n) {
		status.MeetingCount++
		status.MemberCount += uint32(handedOver.placement.GetMemberCount())
		if handedOver.isRunning() {
			status.RunningMeetingCount++
		}
	}
	if forwarder := n.forwarder; forwarder != nil {
		status.Unreachable = n.suspicion != nil
		status.MeetingCount = uint32(len(forwarder.GetShares()))
		for _, share := range forwarder.GetShares() {
			memberCount := max(share.GetReportedMemberCount()-share.RecorderCount, 0)
			if !n.hasReported {
				// A forwarder that failed before this term never reports.
				memberCount = share.Meeting.GetMemberCount() / len(share.Meeting.Shares)
			}
			status.MemberCount += uint32(memberCount)
			status.RunningMeetingCount += uint32(min(1, memberCount))
		}
		status.CapacityKbps, status.MeasuredKbps = uint64(forwarder.GetCapacityKbps()), uint64(forwarder.GetMeasuredKbps())
		status.PresentKbps, status.ReservedKbps = uint64(forwarder.GetLoad().Present), uint64(forwarder.GetLoad().Reserved)
	}
	return status
}

// findUnavailableReason returns "" if target is available.
func (l *Leader) findUnavailableReason(target *node) string {
	switch incarnation := target.registration.Incarnation; {
	case target.isExpired:
		return "it is fenced, and its lease has expired"
	case target.isSuperseded:
		return "a later process has registered with its name"
	case target.isAwaitingLease:
		return "it has not received its first lease"
	case l.quarantinedNames[target.registration.Name]:
		return "other nodes recently could not reach it"
	case l.unavailable[incarnation] && l.silent[incarnation]:
		return "its zone's controllers do not answer the global leader"
	case l.unavailable[incarnation]:
		return "its lease is not being renewed, or it has failed paths to other nodes"
	}
	return ""
}
