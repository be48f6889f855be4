package failovertest

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// FaultPlan selects the faults of a run. Every fault ends before the recovery period.
type FaultPlan int

// The fault plans.
const (
	// FaultsRandom overlaps faults of every kind.
	FaultsRandom FaultPlan = iota
	// FaultsNone has no fault.
	FaultsNone
	// FaultsForwarderCrash kills one forwarder that carries a meeting.
	FaultsForwarderCrash
	// FaultsZoneCrash kills every process of one zone that carries a meeting.
	FaultsZoneCrash
	// FaultsZoneInboundLoss drops everything that is sent into one zone that carries a meeting.
	FaultsZoneInboundLoss
	// FaultsZoneLosesStore cuts one zone that carries a meeting off from the store and the global controllers only.
	FaultsZoneLosesStore
	// FaultsShortPartitions cuts a zone off for 3 s, and later all its nodes from
	// their controllers for 2 s. It also restarts one zone controller.
	FaultsShortPartitions
	// FaultsControlOutage kills two controllers of a zone for 12 s, and later every controller and gateway for 12 s.
	FaultsControlOutage
	// FaultsLongControlOutage kills every controller and gateway for longer than the permits last.
	FaultsLongControlOutage
	// FaultsWitnessLoss kills, for the whole fault period, all forwarders but one.
	FaultsWitnessLoss
	// FaultsPowerLoss kills every process for 2 s.
	FaultsPowerLoss
	// FaultsRolePartition cuts one node or the leader off from one role, in one direction or both, for the whole fault period.
	FaultsRolePartition
	// FaultsTwoRolePartitions has two such faults at once.
	FaultsTwoRolePartitions
	// FaultsShortStall pauses one forwarder for 280 ms.
	FaultsShortStall
	// FaultsMixedMassPause pauses two forwarders and the gateways of one zone for 2 s.
	FaultsMixedMassPause
	// FaultsGatewayCrash kills one gateway that owns a meeting.
	FaultsGatewayCrash
	// FaultsShards is FaultsRandom with shards, their additions and their faults.
	FaultsShards
)

// fault starts when it is called, and returns the function that ends it.
type fault func(duration time.Duration) (end func())

func (c *cluster) scheduleFaults(plan FaultPlan) {
	start := startupPeriod + c.chooseDuration(0, time.Second)
	firstZone := c.leaseConfig.HomeZones[0]
	switch plan {
	case FaultsRandom:
		c.scheduleRandomFaults()
	case FaultsShards:
		c.scheduleShardAdditions()
		c.scheduleRandomFaults(c.stopShard, c.cutTargetsFromShard, c.deposeLeaderWithShard, c.deposeLeaderWithShard)
	case FaultsRolePartition:
		c.scheduleRolePartitions(1)
	case FaultsTwoRolePartitions:
		c.scheduleRolePartitions(2)
	case FaultsShortStall:
		c.Schedule(start, func() { c.nodes[0].pausedUntil = start + 280*time.Millisecond })
	case FaultsMixedMassPause:
		for _, member := range c.nodes[forwardersPerZone-2 : forwardersPerZone+gatewaysPerZone] {
			c.Schedule(start, func() { member.pausedUntil = start + 2*time.Second })
		}
	case FaultsForwarderCrash:
		c.scheduleFault(start, faultPeriod/2, func(time.Duration) func() { return crashProcesses(c.findBusyForwarder().process) })
	case FaultsGatewayCrash:
		c.scheduleFault(start, faultPeriod/2, func(time.Duration) func() { return crashProcesses(c.findOwnerGateway().process) })
	case FaultsZoneCrash:
		c.scheduleFault(start, faultPeriod*2/3, func(time.Duration) func() { return crashProcesses(c.listZoneProcesses(c.findBusyForwarder().zone)...) })
	case FaultsZoneInboundLoss:
		c.scheduleFault(start, 13*time.Second, func(time.Duration) func() {
			return c.isolateProcesses(c.listZoneProcesses(c.findBusyForwarder().zone), true, false)
		})
	case FaultsZoneLosesStore:
		c.scheduleFault(start, 25*time.Second, c.cutZoneFromStore)
	case FaultsControlOutage:
		voters := c.leaseConfig.ListZoneVoters()
		c.scheduleFault(start, 12*time.Second, func(time.Duration) func() {
			return crashProcesses(c.controllers[voters[0]].process, c.controllers[voters[1]].process)
		})
		c.scheduleFault(start+16*time.Second, 12*time.Second, func(time.Duration) func() { return crashProcesses(c.listControlProcesses()...) })
	case FaultsPowerLoss:
		targets := slices.DeleteFunc(slices.Clone(c.processes), func(candidate *process) bool { return candidate.zone == "" })
		c.scheduleFault(start, 2*time.Second, func(time.Duration) func() { return crashProcesses(targets...) })
	case FaultsLongControlOutage:
		c.scheduleFault(start, 2*c.leaseConfig.OutageDuration, func(time.Duration) func() { return crashProcesses(c.listControlProcesses()...) })
	case FaultsWitnessLoss:
		var targets []*process
		for index, member := range c.nodes {
			if !member.isGateway() && index != 0 {
				targets = append(targets, member.process)
			}
		}
		c.scheduleFault(start, startupPeriod+faultPeriod-start, func(time.Duration) func() { return crashProcesses(targets...) })
	case FaultsShortPartitions:
		var nodes []*process
		for _, member := range c.nodes[:forwardersPerZone+gatewaysPerZone] {
			nodes = append(nodes, member.process)
		}
		c.scheduleFault(start, 3*time.Second, func(time.Duration) func() { return c.isolateProcesses(c.listZoneProcesses(firstZone), true, true) })
		c.scheduleFault(start+8*time.Second, 2*time.Second, func(time.Duration) func() { return c.isolateProcesses(nodes, true, true) })
		c.scheduleFault(start+16*time.Second, 5*time.Second, func(time.Duration) func() {
			return crashProcesses(c.controllers[c.leaseConfig.ListZoneVoters()[0]].process)
		})
	}
}

