package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
)

const (
	assemblyViewerCount  = 200
	assemblyCapacityKbps = 300_000
)

func assignAssembly(incarnations ...uint64) *clusterpb.Assignment {
	assignment := assignForwarders(0, incarnations...)
	for _, assigned := range assignment.Forwarders {
		assigned.Node.CapacityKbps, assigned.ReservedKbps = assemblyCapacityKbps, assemblyCapacityKbps/10
	}
	return assignment
}

func TestViewersWhoEnterTogetherSpreadOverForwarders(t *testing.T) {
	for name, test := range map[string]struct {
		answerExtension func(*moveFixture)
		expectedCounts  []int
	}{
		// 131 viewers are 60% of a forwarder.
		"extension": {func(f *moveFixture) {
			f.SetAssignment(f.now, assignAssembly(1, 2))
			f.HandleExtension(f.now, true, nil)
		}, []int{131, 69}},
		"refusal": {func(f *moveFixture) {
			f.HandleExtension(f.now, true, &clusterpb.Refusal{Code: string(signaling.CodeOverloaded)})
		}, []int{assemblyViewerCount}},
		"no answer": {func(f *moveFixture) { f.advanceTime(time.Second) }, []int{assemblyViewerCount}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &moveFixture{now: time.Hour, Coordinator: New(time.Hour, assignAssembly(1), nil)}
			for index := range uint32(assemblyViewerCount) {
				f.AddMember(Member{Index: index, SlotLayers: []uint32{2}})
				_, _ = f.Acquire(f.now, index, Request{})
			}
			require.True(t, f.Flush(f.now).Extension.GetIsOptional())
			test.answerExtension(f)
			f.advanceTime(0)
			var counts []int
			for _, assigned := range f.forwarders {
				counts = append(counts, len(assigned.transports))
			}
			require.Equal(t, test.expectedCounts, counts)
		})
	}
}

func TestSpreadLimitCountsBaseCostsAsTheForwarderDoes(t *testing.T) {
	const baseShare = 0.25
	assignment := assignAssembly(1)
	assignment.Reserve = &clusterpb.Reserve{BaseShare: baseShare}
	f := &moveFixture{now: time.Hour, Coordinator: New(time.Hour, assignment, nil)}
	galleryLayers := make([]uint32, 16)
	for index := range uint32(assemblyViewerCount) {
		f.AddMember(Member{Index: index, SlotLayers: galleryLayers})
		_, _ = f.Acquire(f.now, index, Request{})
	}
	require.True(t, f.Flush(f.now).Extension.GetIsOptional())

	forwarderBudget := budget.New(budget.Options{LoopCount: 1, CoreCount: 1, CostFactor: 1, EgressKbps: assemblyCapacityKbps, FailoverReserve: 0.1})
	forwarderBudget.SetReserve(budget.Reserve{BaseShare: baseShare})
	for range f.forwarders[0].transports {
		forwarderBudget.ReplaceCost(budget.Cost{}, budget.ComputeViewerCost(galleryLayers))
	}
	require.InDelta(t, 0.59, float64(forwarderBudget.ConvertToKbps(forwarderBudget.GetCommitted()))/assemblyCapacityKbps, 0.01)
}
