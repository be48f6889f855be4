package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	drainPollInterval = 100 * time.Millisecond
	// leaderName stands for whichever global controller leads.
	leaderName = "global-leader"
)

type faultState struct {
	// findHostForwarder returns the name of the forwarder that serves the most hosts of a meeting group.
	findHostForwarder func(target scenario.Target) string
	previousTargets   []*node
	// notes lists the faults that were not injected.
	notes []string
}

// injection is one fault of the scenario.
type injection struct {
	*cluster
	scenario.Fault
	index int
}

func (c *cluster) scheduleFaults() {
	c.writer.WriteRun(&history.Node{At: c.GetTime(), Name: leaderName, Role: history.RoleGlobalController, Zone: c.zones[0].Name})
	if len(c.options.Scenario.ClusterChanges) > 0 {
		c.faults.notes = append(c.faults.notes, "cluster_changes are not simulated, and all zones run throughout")
	}
	for index, fault := range c.options.Scenario.Faults {
		c.Schedule(fault.At-c.GetTime(), func() {
			if !(&injection{c, fault, index}).injectFault() {
				c.faults.notes = append(c.faults.notes, fmt.Sprintf("the fault %s of %s at %v is not simulated", fault.Type, fault.Target, fault.At))
			}
		})
	}
}

func (i *injection) recordFault(targets ...*node) {
	var names []string
	for _, target := range targets {
		names = append(names, target.name)
	}
	i.writer.WriteRun(&history.Fault{Index: i.index, At: i.GetTime(), Nodes: names})
	i.traceEvent("%s %v", i.Type, names)
}

// injectFault reports false for a fault that only the real leases or the real store would show.
func (i *injection) injectFault() bool {
	if i.Type == scenario.FaultKill && i.Target.Kind == scenario.TargetGlobalControllerLeader {
		i.recordFault(&node{name: leaderName})
		i.control.endTerm(electionDuration)
		return true
	}
	if i.Type == scenario.FaultSlowDisk && i.Target.HasAllControlNodes() {
		i.recordFault(&node{name: leaderName})
		i.store.diskFaults = append(i.store.diskFaults, i.Fault)
		return true
	}
	targets, isZone := i.resolveTarget(), i.Target.Kind == scenario.TargetZone
	i.faults.previousTargets = targets
	switch {
	case len(targets) == 0:
		return false
	case i.Type == scenario.FaultKill && isZone:
		i.recordFault(targets...)
		i.scheduleRestart(targets[0].zone.kill()...)
	case i.Type == scenario.FaultKill:
		i.recordFault(targets...)
		for _, target := range targets {
			target.kill()
		}
		i.scheduleRestart(targets...)
	case i.Type == scenario.FaultDelayLoadReports:
		i.recordFault()
		targets[0].zone.reportDelay = i.Delay
		i.Schedule(i.Duration, func() { targets[0].zone.reportDelay = i.options.Scenario.Cluster.LoadReportDelay })
	case i.Type == scenario.FaultRollingRestart:
		i.restartForwarders(slices.DeleteFunc(targets, func(target *node) bool { return target.forwarder == nil }), i.TargetCount)
	case i.Type == scenario.FaultPause && !isZone:
		i.recordFault(targets...)
		for _, target := range targets {
			i.pauseNode(target)
		}
	case i.Type == scenario.FaultCPUThrottle && !isZone && !slices.ContainsFunc(targets, func(target *node) bool { return target.forwarder == nil }):
		i.recordFault(targets...)
		for _, target := range targets {
			i.throttleForwarder(target)
		}
	default:
		return false
	}
	return true
}

func (c *cluster) listNodes(matches func(*node) bool) (matching []*node) {
	for _, z := range c.zones {
		for _, n := range z.nodes {
			if matches(n) {
				matching = append(matching, n)
			}
		}
	}
	return matching
}

