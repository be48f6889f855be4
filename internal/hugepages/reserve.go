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
	// minHeapBytes is the runtime's smallest heap goal at a GC percentage of 100.
	minHeapBytes = 4 << 20
	// minGCPercent is the runtime's default. It applies once the live heap exceeds half of the reservation.
	minGCPercent = 100
	// retainedExtraPercent is the memory that the runtime keeps above its heap goal.
	retainedExtraPercent = 10
)

// ReserveHeap makes byteCount bytes of the heap resident, and from then on keeps the garbage
// collector's heap goal at byteCount or above, so that the runtime does not release them. Call it
// once, after AdviseHeap. It replaces GOGC.
//
// The first access to a page costs up to 3 ms per MB in a virtual machine whose host allocates
// memory on demand. ReserveHeap moves that cost out of the event loops (journal/load-generator.md).
func ReserveHeap(byteCount int) {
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
	// The runtime releases free memory in the ratio by which the heap goal falls, less 10%.
	runtime.GC()
	debug.SetGCPercent(retainedExtraPercent)
	clear(chunks)
	runtime.GC()
	maintainHeapGoal(byteCount)
}

// maintainHeapGoal calls setHeapGoal now and after each garbage collection.
func maintainHeapGoal(goalBytes int) {
	setHeapGoal(goalBytes)
	// An object with a pointer never shares its allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), maintainHeapGoal, goalBytes)
}

// setHeapGoal sets the GC percentage at which the next collection ends with a heap of goalBytes.
func setHeapGoal(goalBytes int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	liveBytes, rootBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()+samples[2].Value.Uint64())
	debug.SetGCPercent(int(max(100*(int64(goalBytes)-liveBytes)/max(liveBytes+rootBytes, minHeapBytes), minGCPercent)))
}
