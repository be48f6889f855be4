// Package budget decides what a forwarder can carry. It has no I/O and no clock.
//
// A [Budget] sums the [Cost] of everything admitted, and compares it with a capacity
// that only delivered work calibrates. Every [Kind] of admission keeps the base cost
// within the capacity, with slack. All but re-homing also keep the full cost within
// it, and leave the fleet's [Reserve] free.
package budget

import (
	"fmt"
	"math"
	"time"
)

const (
	// cpuShare is the part of the CPU that is capacity, also after the failures that the Reserve covers. A loop with
	// less idle time is late after each keyframe, and its viewers' base layers have no time left for a repair.
	cpuShare = 0.88
	// failoverSlowdown is the factor by which the load of a failover raises the survivors' cost factor: 5 to 15% on real processes.
	failoverSlowdown = 1.1
	// Base costs may fill these parts of the CPU and of the egress limit. Nothing can be
	// shed beyond them, so the rest must hold keyframes, repairs, handshakes and a CPU that becomes slower.
	// After one failure and with the default Options.FailoverReserve, the active base costs fit a CPU that is 30% slower.
	baseCPUShare, baseEgressShare = 0.85, 0.85
	// surgeSlack is kept free per unit of idle CPU time. When all cameras come on at once,
	// their first keyframes and subscriptions exceed their steady cost for some seconds.
	surgeSlack = 0.17
	// Idle costs may use the CPU time beyond baseCPUShare. A larger surge needs more of that time for its keyframes,
	// so this credit falls to zero at an idle share of uncreditedIdleShare.
	uncreditedIdleShare = 0.75
	// minBaseReserve is kept from joins in a fleet of any size.
	minBaseReserve = 0.15
	// maxBaseReserve bounds the reserve for several failures, each of which counts as that of the largest forwarder.
	maxBaseReserve = 0.75
	// referenceCoreKbps expresses CPU time as the egress that a school's mix of layouts reaches with it.
	referenceCoreKbps = 2_000_000
	// No capacity is kept for a failure that leaves fewer than minSurvivorCount forwarders.
	minSurvivorCount = 2
)

// Kind selects the invariants of an admission.
type Kind int

const (
	// KindNewMeeting is the first member of a meeting.
	KindNewMeeting Kind = iota
	// KindRunningMeeting is a further member, or a member's larger layout. Its full cost may use half of
	// Options.FailoverReserve, so that it rarely needs a relay, and Reserve.ExtraShare.
	KindRunningMeeting
	// KindRehoming is a member that changes its forwarder, after a failure or in a planned move.
	// It needs only its base cost, and may use the Reserve.
	KindRehoming
	// KindPreemptible is a member without media whom every forwarder has refused as KindRehoming. It may also
	// use idle reservations, and must give way if NeedsPreemption.
	KindPreemptible
)

func (k Kind) isJoin() bool { return k < KindRehoming }

// Reserve is the capacity that each forwarder keeps for the members of a failed one.
type Reserve struct {
	// BaseShare is the share that stays free of the limits of base costs, and of the CPU limit of full costs.
	BaseShare float64
	// ExtraShare changes the limits of running meetings. It is positive after a failure, so that they may grow
	// as if the failed forwarder still ran. It is negative while other forwarders hold more than their capacity.
	ExtraShare float64
	// IsSingleForwarder means that nobody can re-home to the forwarder, so only its egress and its idle CPU time need minBaseReserve.
	IsSingleForwarder bool
}

func (r Reserve) isInUse() bool { return r.ExtraShare > 0 }

// GetKeptBaseShare returns the share of the limit of base costs that joins leave free.
func (r Reserve) GetKeptBaseShare() float64 { return max(r.BaseShare, minBaseReserve) }

// ComputeBaseReserve returns the Reserve.BaseShare with which the base cost of any failureCount of forwarderCount forwarders fits on the others.
func ComputeBaseReserve(failureCount, forwarderCount int, largestCapacityKbps, totalCapacityKbps int64) float64 {
	if failureCount = min(failureCount, forwarderCount-minSurvivorCount); failureCount <= 0 {
		return 0
	}
	largestShare := float64(largestCapacityKbps) / float64(totalCapacityKbps)
	return max(min(float64(failureCount)*largestShare, maxBaseReserve), largestShare)
}

// Options configures New.
type Options struct {
	LoopCount int
	// CoreCount is that of the first Sample.
	CoreCount float64
	// CostFactor is the CPU time that this machine needs for one second of the reference core, as measured at the start.
	CostFactor float64
	// EgressKbps is the egress limit, or zero for none.
	EgressKbps int64
	// FailoverReserve is a share of both limits that stays free besides the Reserve.
	FailoverReserve float64
}