// selectBusiest returns the count forwarders with the most members or gateways with the most meetings, or nil if there are fewer candidates.
func selectBusiest(count int, candidates []*node) []*node {
	countLoad := func(n *node) int {
		if n.forwarder != nil {
			return countMembers(n.forwarder.load)
		}
		return len(n.gateway.meetings)
	}
	if len(candidates) < count {
		return nil
	}
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b *node) int { return cmp.Compare(countLoad(b), countLoad(a)) })[:count]
}

func (i *injection) resolveTarget() []*node {
	switch i.Target.Kind {
	case scenario.TargetPrevious:
		return i.listNodes(func(n *node) bool {
			return slices.ContainsFunc(i.faults.previousTargets, func(previous *node) bool { return previous.name == n.name })
		})
	case scenario.TargetZone:
		return slices.Clone(i.findZone(i.Target.Name).nodes)
	case scenario.TargetForwarderWithMostViewers:
		return selectBusiest(1, i.listNodes(func(n *node) bool { return n.forwarder != nil && !n.isSilent }))
	case scenario.TargetForwarderRack:
		return selectBusiest(i.RackSize, i.listNodes(func(n *node) bool { return n.forwarder != nil && !n.isSilent && n.zone.Name == i.Target.Name }))
	case scenario.TargetGatewayWithMostMeetings:
		return selectBusiest(1, i.listNodes(func(n *node) bool { return n.gateway != nil && !n.isSilent }))
	case scenario.TargetForwarderReceivingHost:
		name := i.faults.findHostForwarder(i.Target)
		return i.listNodes(func(n *node) bool { return n.name == name })
	}
	return nil
}

func (i *injection) scheduleRestart(killed ...*node) {
	if i.RestartAfter == nil {
		return
	}
	i.Schedule(*i.RestartAfter, func() {
		for _, n := range killed {
			if n.zone.isStarted && n.zone.findNode(n.name) == nil {
				n.zone.startNode(n.name, n.forwarder != nil)
			}
		}
	})
}

func (i *injection) pauseNode(target *node) {
	target.SetPaused(true)
	target.stopRenewals()
	i.Schedule(i.Duration, func() {
		target.SetPaused(false)
		// What the process had queued runs first, with an expired lease.
		target.Post(zoneLatency, target.resumeRenewals)
	})
}

func (i *injection) throttleForwarder(target *node) {
	target.SetQuota(i.FractionOfRecentUsage * target.forwarder.measureRecentUsage())
	target.NoteInput()
	i.Schedule(i.Duration, func() {
		if current := target.zone.findNode(target.name); current != nil {
			current.SetQuota(0)
			current.NoteInput()
		}
	})
}

// restartForwarders terminates count of remaining, one per interval and the busiest first.
func (i *injection) restartForwarders(remaining []*node, count int) {
	busiest := selectBusiest(1, remaining)
	if count == 0 || len(busiest) == 0 {
		return
	}
	target := busiest[0]
	i.Schedule(i.Interval, func() {
		i.restartForwarders(slices.DeleteFunc(remaining, func(other *node) bool { return other == target || other.IsKilled() }), count-1)
	})
	i.recordFault(target)
	target.forwarder.StartDraining()
	i.waitForDrain(target, i.GetTime()+i.TerminationTimeout, false)
}

// waitForDrain models SIGTERM: the process exits once it has no meeting, or is killed at deadline.
func (i *injection) waitForDrain(target *node, deadline time.Duration, isRequested bool) {
	if target.forwarder.CountMeetings() == 0 || i.GetTime() >= deadline {
		i.counters.undrainedMemberCount += countMembers(target.forwarder.CollectLoad())
		target.kill()
		i.scheduleRestart(target)
		return
	}
	if !isRequested {
		i.control.updateLeader(func(now time.Duration, leader *core.Leader) {
			isRequested = true
			leader.DrainIncarnation(now, target.registration.Incarnation)
		})
	}
	target.NoteInput()
	target.Post(drainPollInterval, func() { i.waitForDrain(target, deadline, isRequested) })
}
