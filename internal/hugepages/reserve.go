package hugepages

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// reservationChunkBytes is the unit in which goroutines touch the reservation in parallel.
	reservationChunkBytes = 4 << 20
	// limitPercent and runtimeBytes leave the heap goal above the reservation, beside the runtime's other memory.
	limitPercent = 115
	runtimeBytes = 32 << 20
	// minGrowthFactor is the least ratio of the memory limit to the live objects and stacks.
	minGrowthFactor = 3
)

// ReserveHeap makes byteCount bytes of the heap resident. From then on the garbage collector runs
// only when they are used up, so the runtime does not release them. Call it once, after AdviseHeap.
// It replaces GOGC, and stays within an earlier memory limit.
//
// The first access to a page costs up to 3 ms per MB in a virtual machine whose host allocates
// memory on demand. ReserveHeap moves that cost out of the event loops (journal/load-generator.md).
func ReserveHeap(byteCount int) {
	limits := memoryLimits{minBytes: int64(byteCount)*limitPercent/100 + runtimeBytes, maxBytes: debug.SetMemoryLimit(-1)}
	limits.maintainLimit()
	debug.SetGCPercent(-1)
	chunks := make([][]byte, byteCount/reservationChunkBytes)
	var group sync.WaitGroup
	for index := range chunks {
		group.Go(func() {
			chunks[index] = make([]byte, reservationChunkBytes)
			for offset := 0; offset < reservationChunkBytes; offset += os.Getpagesize() {
				chunks[index][offset] = 1
			}
		})
	}
	group.Wait()
	clear(chunks)
	runtime.GC()
}

type memoryLimits struct{ minBytes, maxBytes int64 }

// maintainLimit sets the runtime's memory limit now and after each garbage collection.
func (l memoryLimits) maintainLimit() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	usedBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	debug.SetMemoryLimit(min(max(l.minBytes, minGrowthFactor*usedBytes+runtimeBytes), l.maxBytes))
	// An object with a pointer never shares its allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), memoryLimits.maintainLimit, l)
}
