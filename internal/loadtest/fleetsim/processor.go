package fleetsim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
)

// These follow load reports of school-hour.yaml on real processes (journal/fleet-capacity.md).
const (
	// coreKbps is the committed load that saturates one core.
	coreKbps = 1_210_000
	// coreDeviation is the relative standard deviation of that load between forwarders,
	// and intervalDeviation that of the CPU time between report intervals.
	coreDeviation, intervalDeviation = 0.05, 0.14
	// handshakeCPUTime includes the first keyframes of the transport.
	handshakeCPUTime = 2 * time.Millisecond
	// utilizationTime is the time constant of the reported utilization.
	utilizationTime = time.Second
	// A forwarder sheds for sheddingReportCount reports after an interval that needed more than sheddingDemand of its CPU.
	sheddingDemand      = 1.1
	sheddingReportCount = 4
)

// processor models the CPU of a forwarder, from which the real estimator derives a noisy capacity.
type processor struct {
	capacityKbps int64
	load         overload.Load
	// handshakeCount covers the current report interval.
	handshakeCount         int
	remainingSheddingCount int
}

func newProcessor(coreCount int, random *rand.Rand) *processor {
	capacityKbps := float64(coreCount*coreKbps) * (1 + coreDeviation*random.NormFloat64())
	return &processor{capacityKbps: int64(capacityKbps), load: overload.Load{LoopCount: coreCount}}
}

func (p *processor) estimateCapacityKbps() int64 { return int64(p.load.EstimateCapacityKbps()) }

// measureLoad closes a report interval in which the CPU could have carried availableKbps.
func (p *processor) measureLoad(committedKbps, availableKbps int64, random *rand.Rand) overload.Load {
	demand := float64(committedKbps) / float64(availableKbps)
	demand += float64(p.handshakeCount) * float64(handshakeCPUTime) / float64(reportInterval)
	p.handshakeCount, p.remainingSheddingCount = 0, max(0, p.remainingSheddingCount-1)
	if demand > sheddingDemand {
		p.remainingSheddingCount = sheddingReportCount
	}
	busyShare := min(max(demand*(1+intervalDeviation*random.NormFloat64()), 0), 1)
	p.load.Utilization += (busyShare - p.load.Utilization) * (1 - math.Exp(-float64(reportInterval)/float64(utilizationTime)))
	p.load.CommittedKbps, p.load.MeasuredKbps = uint64(committedKbps), uint64(min(committedKbps, availableKbps))
	p.load.Shedding = p.remainingSheddingCount > 0
	return p.load
}