func (c *cluster) scheduleFault(start, duration time.Duration, inject fault) {
	c.result.FaultCount++
	c.Schedule(start, func() {
		end := inject(duration)
		c.faultEndedAt = 0
		c.Schedule(duration, func() {
			end()
			c.faultEndedAt = c.GetTime()
		})
	})
}

// scheduleRandomFaults draws a subset of the kinds for each seed, so that rare
// combinations of a few kinds occur more often than under one uniform mix.
func (c *cluster) scheduleRandomFaults(furtherKinds ...fault) {
	kinds := []fault{c.crashTargets, c.crashTargets, c.pauseTargets, c.isolateTargets, c.isolateTargets, c.degradeNetwork, c.stopStore, c.cutZoneFromStore, c.replaceLeader, c.drainNode, c.partitionFromRole}
	kinds = append(kinds, furtherKinds...)
	c.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	kinds = kinds[:2+c.random.IntN(len(kinds)-1)]
	// The scales are below a node lease, around it, below a zone lease and beyond it.
	scales := []time.Duration{100 * time.Millisecond, time.Second, time.Second, 5 * time.Second, 25 * time.Second}[c.random.IntN(5):]
	maxGap := c.chooseDuration(500*time.Millisecond, 4*time.Second)
	end := startupPeriod + faultPeriod
	for start := startupPeriod; start < end; start += c.chooseDuration(0, maxGap) {
		c.scheduleFault(start, min(c.chooseDuration(0, chooseOne(c.random, scales)), end-start), chooseOne(c.random, kinds))
	}
}

// chooseTargets returns one node, some zone controllers, a global controller, a whole zone or the whole control plane.
func (c *cluster) chooseTargets() []*process {
	voters := c.leaseConfig.ListZoneVoters()
	switch c.random.IntN(13) {
	case 0, 1:
		return []*process{c.findBusyForwarder().process}
	case 2, 3:
		return []*process{chooseOne(c.random, c.nodes).process}
	case 4, 5:
		return []*process{c.controllers[chooseOne(c.random, voters)].process}
	case 6:
		return []*process{c.controllers[chooseOne(c.random, voters)].process, c.controllers[chooseOne(c.random, voters)].process, c.findBusyForwarder().process}
	case 7:
		return []*process{chooseOne(c.random, c.globals).process}
	case 8, 9:
		return c.listZoneProcesses(chooseOne(c.random, c.leaseConfig.HomeZones))
	case 10, 11:
		return c.listControlProcesses()
	default:
		return slices.DeleteFunc(slices.Clone(c.processes), func(candidate *process) bool { return candidate.zone == "" || c.random.IntN(2) == 0 })
	}
}

