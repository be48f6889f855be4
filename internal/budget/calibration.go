package budget

import (
	"math"
	"time"
)

const (
	// From batchedLoad on, a loop's CPU time is proportional to its work. Below it, wake-ups and smaller batches add an overhead
	// that rises linearly to maxOverhead of the core, but at most to maxOverheadRatio times the load (journal/full-cpu-admission.md).
	batchedLoad, maxOverhead, maxOverheadRatio = 0.7, 0.24, 1.25
	// saturatingWorkCores is the work that fills the reference core.
	saturatingWorkCores = 0.8
	// A sample weighs its duration times its load beyond minLoad, below which the overhead hides the cost of the work.
	// The measurement at the start has initialWeight, and maxWeight is the memory: 16 s at half load.
	minLoad       = 0.25
	initialWeight = 100 * time.Millisecond
	maxWeight     = 4 * time.Second
	// recentMemory is the time constant of processor.recentCostFactor.
	recentMemory = time.Second
	// A forwarder is starved if a loop that lacks time is busy beyond saturatedUtilization,
	// while the process gets the CPU for less than starvedCPUShare of its loops' busy time.
	saturatedUtilization = 0.75
	starvedCPUShare      = 0.7
	// stallRecoveryTime is how long a single stall can keep a loop shedding and its smoothed utilization high.
	stallRecoveryTime = time.Second
	// surgeMemory is the time constant with which the slack for a surge is released once the cameras are on.
	surgeMemory = 30 * time.Second
	// RecoveryTime is how long a starved forwarder needs to count on all its cores again. Once it is relieved, it cannot see the cause.
	RecoveryTime = 30 * time.Second
	// preemptibleRecoveryTime replaces RecoveryTime for members whom no other forwarder takes.
	preemptibleRecoveryTime = 6 * time.Second
)

// Sample is one measurement interval of a forwarder.
type Sample struct {
	Duration time.Duration
	// UsedCores is the CPU time per second of all threads of the process.
	UsedCores float64
	// CoreCount is the CPU time per second that the process may use. A quota can make it a fraction.
	CoreCount float64
	Loops     []LoopSample
}

// LoopSample is the part of a Sample that one event loop measures.
type LoopSample struct {
	// WorkCores is Work.ComputeCPUTime per second.
	WorkCores float64
	// TransientCores is the part of WorkCores that a full loop does not have: handshakes and proactive retransmissions.
	TransientCores float64
	// Utilization is the share of time in which the loop was working or was denied the CPU.
	Utilization float64
	// IsShedding means that the loop withholds enhancement layers.
	IsShedding bool
	// MayHaveStalled means that the loop has not itself measured a lack of CPU time beyond a single stall.
	MayHaveStalled bool
}

// ComputeUsedCores returns the share of a core with costFactor that the loop takes.
func (l LoopSample) ComputeUsedCores(costFactor float64) float64 {
	load := costFactor * l.WorkCores / saturatingWorkCores
	return load + min(maxOverhead*max(1-load/batchedLoad, 0), maxOverheadRatio*load)
}

// solveCostFactor returns the cost factor at which the loops' work takes UsedCores.
func (s Sample) solveCostFactor() float64 {
	// Each iteration removes at least a quarter of the error.
	const iterationCount = 16
	costFactor := 1.0
	for range iterationCount {
		var expectedCores float64
		for _, loop := range s.Loops {
			expectedCores += loop.ComputeUsedCores(costFactor)
		}
		costFactor *= s.UsedCores / expectedCores
	}
	return costFactor
}

// calibration is a weighted mean of the CPU time that this machine needs for one second of the reference core.
type calibration struct {
	costFactor float64
	weight     time.Duration
	// initialShare is the weight of Options.CostFactor in costFactor, from 1 to 0.
	initialShare float64
}

func (c *calibration) addSample(costFactor float64, weight time.Duration) {
	c.weight = min(c.weight+weight, maxWeight)
	sampleShare := min(float64(weight)/float64(c.weight), 1)
	c.costFactor += (costFactor - c.costFactor) * sampleShare
	c.initialShare *= 1 - sampleShare
}

// processor is what a Budget knows of its CPU.
type processor struct {
	// base is the CPU time per unit of delivered work. full is that per unit of reserved full cost,
	// of which links and encoders leave a part undelivered.
	full, base calibration
	// recentCostFactor follows the samples of any load within recentMemory. It is at most Options.CostFactor, and equals that while a loop sheds.
	recentCostFactor, initialCostFactor float64
	// coreCount is the CPU time per second that the loops may use. The host has recently withheld deniedShare of it.
	coreCount, deniedShare float64
	// recentDeniedShare is deniedShare with preemptibleRecoveryTime.
	recentDeniedShare float64
	isStarved         bool
	// lacksCPUTime describes the last Sample. shortageDuration sums the consecutive such samples after the first.
	lacksCPUTime     bool
	shortageDuration time.Duration
}

