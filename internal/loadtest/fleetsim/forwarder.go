package fleetsim

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
)

const (
	// coreDeviation is the relative standard deviation of the CPU's speed between
	// forwarders, and intervalDeviation that between report intervals.
	coreDeviation, intervalDeviation = 0.05, 0.14
	// unpinnedCoreCount is the size of a forwarder whose scenario sets none.
	unpinnedCoreCount = 32
)

type forwarder struct {
	registration *clusterpb.Node
	zone         *zone
	// budget is the production one. truth knows the machine exactly, and is never calibrated.
	budget, truth *budget.Budget
	options       budget.Options
	// kbps is the committed cost, and nominalKbps the capacity without a throttle, as truth counts them.
	kbps, nominalKbps int64
	// throttledKbps is the capacity during a CPU throttle, else zero.
	throttledKbps int64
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
	cost        budget.Cost
}

func (s *simulation) newForwarder(target *zone, name string) *forwarder {
	coreCount := cmp.Or(s.options.Scenario.Cluster.CoresPerForwarder, unpinnedCoreCount)
	options := budget.Options{
		LoopCount: coreCount, CoreCount: float64(coreCount), CostFactor: 1,
		EgressKbps: int64(s.cluster.Forwarder.EgressLimitMbps * 1000), FailoverReserve: s.cluster.Placement.FailoverReserve,
	}
	created := &forwarder{zone: target, budget: budget.New(options), options: options}
	created.options.CostFactor += coreDeviation * s.random.NormFloat64()
	created.truth = budget.New(created.options)
	created.nominalKbps = created.truth.GetCapacityKbps()
	created.registration = &clusterpb.Node{
		Role: clusterpb.NodeRole_NODE_ROLE_FORWARDER, Name: name, Zone: target.Name, CapacityKbps: uint64(created.budget.GetCapacityKbps()),
	}
	return created
}

// hasCapacity asks the forwarder's budget, and charges nothing.
func (s *simulation) hasCapacity(target *forwarder, member *session) bool {
	kind, trial := budget.KindRunningMeeting, *target.budget
	if member.isInRoster {
		kind = budget.KindRehoming
	} else if len(member.meeting.members) == 0 {
		kind = budget.KindNewMeeting
	}
	if s.options.HasNoAdmissionLimit || trial.Admit(kind, member.layout.cost) == nil {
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
	previous := current.cost
	if current.cost = previous.Add(member.layout.cost); sign < 0 {
		current.cost = previous.Subtract(member.layout.cost)
	}
	target.budget.ReplaceCost(previous, current.cost)
	current.memberCount, target.memberCount = current.memberCount+sign, target.memberCount+sign
	target.kbps = target.truth.ConvertToKbps(budget.Cost{Full: target.budget.GetCommitted().Full})
	if current.memberCount == 0 {
		isCurrent := func(candidate *usage) bool { return candidate == current }
		owner.usages, target.usages = slices.DeleteFunc(owner.usages, isCurrent), slices.DeleteFunc(target.usages, isCurrent)
	}
	if target.kbps > target.nominalKbps && s.options.HasNoAdmissionLimit && !target.wasOverloaded {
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
		if load.Shedding || reporter.options.EgressKbps == 0 {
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
	if f.options.EgressKbps == 0 {
		s.calibrateBudget(f)
	}
	load := &clusterpb.ForwarderLoad{
		Incarnation: f.registration.Incarnation, CapacityKbps: uint64(f.budget.GetCapacityKbps()), MeasuredKbps: uint64(min(f.kbps, trueKbps)),
		Shedding: f.kbps > trueKbps, Starved: f.kbps > trueKbps && f.throttledKbps > 0, Draining: f.isTerminating,
		Meetings: make([]*clusterpb.MeetingLoad, len(f.usages)),
	}
	if f.kbps > trueKbps {
		f.shedSeconds += (1 - float64(trueKbps)/float64(f.kbps)) * reportInterval.Seconds()
		s.tally.maxShedSeconds = max(s.tally.maxShedSeconds, f.shedSeconds)
	}
	for index, entry := range f.usages {
		kbps := uint64(f.budget.ConvertToKbps(entry.cost))
		load.Meetings[index] = &clusterpb.MeetingLoad{MeetingId: entry.meeting.id, MemberCount: uint32(entry.memberCount), CommittedKbps: kbps}
		load.CommittedKbps += kbps
	}
	return load
}

// calibrateBudget passes on the noisy CPU time of an interval in which all committed work was delivered.
func (s *simulation) calibrateBudget(f *forwarder) {
	loop := budget.LoopSample{WorkCores: f.budget.GetCommitted().Full.CPUTime.Seconds() / f.options.CoreCount}
	usedCores := f.options.CoreCount * loop.ComputeUsedCores(f.options.CostFactor) * (1 + intervalDeviation*s.random.NormFloat64())
	f.budget.Calibrate(budget.Sample{
		Duration: reportInterval, UsedCores: usedCores, CoreCount: f.options.CoreCount, Loops: slices.Repeat([]budget.LoopSample{loop}, f.options.LoopCount),
	})
}
