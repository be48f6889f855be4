package failovertest

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const serviceCheckInterval = 100 * time.Millisecond

// scheduleRolePartitions starts partitionCount partitions within a second, which last for the whole fault period.
// The other nodes can serve every meeting meanwhile, so the run measures how long they do not.
func (c *cluster) scheduleRolePartitions(partitionCount int) {
	end := startupPeriod + faultPeriod
	for range partitionCount {
		start := startupPeriod + c.chooseDuration(0, time.Second)
		c.scheduleFault(start, end-start, c.partitionFromRole)
	}
	for checkTime := startupPeriod; checkTime < getEndTime(); checkTime += serviceCheckInterval {
		c.Schedule(checkTime, func() {
			if !c.isServingAllMeetings() {
				c.result.ServiceRecoveryTime = checkTime - startupPeriod
			}
		})
	}
}

// partitionFromRole cuts a busy forwarder, an owner gateway or the leader off from all processes of one role, in one direction or both.
func (c *cluster) partitionFromRole(time.Duration) (heal func()) {
	var forwarders, gateways, globals, controllers []*process
	for _, member := range c.nodes {
		if member.isGateway() {
			gateways = append(gateways, member.process)
		} else {
			forwarders = append(forwarders, member.process)
		}
	}
	for _, replica := range c.globals {
		globals = append(globals, replica.process)
	}
	for _, id := range c.leaseConfig.ListZoneVoters() {
		controllers = append(controllers, c.controllers[id].process)
	}
	target, roles := c.findBusyForwarder().process, [][]*process{gateways, controllers, globals, forwarders}
	switch owner, kind := c.store.assignments[chooseOne(c.random, c.clients).meetingID].GetOwner(), c.random.IntN(5); {
	case kind == 0 && c.leader != nil:
		target, roles = c.leader.process, [][]*process{gateways, controllers}
	case kind <= 2 && owner != nil:
		target, roles = c.findNode(owner).process, [][]*process{forwarders, controllers, globals, {c.store.process}}
	}
	c.faultyProcesses = append(c.faultyProcesses, target)
	peers, direction := chooseOne(c.random, roles), c.random.IntN(3)
	return c.network.addImpairment(&impairment{lossRate: 1, matches: func(source, destination *process) bool {
		return direction != 0 && source == target && slices.Contains(peers, destination) || direction != 1 && destination == target && slices.Contains(peers, source)
	}})
}

// isServingAllMeetings reports whether every path that a join, a mute and the media of each meeting need works.
func (c *cluster) isServingAllMeetings() bool {
	if c.leader == nil || c.leader.term == nil || c.network.isPartitioned(c.leader.process, c.controllers[lease.ControllerID{Zone: c.leader.zone}].process) {
		return false
	}
	for meetingID, assignment := range c.store.assignments {
		owner := c.findNode(assignment.Owner)
		isUnusable := func(entry *clusterpb.AssignedForwarder) bool {
			forwarder := c.findNode(entry.Node)
			return !entry.Leaving && (!forwarder.holdsLease() || !forwarder.session.isForwarding(meetingID) || c.network.isPartitioned(owner.process, forwarder.process))
		}
		if owner.findServedMeeting(meetingID) == nil || c.network.isPartitioned(owner.process, c.leader.process) || c.network.isPartitioned(owner.process, c.store.process) ||
			len(assignment.Forwarders) == 0 || slices.ContainsFunc(assignment.Forwarders, isUnusable) {
			return false
		}
	}
	return true
}
