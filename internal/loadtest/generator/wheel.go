package generator

import "time"

const (
	// wheelSlotShift gives slots of 2^19 ns, about half of a loop's poll interval.
	wheelSlotShift = 19
	// wheelSlotCount makes one revolution 4.3 s, longer than any emulated queue. An
	// entry with a later deadline is examined once per revolution.
	wheelSlotCount = 8192
)

type wheelEntry[T any] struct {
	deadline time.Duration
	value    T
}

// timerWheel is a hashed timing wheel. Entries never expire early, and entries
// of one slot expire in insertion order.
type timerWheel[T any] struct {
	slots [wheelSlotCount][]wheelEntry[T]
	// nextTick is the first slot number that has not expired.
	nextTick int64
	// freeSlices holds the arrays of expired slots, so that the wheel's memory
	// is proportional to its entries and stays in the cache.
	freeSlices [][]wheelEntry[T]
}

func newTimerWheel[T any](now time.Duration) *timerWheel[T] {
	return &timerWheel[T]{nextTick: int64(now >> wheelSlotShift)}
}

// schedule adds value. A deadline in the past expires with the next slot.
func (w *timerWheel[T]) schedule(deadline time.Duration, value T) {
	slot := &w.slots[max(int64(deadline>>wheelSlotShift), w.nextTick)&(wheelSlotCount-1)]
	if last := len(w.freeSlices) - 1; *slot == nil && last >= 0 {
		*slot, w.freeSlices = w.freeSlices[last], w.freeSlices[:last]
	}
	*slot = append(*slot, wheelEntry[T]{deadline, value})
}

// expireSlot calls handle with the entries of the next slot, unless it has none, if that
// slot ended at or before now. It reports whether the slot had ended. handle may call schedule.
func (w *timerWheel[T]) expireSlot(now time.Duration, handle func(expired []wheelEntry[T])) bool {
	tick := w.nextTick
	if tick >= int64(now>>wheelSlotShift) {
		return false
	}
	w.nextTick++
	slot := &w.slots[tick&(wheelSlotCount-1)]
	entries := *slot
	if entries == nil {
		return true
	}
	*slot = nil
	expired := entries[:0]
	for _, entry := range entries {
		if int64(entry.deadline>>wheelSlotShift) > tick {
			w.schedule(entry.deadline, entry.value)
		} else {
			expired = append(expired, entry)
		}
	}
	if len(expired) > 0 {
		handle(expired)
	}
	clear(entries)
	w.freeSlices = append(w.freeSlices, entries[:0])
	return true
}
