package overload

const (
	// loopCapacityKbps is the assumed capacity of one event loop, until its load allows a measurement.
	loopCapacityKbps = 2_000_000
	// Below minMeasuredLoopKbps or minMeasuredUtilization, fixed costs dominate and extrapolation is wrong.
	minMeasuredLoopKbps    = 100_000
	minMeasuredUtilization = 0.3
	// batchingGain corrects the extrapolation: a fuller loop sleeps less and reads larger batches.
	batchingGain = 1.05
	// sheddingCapacityShare puts the capacity of a shedding forwarder below its load.
	sheddingCapacityShare = 0.9
	// Only a process that uses minRehomingCPUShare of its cores refuses re-homing for lack of CPU.
	minRehomingCPUShare = 0.7
	// rehomingOvercommitment is the overload that shedding absorbs until meetings have moved.
	rehomingOvercommitment = 1.3
)

// Load is the state of a forwarder from which its capacity follows. Rates are IP egress.
type Load struct {
	LoopCount int
	// LimitKbps is the configured egress limit, or zero.
	LimitKbps     uint64
	CommittedKbps uint64
	MeasuredKbps  uint64
	// Utilization is the mean over the loops; admission keeps them balanced.
	Utilization float64
	// CPUShare is the CPU time of the process per loop and unit of time. Unlike Utilization, it excludes denied time.
	CPUShare float64
	Shedding bool
}

// EstimateCapacityKbps returns the committed rate at which the forwarder reaches its CPU or egress limit.
func (l Load) EstimateCapacityKbps() uint64 {
	capacity := l.assumeCapacityKbps()
	isMeasurable := l.Shedding || l.hasMeasurableRate()
	if isMeasurable && l.Utilization >= minMeasuredUtilization && l.CommittedKbps > 0 {
		capacity = batchingGain * float64(l.CommittedKbps) / l.Utilization
		if l.Shedding {
			capacity *= sheddingCapacityShare
		}
	}
	return l.applyEgressLimit(capacity)
}

// EstimateRehomingLimitKbps returns the committed rate up to which re-homing members are admitted. A refusal
// costs such a member every layer, so neither shedding nor time that the host denies lowers this limit.
func (l Load) EstimateRehomingLimitKbps() uint64 {
	limit := l.assumeCapacityKbps()
	if l.CPUShare >= minRehomingCPUShare && l.hasMeasurableRate() {
		limit = rehomingOvercommitment * float64(l.CommittedKbps) / min(l.CPUShare, 1)
	}
	return max(l.applyEgressLimit(limit), l.EstimateCapacityKbps())
}

func (l Load) assumeCapacityKbps() float64 {
	return max(float64(l.LoopCount)*loopCapacityKbps, 2*float64(l.CommittedKbps))
}

func (l Load) hasMeasurableRate() bool {
	return l.MeasuredKbps >= uint64(l.LoopCount)*minMeasuredLoopKbps
}

func (l Load) applyEgressLimit(kbps float64) uint64 {
	if l.LimitKbps > 0 {
		return min(uint64(kbps), l.LimitKbps)
	}
	return uint64(kbps)
}
