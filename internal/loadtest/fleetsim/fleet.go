package fleetsim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/provision"
)

type fleet struct {
	zones []*zone
	// forwarders holds the running processes, in order of registration.
	forwarders    []*forwarder
	byIncarnation map[uint64]*forwarder
	// changed holds the forwarders whose next report differs from their last.
	changed []*forwarder
}

type zone struct {
	scenario.Zone
	index       int
	gateways    []*clusterpb.Node
	reportDelay time.Duration
	// isStarted is true from the start request until the stop.
	isStarted bool
}

func (s *simulation) startFleet() {
	s.fleet.byIncarnation = map[uint64]*forwarder{}
	for _, settings := range s.options.Scenario.Cluster.Zones {
		scale := func(count int) int { return int(math.Round(float64(count) * s.options.FleetScale)) }
		settings.ForwarderCount, settings.InitialForwarderCount = scale(settings.ForwarderCount), scale(settings.InitialForwarderCount)
		added := &zone{Zone: settings, index: len(s.fleet.zones), reportDelay: s.options.Scenario.Cluster.LoadReportDelay}
		s.fleet.zones = append(s.fleet.zones, added)
		if settings.Role == scenario.RoleHome {
			added.isStarted = true
			s.startZone(added, settings.InitialForwarderCount)
			s.schedule(settings.RemainingForwardersStart, func() { s.startForwarders(added, settings.InitialForwarderCount, settings.ForwarderCount) })
		}
	}
}

func (s *simulation) findZone(name string) *zone {
	return s.fleet.zones[slices.IndexFunc(s.fleet.zones, func(candidate *zone) bool { return candidate.Name == name })]
}

func (s *simulation) startZone(target *zone, forwarderCount int) {
	for index := range cmp.Or(target.GatewayCount, defaultGatewayCount) {
		s.startGateway(target, fmt.Sprintf("%s-gateway-%d", target.Name, index+1))
	}
	s.startForwarders(target, 0, forwarderCount)
}

func (s *simulation) startGateway(target *zone, name string) {
	registration := &clusterpb.Node{Role: clusterpb.NodeRole_NODE_ROLE_GATEWAY, Name: name, Zone: target.Name}
	target.gateways = append(target.gateways, registration)
	s.registerNode(registration)
}

func (s *simulation) startForwarders(target *zone, firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		s.startForwarder(target, fmt.Sprintf("%s-forwarder-%d", target.Name, index+1))
	}
}

func (s *simulation) startForwarder(target *zone, name string) {
	started := s.newForwarder(target, name)
	s.registerNode(started.registration)
	s.fleet.forwarders = append(s.fleet.forwarders, started)
	s.fleet.byIncarnation[started.registration.Incarnation] = started
}

// killNodes ends the matching forwarders and gateways. Their members wait for a new assignment.
func (s *simulation) killNodes(matches func(*clusterpb.Node) bool, expiryTime time.Duration) (killed []*clusterpb.Node) {
	s.fleet.forwarders = slices.DeleteFunc(s.fleet.forwarders, func(candidate *forwarder) bool {
		if candidate.isDead = matches(candidate.registration); candidate.isDead {
			killed = append(killed, candidate.registration)
			s.tally.faultedMemberCount += candidate.memberCount
		}
		return candidate.isDead
	})
	for _, candidate := range s.fleet.zones {
		candidate.gateways = slices.DeleteFunc(candidate.gateways, func(gateway *clusterpb.Node) bool {
			if matches(gateway) {
				killed = append(killed, gateway)
			}
			return matches(gateway)
		})
	}
	incarnations := make([]uint64, len(killed))
	for index, registration := range killed {
		incarnations[index] = registration.Incarnation
	}
	s.detectFailures(incarnations, expiryTime)
	return killed
}

func (s *simulation) restartNodes(registrations []*clusterpb.Node) {
	for _, registration := range registrations {
		switch target := s.findZone(registration.Zone); {
		case !target.isStarted:
		case registration.Role == clusterpb.NodeRole_NODE_ROLE_GATEWAY:
			s.startGateway(target, registration.Name)
		default:
			s.startForwarder(target, registration.Name)
		}
	}
}

// runZoneAction models an idempotent provisioner whose commands return at once.
func (s *simulation) runZoneAction(leader *core.Leader, action provision.Action) {
	target := s.findZone(action.Zone)
	if action.IsStart && !target.isStarted {
		s.tally.overflowStartCount, s.tally.firstOverflowStartAt = s.tally.overflowStartCount+1, cmp.Or(s.tally.firstOverflowStartAt, s.now)
		s.schedule(s.options.Scenario.Cluster.OverflowStartupDelay, func() { s.startZone(target, target.ForwarderCount) })
	} else if !action.IsStart && target.isStarted {
		s.tally.overflowStopCount++
		faultedMemberCount := s.tally.faultedMemberCount
		s.killNodes(func(registration *clusterpb.Node) bool { return registration.Zone == target.Name }, zoneExpiryTime)
		if s.tally.faultedMemberCount > faultedMemberCount {
			s.addViolation("zone %s was stopped while it had members", target.Name)
		}
	}
	target.isStarted = action.IsStart
	s.schedule(callLatency, func() {
		if s.control.leader == leader {
			s.callLeader(func(leader *core.Leader) { leader.CompleteZoneAction(s.now, action, nil) })
		}
	})
}
