package generator

import (
	"time"
	"unsafe"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// egressQueueDuration is the transmit queue of a forwarder's emulated network interface.
const egressQueueDuration = 50 * time.Millisecond

// paddedQueue gives each queue its own cache line.
type paddedQueue struct {
	link.SharedQueue
	_ [64 - unsafe.Sizeof(link.SharedQueue{})]byte
}

// sharedQueues holds the queues that all loops of all workers on a machine pass packets through.
type sharedQueues struct {
	plan *scenario.Plan
	// providers has one entry for each of Plan.Providers.
	providers []paddedQueue
	// providerShares is the part of each provider's capacity that belongs to this shard.
	providerShares []float64
	// egress has the queue of each forwarder with an egress limit.
	egress map[string]*link.SharedQueue
	unmap  func() error
}

func newSharedQueues(options Options) (*sharedQueues, error) {
	plan := options.Plan
	q := &sharedQueues{plan: plan, egress: map[string]*link.SharedQueue{}, unmap: func() error { return nil }}
	queues := make([]paddedQueue, len(plan.Providers)+len(options.ForwarderNames))
	if options.Worker.getCount() > 1 {
		memory, unmap, err := mapSharedMemory(options.SharedMemoryPath, len(queues)*int(unsafe.Sizeof(paddedQueue{})))
		if err != nil {
			return nil, err
		}
		queues, q.unmap = unsafe.Slice((*paddedQueue)(unsafe.Pointer(&memory[0])), len(queues)), unmap
	}
	q.providers = queues[:len(plan.Providers)]
	if limitMbps := plan.Scenario.Cluster.ForwarderEgressLimitMbps; limitMbps > 0 {
		for index, name := range options.ForwarderNames {
			q.egress[name] = &queues[len(plan.Providers)+index].SharedQueue
			q.egress[name].SetRate(limitMbps*1000, egressQueueDuration)
		}
	}
	allCounts, shardCounts := countSharedLinkMembers(plan, Part{}), countSharedLinkMembers(plan, options.Shard)
	for index := range plan.Providers {
		q.providerShares = append(q.providerShares, shardCounts[index]/max(1, allCounts[index]))
	}
	return q, nil
}

func countSharedLinkMembers(plan *scenario.Plan, shard Part) []float64 {
	counts := make([]float64, len(plan.Providers))
	for _, participant := range ListParticipants(plan, shard) {
		if participant.UsesSharedLink() {
			counts[participant.Provider.Index]++
		}
	}
	return counts
}

// updateProviderRates applies the capacity curves.
func (q *sharedQueues) updateProviderRates(now time.Duration) {
	// The plan has no active member at its end, but media flows a little longer.
	now = min(now, q.plan.Scenario.Duration-1)
	for index, provider := range q.plan.Providers {
		if provider.KbpsPerActiveMember != nil {
			q.providers[index].SetRate(provider.GetSharedKbps(now)*q.providerShares[index], provider.SharedQueue)
		}
	}
}
