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

type forwarder struct {
	registration *clusterpb.Node
	zone         *zone
	// capacityKbps is below the registered capacity during a CPU throttle.
	capacityKbps int64
	kbps         int64
	memberCount  int
	usages       []*usage

	isDead, isTerminating, isChanged, wasOverloaded, wasFull bool
}

// usage is the load of one meeting on one forwarder.
type usage struct {
	meeting     *meeting
	forwarder   *forwarder
	memberCount int
	kbps        int64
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
	capacityKbps := cmp.Or(int64(s.options.Scenario.Cluster.ForwarderEgressLimitMbps*1000), defaultForwarderKbps)
	started := &forwarder{zone: target, capacityKbps: capacityKbps, registration: &clusterpb.Node{
		Role: clusterpb.NodeRole_NODE_ROLE_FORWARDER, Name: name, Zone: target.Name, CapacityKbps: uint64(capacityKbps),
	}}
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
		s.tally.overflowStartCount++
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

// hasCapacity applies the forwarder's admission limit.
func (s *simulation) hasCapacity(target *forwarder, kbps int64, isRehoming bool) bool {
	limitKbps := float64(target.capacityKbps)
	if !isRehoming {
		limitKbps *= 1 - s.cluster.Placement.FailoverReserve
	}
	if float64(target.kbps+kbps) <= limitKbps || s.options.HasNoAdmissionLimit {
		return true
	}
	if !target.wasFull {
		target.wasFull = true
		s.tally.fullForwarderCount++
	}
	return false
}

// addUsage changes a meeting's load on a forwarder by one member, with sign 1 or -1.
func (s *simulation) addUsage(target *forwarder, member *session, sign int) {
	owner := member.meeting
	current := owner.findUsage(target)
	if current == nil {
		current = &usage{meeting: owner, forwarder: target}
		owner.usages, target.usages = append(owner.usages, current), append(target.usages, current)
	}
	current.memberCount, current.kbps = current.memberCount+sign, current.kbps+int64(sign)*member.layout.kbps
	target.memberCount, target.kbps = target.memberCount+sign, target.kbps+int64(sign)*member.layout.kbps
	if current.memberCount == 0 {
		isCurrent := func(candidate *usage) bool { return candidate == current }
		owner.usages, target.usages = slices.DeleteFunc(owner.usages, isCurrent), slices.DeleteFunc(target.usages, isCurrent)
	}
	if target.kbps > int64(target.registration.CapacityKbps) && !target.wasOverloaded {
		target.wasOverloaded = true
		s.tally.overloadedForwarderCount++
	}
	s.markChanged(target)
}

func (s *simulation) markChanged(target *forwarder) {
	if !target.isChanged {
		target.isChanged = true
		s.fleet.changed = append(s.fleet.changed, target)
	}
}

// sendReports omits reports that equal their predecessors, which keeps a quiet hour cheap.
func (s *simulation) sendReports() {
	changed := s.fleet.changed
	s.fleet.changed = nil
	loads := map[*zone][]*clusterpb.ForwarderLoad{}
	for _, reporter := range changed {
		reporter.isChanged = false
		if load := reporter.buildLoad(); !reporter.isDead {
			loads[reporter.zone] = append(loads[reporter.zone], load)
			if load.Shedding {
				s.markChanged(reporter)
				s.callLeader(func(leader *core.Leader) { leader.RelieveForwarder(s.now, load) })
			}
		}
	}
	for _, source := range s.fleet.zones {
		if zoneLoads, delay := loads[source], source.reportDelay; len(zoneLoads) > 0 {
			s.schedule(delay+callLatency, func() {
				s.callLeader(func(leader *core.Leader) {
					for _, load := range zoneLoads {
						leader.ApplyLoad(s.now, load.Incarnation, delay, &clusterpb.LoadReport{Forwarder: load})
					}
				})
			})
		}
	}
}

// getCPUCapacityKbps models a CPU that carries twice the egress limit unless it is throttled.
func (f *forwarder) getCPUCapacityKbps() int64 {
	if f.capacityKbps < int64(f.registration.CapacityKbps) {
		return f.capacityKbps
	}
	return 2 * f.capacityKbps
}

func (f *forwarder) buildLoad() *clusterpb.ForwarderLoad {
	load := &clusterpb.ForwarderLoad{
		Incarnation: f.registration.Incarnation, CapacityKbps: uint64(f.capacityKbps), CommittedKbps: uint64(f.kbps),
		MeasuredKbps: uint64(min(f.kbps, f.capacityKbps)), Shedding: f.kbps > f.capacityKbps, Draining: f.isTerminating,
		LoopUtilization: min(1, float32(f.kbps)/float32(f.getCPUCapacityKbps())),
		Meetings:        make([]*clusterpb.MeetingLoad, len(f.usages)),
	}
	for index, entry := range f.usages {
		load.Meetings[index] = &clusterpb.MeetingLoad{MeetingId: entry.meeting.id, MemberCount: uint32(entry.memberCount), CommittedKbps: uint64(entry.kbps)}
	}
	return load
}
