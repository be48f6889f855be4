package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/provision"
)

// fenceLeaseShare is the part of a lease after which a silent node is fenced, and can no longer renew it.
const fenceLeaseShare = 0.75

var errZoneStartFailed = errors.New("the start command failed")

type zone struct {
	scenario.Zone
	cluster *cluster
	// nodes has the running processes in the order of their start.
	nodes       []*node
	gateways    []*gateway
	reportDelay time.Duration
	// isStarted is true from a successful start command until the stop.
	isStarted         bool
	startCommandCount int
}

// node is one incarnation of a forwarder or a gateway, with a model of its lease.
type node struct {
	*virtual.Process
	cluster      *cluster
	zone         *zone
	name         string
	registration *clusterpb.Node
	// Exactly one of forwarder and gateway is set.
	forwarder *forwarder
	gateway   *gateway

	leaseDuration time.Duration
	// isSilent means that the node has not renewed its lease since silenceTime.
	isSilent, isFenced bool
	silenceTime        time.Duration
}

func (z *zone) startNodes(forwarderCount int) {
	for index := range z.GatewayCount {
		z.startNode(z.getGatewayName(index), false)
	}
	z.startForwarders(0, forwarderCount)
}

func (z *zone) getGatewayName(index int) string { return fmt.Sprintf("%s-gateway-%d", z.Name, index) }

func (z *zone) getForwarderName(index int) string {
	return fmt.Sprintf("%s-forwarder-%d", z.Name, index)
}

func (z *zone) startForwarders(firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		z.startNode(z.getForwarderName(index), true)
	}
}

func (z *zone) startNode(name string, isForwarder bool) *node {
	c := z.cluster
	n := &node{Process: c.NewProcess(c.Uint64()), cluster: c, zone: z, name: name}
	incarnation, role := c.store.advanceVersion(), history.RoleGateway
	if isForwarder {
		n.leaseDuration, role = c.config.GetLeaseConfig().NodeLeaseDuration, history.RoleForwarder
		startForwarder(n, incarnation)
	} else {
		n.leaseDuration = c.config.GetLeaseConfig().GetMaxNodeLeaseDuration()
		startGateway(n)
		z.gateways = append(z.gateways, n.gateway)
	}
	n.registration.Incarnation = incarnation
	c.nodes[incarnation], z.nodes = n, append(z.nodes, n)
	c.control.registerNode(n.registration)
	c.writer.WriteRun(&history.Node{At: c.GetTime(), Name: name, Role: role, Zone: z.Name})
	return n
}

// findNode returns the running process with name, or nil.
func (z *zone) findNode(name string) *node {
	if index := slices.IndexFunc(z.nodes, func(candidate *node) bool { return candidate.name == name }); index >= 0 {
		return z.nodes[index]
	}
	return nil
}

// kill ends all nodes. The assignments keep them until the zone's lease has expired.
func (z *zone) kill() (killed []*node) {
	killed = slices.Clone(z.nodes)
	var incarnations []uint64
	for _, n := range killed {
		n.endProcess()
		incarnations = append(incarnations, n.registration.Incarnation)
	}
	remainingLease := z.cluster.config.Lease.ZoneDuration - failover.ZoneSilenceTimeout
	z.cluster.Schedule(failover.ZoneSilenceTimeout, func() { z.cluster.control.fenceZone(incarnations, remainingLease) })
	return killed
}

// runAction models an idempotent provisioner whose commands return at once.
func (z *zone) runAction(action provision.Action) error {
	c := z.cluster
	switch {
	case action.IsStart && !z.isStarted:
		c.traceEvent("start of zone %s requested", z.Name)
		if z.startCommandCount++; z.startCommandCount <= c.options.FailedZoneStartCount {
			return errZoneStartFailed
		}
		if c.counters.overflowStartCount++; c.counters.overflowStartCount == 1 {
			c.counters.firstOverflowStartTime = c.GetTime()
		}
		c.writer.WriteRun(&history.OverflowEvent{At: c.GetTime(), Zone: z.Name, Step: history.OverflowStartRequested})
		c.Schedule(c.options.Scenario.Cluster.OverflowStartupDelay, func() {
			if z.isStarted && len(z.nodes) == 0 {
				if z.startNodes(z.ForwarderCount); c.onZoneStart != nil {
					c.onZoneStart(z.Name)
				}
			}
		})
	case !action.IsStart && z.isStarted:
		c.traceEvent("zone %s stops", z.Name)
		c.counters.overflowStopCount++
		faultedMemberCount := c.counters.faultedMemberCount
		if z.kill(); c.counters.faultedMemberCount > faultedMemberCount {
			c.addViolation("zone %s was stopped while it had members", z.Name)
		}
	}
	z.isStarted = action.IsStart
	return nil
}

// HoldsLease implements forwarder.Lease.
func (n *node) HoldsLease() bool {
	return !n.IsKilled() && (!n.isSilent || n.GetTime() < n.silenceTime+n.leaseDuration)
}

// ReportFailedPath has no effect, because the model has no fault that only such reports would reveal.
func (n *node) ReportFailedPath(lease.Path) {}

// stopRenewals starts the failure detection. The last renewal was up to one renewal interval ago.
func (n *node) stopRenewals() {
	if n.isSilent {
		return
	}
	c := n.cluster
	silenceTime := c.GetTime() - time.Duration(c.random.Int64N(int64(c.config.GetLeaseConfig().GetNodeRenewalInterval())))
	n.isSilent, n.silenceTime = true, silenceTime
	c.Schedule(silenceTime+time.Duration(fenceLeaseShare*float64(n.leaseDuration))-c.GetTime(), func() {
		if n.isSilent && n.silenceTime == silenceTime {
			c.traceEvent("%s is fenced", n.name)
			n.isFenced = true
			c.control.fenceNodes([]uint64{n.registration.Incarnation}, silenceTime+n.leaseDuration-c.GetTime())
		}
	})
}

// resumeRenewals renews the lease or, after a fence, replaces the node with a new incarnation.
func (n *node) resumeRenewals() {
	if !n.isFenced {
		n.isSilent = false
	} else if !n.IsKilled() {
		n.endProcess()
		n.zone.startNode(n.name, n.forwarder != nil).SetQuota(n.GetQuota())
	}
}

func (n *node) kill() {
	n.endProcess()
	n.stopRenewals()
}

func (n *node) endProcess() {
	if n.IsKilled() {
		return
	}
	n.Kill()
	delete(n.cluster.nodes, n.registration.Incarnation)
	n.zone.nodes = slices.DeleteFunc(n.zone.nodes, func(other *node) bool { return other == n })
	if n.forwarder != nil {
		n.forwarder.releaseResources()
	} else {
		n.zone.gateways = slices.DeleteFunc(n.zone.gateways, func(other *gateway) bool { return other == n.gateway })
		n.cluster.connections.breakConnections(n.gateway)
		for _, link := range ordered.Entries(n.gateway.links) {
			link.closeStream()
		}
	}
}
