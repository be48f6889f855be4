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
	Shedding    bool
}

// EstimateCapacityKbps returns the committed rate at which the forwarder reaches its CPU or egress limit.
func (l Load) EstimateCapacityKbps() uint64 {
	capacity := max(float64(l.LoopCount)*loopCapacityKbps, 2*float64(l.CommittedKbps))
	isMeasurable := l.Shedding || l.MeasuredKbps >= uint64(l.LoopCount)*minMeasuredLoopKbps
	if isMeasurable && l.Utilization >= minMeasuredUtilization && l.CommittedKbps > 0 {
		capacity = batchingGain * float64(l.CommittedKbps) / l.Utilization
		if l.Shedding {
			capacity *= sheddingCapacityShare
		}
	}
	if l.LimitKbps > 0 {
		return min(uint64(capacity), l.LimitKbps)
	}
	return uint64(capacity)
}
