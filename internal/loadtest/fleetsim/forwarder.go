package fleetsim

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/admission"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

// cpuFactorOfEgressLimit is how many times its egress limit a forwarder's CPU could send.
const cpuFactorOfEgressLimit = 3

type forwarder struct {
	registration *clusterpb.Node
	zone         *zone
	// nominalKbps is the true capacity without a throttle. capacityKbps is the one that admission uses.
	nominalKbps, capacityKbps int64
	// processor is nil unless the CPU, not an egress limit, bounds the capacity.
	processor *processor
	// throttledKbps is the capacity during a CPU throttle, else zero.
	throttledKbps int64
	kbps          int64
	memberCount   int
	usages        []*usage
	// shedSeconds is the integral over time of the share of the load that exceeds the true capacity.
	shedSeconds float64

	isDead, isTerminating, isChanged, wasOverloaded, wasFull bool
}

// usage is the load of one meeting on one forwarder.
type usage struct {
	meeting     *meeting
	forwarder   *forwarder
	memberCount int
	kbps        int64
}

func (s *simulation) newForwarder(target *zone, name string) *forwarder {
	limitKbps := int64(s.cluster.Forwarder.EgressLimitMbps * 1000)
	created := &forwarder{zone: target, nominalKbps: limitKbps, capacityKbps: limitKbps}
	if limitKbps == 0 {
		created.processor = newProcessor(s.options.Scenario.Cluster.CoresPerForwarder, s.random)
		created.nominalKbps, created.capacityKbps = created.processor.capacityKbps, created.processor.estimateCapacityKbps()
	}
	created.registration = &clusterpb.Node{
		Role: clusterpb.NodeRole_NODE_ROLE_FORWARDER, Name: name, Zone: target.Name, CapacityKbps: uint64(created.capacityKbps),
	}
	return created
}

// hasCapacity applies the forwarder's admission limit, which the meeting's guaranteedKbps may exceed.
func (s *simulation) hasCapacity(target *forwarder, member *session, guaranteedKbps int64) bool {
	limitKbps, kbps := float64(target.capacityKbps), member.layout.kbps
	if !member.isInRoster {
		limitKbps *= 1 - s.cluster.Placement.FailoverReserve
	}
	if float64(target.kbps+kbps) <= limitKbps || s.options.HasNoAdmissionLimit {
		return true
	}
	if member.meeting.getKbpsOn(target)+kbps <= guaranteedKbps && float64(target.kbps+kbps) <= admission.MaxOvercommitFactor*limitKbps {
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
	if target.processor != nil {
		target.processor.handshakeCount += max(sign, 0)
	} else if target.kbps > target.nominalKbps && s.options.HasNoAdmissionLimit && !target.wasOverloaded {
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
		if reporter.isDead {
			continue
		}
		load := s.measureLoad(reporter)
		loads[reporter.zone] = append(loads[reporter.zone], load)
		if load.Shedding || reporter.processor != nil {
			s.markChanged(reporter)
		}
		if load.Shedding {
			s.callLeader(func(leader *core.Leader) { leader.RelieveForwarder(s.now, load) })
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

// measureLoad closes one report interval of the forwarder.
func (s *simulation) measureLoad(f *forwarder) *clusterpb.ForwarderLoad {
	trueKbps := cmp.Or(f.throttledKbps, f.nominalKbps)
	load := &clusterpb.ForwarderLoad{
		Incarnation: f.registration.Incarnation, CommittedKbps: uint64(f.kbps),
		MeasuredKbps: uint64(min(f.kbps, trueKbps)), Shedding: f.kbps > trueKbps, Draining: f.isTerminating,
		LoopUtilization: min(1, float32(f.kbps)/float32(cmp.Or(f.throttledKbps, cpuFactorOfEgressLimit*f.nominalKbps))),
		Meetings:        make([]*clusterpb.MeetingLoad, len(f.usages)),
	}
	f.capacityKbps = trueKbps
	if f.processor != nil {
		measured := f.processor.measureLoad(f.kbps, trueKbps, s.random)
		f.capacityKbps, load.Shedding, load.LoopUtilization = f.processor.estimateCapacityKbps(), measured.Shedding, float32(measured.Utilization)
	}
	load.CapacityKbps = uint64(f.capacityKbps)
	if f.kbps > trueKbps {
		f.shedSeconds += (1 - float64(trueKbps)/float64(f.kbps)) * reportInterval.Seconds()
		s.tally.maxShedSeconds = max(s.tally.maxShedSeconds, f.shedSeconds)
	}
	for index, entry := range f.usages {
		load.Meetings[index] = &clusterpb.MeetingLoad{MeetingId: entry.meeting.id, MemberCount: uint32(entry.memberCount), CommittedKbps: uint64(entry.kbps)}
	}
	return load
}