func newProcessor(options Options) processor {
	initial := calibration{options.CostFactor, initialWeight, 1}
	return processor{
		full: initial, base: initial, recentCostFactor: options.CostFactor, initialCostFactor: options.CostFactor,
		coreCount: min(options.CoreCount, float64(options.LoopCount)),
	}
}

// computeReferenceCores returns the work per second, in seconds of the reference core, that saturates the CPU.
func (p *processor) computeReferenceCores(calibrated calibration) float64 {
	return p.coreCount * (1 - p.deniedShare) * saturatingWorkCores / calibrated.costFactor
}

// Calibrate corrects the capacity by the CPU time that delivered work has taken. Committed costs have no part in the limit of base costs.
func (b *Budget) Calibrate(sample Sample) {
	retainedShare := math.Exp(-float64(sample.Duration) / float64(surgeMemory))
	b.peakIdleCPUTime = max(b.idle.Base.CPUTime, time.Duration(retainedShare*float64(b.peakIdleCPUTime)))
	// A member who was admitted during the sample has received nothing yet.
	activeCPUTime := b.committed.Subtract(b.idle).Full.CPUTime
	b.addSample(sample, min(activeCPUTime, b.previousActiveCPUTime).Seconds())
	b.previousActiveCPUTime = activeCPUTime
}

// addSample learns from a sample in which the subscribed tiles and their sources had a full cost of reservedCores.
func (p *processor) addSample(sample Sample, reservedCores float64) {
	var workCores, steadyCores, busyCores float64
	var isShedding, isSaturated, isConfirmed bool
	for _, loop := range sample.Loops {
		workCores, busyCores = workCores+loop.WorkCores, busyCores+loop.Utilization
		steadyCores += loop.WorkCores - loop.TransientCores
		isShedding = isShedding || loop.IsShedding
		isConfirmed = isConfirmed || !loop.MayHaveStalled
		isSaturated = isSaturated || loop.IsShedding && loop.Utilization > saturatedUtilization
	}
	loopCount, usedCores := float64(len(sample.Loops)), sample.UsedCores
	p.coreCount = min(sample.CoreCount, loopCount)
	p.deniedShare = max(min(p.deniedShare-float64(sample.Duration)/float64(RecoveryTime), 1-usedCores/p.coreCount), 0)
	p.recentDeniedShare = max(min(p.recentDeniedShare-float64(sample.Duration)/float64(preemptibleRecoveryTime), p.deniedShare), 0)
	if p.shortageDuration += sample.Duration; !p.lacksCPUTime {
		p.shortageDuration = 0
	}
	// A loop that waits for its own quota is merely full.
	p.lacksCPUTime = isSaturated && usedCores < starvedCPUShare*min(busyCores, p.coreCount)
	if p.isStarved = p.lacksCPUTime && (isConfirmed || p.shortageDuration >= stallRecoveryTime); p.isStarved {
		p.deniedShare = max(1-loopCount*usedCores/busyCores/p.coreCount, 0)
		p.recentDeniedShare = p.deniedShare
	}
	if p.lacksCPUTime || workCores == 0 || usedCores == 0 {
		p.recentCostFactor = p.initialCostFactor
		return
	}
	costFactor := sample.solveCostFactor()
	p.recentCostFactor += (min(costFactor, p.initialCostFactor) - p.recentCostFactor) * min(float64(sample.Duration)/float64(recentMemory), 1)
	if isShedding {
		p.recentCostFactor = p.initialCostFactor
	}
	load := min(p.base.costFactor*workCores, usedCores) / p.coreCount
	if weight := time.Duration((load - minLoad) * float64(sample.Duration)); weight > 0 {
		p.base.addSample(costFactor, weight)
		// With shedding, the sample is only a lower bound.
		if fullFactor := costFactor * steadyCores / max(reservedCores, steadyCores); steadyCores > 0 && (!isShedding || fullFactor > p.full.costFactor) {
			p.full.addSample(fullFactor, weight)
		}
	}
}

// predictSpeedup returns the factor by which the calibration will probably have raised the CPU limits when the forwarder is full.
// The leader refuses new meetings on growth that is still 10 s away, before any sample exceeds minLoad. Admission never uses
// this estimate, which is up to 25% too high. Idle reservations fill a forwarder without calibrating it, so they get none of it.
func (b *Budget) predictSpeedup() float64 {
	correction := b.base.initialShare * (1 - b.computeIdleShare()) * (b.initialCostFactor - b.recentCostFactor)
	return b.base.costFactor / (b.base.costFactor - correction)
}

// IsStarved reports whether the host has denied the process the CPU time that it needed in the last Sample.
func (p *processor) IsStarved() bool { return p.isStarved }