// Budget is the state of one forwarder. It is not safe for concurrent use.
type Budget struct {
	options   Options
	committed Cost
	reserve   Reserve
	// idle is the part of committed that is reserved for cameras that are off, and for their tiles.
	idle Cost
	// peakIdleCPUTime is the recent maximum of idle.Base.CPUTime, which keeps a surge from releasing its own slack.
	peakIdleCPUTime time.Duration
	// previousActiveCPUTime is the full cost without its idle part at the last Sample.
	previousActiveCPUTime time.Duration
	// joinCostFactor is the cost factor of base costs at the latest join, when the Reserve was last known to be free.
	joinCostFactor float64
	// joinIdleCredit is the result of computeIdleCredit at that join.
	joinIdleCredit float64
	// speakerCPUTime is the part of committed.Base that receives enhancement layers.
	speakerCPUTime time.Duration
	isBaseOnly     bool
	processor
	// handshakeEndTime is when the handshakes of all admissions will have had their CPU time.
	handshakeEndTime time.Duration
}

// New returns the budget of an idle forwarder.
func New(options Options) *Budget {
	return &Budget{options: options, joinCostFactor: options.CostFactor, processor: newProcessor(options)}
}

// SetReserve applies the reserve of an assignment.
func (b *Budget) SetReserve(reserve Reserve) { b.reserve = reserve }

// Admit adds cost if the invariants of kind hold with it. Otherwise the error names the exceeded limit.
func (b *Budget) Admit(kind Kind, cost Cost) error {
	limit, total := b.computeLimit(kind), b.committed.Add(cost)
	required := total
	if kind == KindPreemptible {
		required = total.Subtract(b.idle)
	}
	err := checkResources("base", required.Base, cost.Base, limit.Base)
	if err == nil && kind.isJoin() {
		err = checkResources("full-quality", total.Full, cost.Full, limit.Full)
	}
	if err != nil {
		return err
	}
	if b.committed = total; kind.isJoin() && cost.Base.CPUTime > 0 && !b.reserve.isInUse() {
		b.joinCostFactor, b.joinIdleCredit = b.base.costFactor, b.computeIdleCredit()
	}
	return nil
}

// checkResources passes a resource of which nothing is added, however much of it is in use.
func checkResources(name string, total, added, limit Resources) error {
	switch {
	case added.Kbps > 0 && total.Kbps > limit.Kbps:
		return fmt.Errorf("the %s egress would be %d of %d kbps", name, total.Kbps, limit.Kbps)
	case added.CPUTime > 0 && total.CPUTime > limit.CPUTime:
		return fmt.Errorf("the %s CPU time would be %d of %d ms per second", name, total.CPUTime.Milliseconds(), limit.CPUTime.Milliseconds())
	}
	return nil
}

// ReplaceCost changes a cost that cannot be refused: a release, or a measured relay rate.
func (b *Budget) ReplaceCost(previous, next Cost) {
	b.committed = b.committed.Subtract(previous).Add(next)
}

// GetCommitted returns the sum of all costs.
func (b *Budget) GetCommitted() Cost { return b.committed }

func (b *Budget) computeLimit(kind Kind) Cost {
	// The reserve was promised at the speed of the latest join. If the CPU has become slower since, that takes the slack.
	slowdownFactor := max(b.base.costFactor/b.joinCostFactor, 1)
	// The same holds for cameras that have come on since.
	idleCredit := b.computeIdleCredit()
	rehomingCPUShare, joinCPUShare := min(baseCPUShare*slowdownFactor/(1-max(idleCredit, b.joinIdleCredit)), 1), baseCPUShare/(1-idleCredit)
	usableShare, joinLevel, fullCPUShare := 1-b.options.FailoverReserve, 1.0, cpuShare
	switch kind {
	case KindRunningMeeting:
		usableShare, joinLevel = ComputeRunningShare(b.options.FailoverReserve), 1+b.reserve.ExtraShare
		if b.reserve.isInUse() {
			// The load of a failover raises the cost factor. That must not refuse the population that was admitted before it.
			joinCPUShare = min(rehomingCPUShare, joinCPUShare/(1-b.options.FailoverReserve))
			fullCPUShare *= min(slowdownFactor, computeFailoverSlowdown(b.reserve.BaseShare))
		}
	case KindRehoming:
		return Cost{Base: b.computeBaseLimit(rehomingCPUShare/b.computeSurgeFactor(), baseEgressShare)}
	case KindPreemptible:
		// Only load shows that a shortage has ended, and these members give way again if it has not.
		current := *b
		current.deniedShare = b.recentDeniedShare
		return Cost{Base: current.computeBaseLimit(min(baseCPUShare*slowdownFactor, 1), baseEgressShare)}
	}
	computeBaseShare := func(keptShare float64) float64 {
		return (1 - b.options.FailoverReserve) * min(joinLevel*(1-keptShare), 1)
	}
	keptCPUShare, fullShare := b.reserve.GetKeptBaseShare(), usableShare*joinLevel
	fullIdleCredit := min(float64(b.idle.Full.CPUTime)/float64(max(b.committed.Full.CPUTime, 1)), idleCredit)
	if b.reserve.IsSingleForwarder {
		keptCPUShare *= b.computeIdleShare()
	}
	return Cost{
		Base: b.computeBaseLimit(computeBaseShare(keptCPUShare)*joinCPUShare/b.computeSurgeFactor(), computeBaseShare(b.reserve.GetKeptBaseShare())*baseEgressShare),
		Full: b.scaleSupply(b.full, fullShare*fullCPUShare*computeSurvivorFactor(b.reserve.BaseShare, b.options.FailoverReserve)/(1-fullIdleCredit), fullShare),
	}
}

