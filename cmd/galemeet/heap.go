package main

import "github.com/galewood-learning/galemeet/internal/hugepages"

const (
	// With the runtime's defaults, the first second of a join storm has over ten garbage collections
	// and the page faults of a growing heap (journal/join-cost.md).
	globalControllerHeapBytes = 64 << 20
	gatewayHeapBytes          = 32 << 20
	// storeHugePageBytes covers the store's key index, whose lookups miss the TLB.
	storeHugePageBytes = 4 << 30
	// simulatorHugePageBytes covers a million members, whose events miss the TLB (journal/simulator-speed.md).
	simulatorHugePageBytes = 16 << 30
)

func prepareGlobalControllerHeap() {
	hugepages.AdviseHeap(storeHugePageBytes)
	go hugepages.ReserveHeap(globalControllerHeapBytes)
}

func prepareGatewayHeap() { go hugepages.ReserveHeap(gatewayHeapBytes) }

func prepareSimulatorHeap() { hugepages.AdviseHeap(simulatorHugePageBytes) }