// listControlProcesses returns the controllers and gateways.
func (c *cluster) listControlProcesses() []*process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(candidate *process) bool {
		return candidate.zone == "" || slices.ContainsFunc(c.nodes, func(member *node) bool { return member.process == candidate && !member.isGateway() })
	})
}

func (c *cluster) listZoneProcesses(zone string) []*process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(candidate *process) bool { return candidate.zone != zone })
}

// findBusyForwarder returns a forwarder of a random meeting, or any node if that has none.
func (c *cluster) findBusyForwarder() *node {
	if forwarders := c.store.assignments[chooseOne(c.random, c.clients).meetingID].GetForwarders(); len(forwarders) > 0 {
		return c.findNode(forwarders[0].Node)
	}
	return chooseOne(c.random, c.nodes)
}

// findOwnerGateway returns the owner of a random meeting, or any gateway if that has none.
func (c *cluster) findOwnerGateway() *node {
	if owner := c.store.assignments[chooseOne(c.random, c.clients).meetingID].GetOwner(); owner != nil {
		return c.findNode(owner)
	}
	return c.nodes[forwardersPerZone]
}

func (c *cluster) crashTargets(time.Duration) func() { return crashProcesses(c.chooseTargets()...) }

func crashProcesses(targets ...*process) (restart func()) {
	for _, target := range targets {
		target.crash()
	}
	return func() {
		for _, target := range targets {
			target.start()
		}
	}
}

func (c *cluster) pauseTargets(duration time.Duration) func() {
	for _, target := range c.chooseTargets() {
		target.pausedUntil = max(target.pausedUntil, c.GetTime()+duration)
	}
	return func() {}
}

func (c *cluster) isolateTargets(time.Duration) func() {
	direction := c.random.IntN(4)
	return c.isolateProcesses(c.chooseTargets(), direction != 0, direction != 1)
}

func (c *cluster) isolateProcesses(targets []*process, dropsInbound, dropsOutbound bool) (heal func()) {
	return c.network.addImpairment(&impairment{lossRate: 1, matches: func(source, destination *process) bool {
		isSourceInside, isDestinationInside := slices.Contains(targets, source), slices.Contains(targets, destination)
		return isSourceInside != isDestinationInside && (isSourceInside && dropsOutbound || isDestinationInside && dropsInbound)
	}})
}

func (c *cluster) cutZoneFromStore(time.Duration) func() {
	zone := c.findBusyForwarder().zone
	isStoreSide := func(candidate *process) bool {
		return candidate == c.store.process || slices.ContainsFunc(c.globals, func(replica *globalController) bool { return replica.process == candidate })
	}
	return c.network.addImpairment(&impairment{lossRate: 1, matches: func(source, destination *process) bool {
		return source.zone == zone && isStoreSide(destination) || destination.zone == zone && isStoreSide(source)
	}})
}

func (c *cluster) degradeNetwork(time.Duration) func() {
	return c.network.addImpairment(&impairment{
		matches:  func(_, _ *process) bool { return true },
		lossRate: c.random.Float64() * 0.4, delayRate: c.random.Float64() * 0.5, maxDelay: c.chooseDuration(50*time.Millisecond, 3*time.Second),
	})
}

// stopStore stands for a lost quorum. Requests wait, and apply long after their timeouts.
func (c *cluster) stopStore(duration time.Duration) func() {
	c.store.pausedUntil = max(c.store.pausedUntil, c.GetTime()+duration)
	return func() {}
}

// replaceLeader forces an election of which the previous leader is not told.
func (c *cluster) replaceLeader(time.Duration) func() {
	c.leader = nil
	return func() {}
}

// drainNode starts planned moves or gateway handovers.
func (c *cluster) drainNode(time.Duration) func() {
	target := core.DrainTarget{NodeName: chooseOne(c.random, []*node{c.findBusyForwarder(), chooseOne(c.random, c.nodes)}).description.Name}
	setDrain := func(isDraining bool) {
		c.callLeader(c.store.process, func(current *term, _ replyFunc) { current.leader.SetDrain(target, isDraining, func(error) {}) })
	}
	setDrain(true)
	// An operator repeats the command until it has an effect.
	var undoDrain func()
	undoDrain = func() {
		if c.store.drains[target] {
			setDrain(false)
		}
		c.Schedule(2*time.Second, undoDrain)
	}
	return undoDrain
}