// ComputeRunningShare returns the share of the capacity that members of running meetings may fill.
func ComputeRunningShare(failoverReserve float64) float64 { return 1 - failoverReserve/2 }

// computeSurvivorFactor lowers the CPU limit of full costs so that running meetings leave baseShare of the capacity
// free. The survivors of a failure would otherwise stay saturated, because a loop sheds layers only once it is late.
func computeSurvivorFactor(baseShare, failoverReserve float64) float64 {
	return min((1-baseShare)/ComputeRunningShare(failoverReserve), 1) / computeFailoverSlowdown(baseShare)
}

// computeFailoverSlowdown returns failoverSlowdown, or 1 in a fleet that keeps no capacity for a failure.
func computeFailoverSlowdown(baseShare float64) float64 {
	if baseShare == 0 {
		return 1
	}
	return failoverSlowdown
}

// computeSurgeFactor returns the CPU time of the base layers during a surge of cameras, as a multiple of their cost.
func (b *Budget) computeSurgeFactor() float64 {
	return 1 + surgeSlack*b.computeIdleShare()
}

// computeIdleCredit returns the share of the committed base cost that the CPU limits omit because it is idle. The
// slack beyond baseCPUShare then holds either these cameras or a slower CPU. After both and a failure, members re-home as KindPreemptible.
func (b *Budget) computeIdleCredit() float64 {
	slackShare := (1 - baseCPUShare) * max(1-b.computeIdleShare()/uncreditedIdleShare, 0)
	return min(float64(b.idle.Base.CPUTime)/float64(max(b.committed.Base.CPUTime, 1)), slackShare)
}

// computeIdleShare returns the share of the committed base cost that has recently been idle.
func (b *Budget) computeIdleShare() float64 {
	idleCPUTime := max(b.idle.Base.CPUTime, b.peakIdleCPUTime)
	return min(float64(idleCPUTime)/float64(max(b.committed.Base.CPUTime, 1)), 1)
}

func (b *Budget) scaleSupply(calibrated calibration, cpuFactor, egressFactor float64) Resources {
	supply := Resources{time.Duration(cpuFactor * b.computeReferenceCores(calibrated) * float64(time.Second)), math.MaxInt64}
	if b.options.EgressKbps > 0 {
		supply.Kbps = int64(egressFactor * float64(b.options.EgressKbps))
	}
	return supply
}

// GetCapacityKbps returns the capacity that the forwarder expects to have once it is full, in the unit of ConvertToKbps.
func (b *Budget) GetCapacityKbps() int64 {
	capacity := b.scaleSupply(b.full, cpuShare*b.predictSpeedup(), 1)
	return max(min(capacity.Kbps, ConvertCPUToKbps(capacity.CPUTime)), 1)
}

// GetLoopKbps returns the media rate that saturates the CPU of one loop.
func (b *Budget) GetLoopKbps() int64 {
	return int64(referenceCoreKbps * b.computeReferenceCores(b.base) / float64(b.options.LoopCount))
}

// ConvertToKbps returns cost as the one number on which placement works: the egress that would use the same share
// of its limit as the scarcest resource does. Costs that sum to the capacity less FailoverReserve are all admitted.
func (b *Budget) ConvertToKbps(cost Cost) int64 {
	limit, speedup := b.computeLimit(KindNewMeeting), b.predictSpeedup()
	computeShare := func(used, limit Resources) float64 {
		return max(float64(used.CPUTime)/speedup/float64(max(limit.CPUTime, 1)), float64(used.Kbps)/float64(max(limit.Kbps, 1)))
	}
	share := max(computeShare(cost.Base, limit.Base), computeShare(cost.Full, limit.Full))
	return int64(math.Round(share * (1 - b.options.FailoverReserve) * float64(b.GetCapacityKbps())))
}

// ConvertCPUToKbps returns the egress that a school's mix of layouts reaches with cpuTime per second of the reference core.
func ConvertCPUToKbps(cpuTime time.Duration) int64 {
	return int64(cpuTime.Seconds() * referenceCoreKbps)
}
