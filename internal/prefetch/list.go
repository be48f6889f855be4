package prefetch

import "unsafe"

const (
	// listCapacity makes a List three cache lines long.
	listCapacity = 19
	// maxRangeBytes bounds the time for which one range of a List occupies the memory system.
	maxRangeBytes = 512
)

// List remembers the memory that an operation reads. Loading it overlaps the cache misses that
// would follow each other along a chain of pointers. It ignores ranges beyond its capacity, and
// an outdated List only costs time. The zero value is empty.
type List struct {
	count      uint16
	byteCounts [listCapacity]uint16
	starts     [listCapacity]unsafe.Pointer
}

// AddValue adds *value to list, unless value is nil.
func AddValue[T any](list *List, value *T) {
	list.addRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// AddFields adds the fields of one struct from first to last, inclusive, to list.
func AddFields[First, Last any](list *List, first *First, last *Last) {
	list.addRange(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))+unsafe.Sizeof(*last)-uintptr(unsafe.Pointer(first)))
}

// AddSlice adds the elements of values to list.
func AddSlice[T any](list *List, values []T) {
	if len(values) > 0 {
		list.addRange(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

func (l *List) addRange(start unsafe.Pointer, byteCount uintptr) {
	if start != nil && l.count < listCapacity {
		l.starts[l.count], l.byteCounts[l.count] = start, uint16(min(byteCount, maxRangeBytes))
		l.count++
	}
}

// LoadRanges prefetches everything that was added.
func (l *List) LoadRanges() {
	for index, start := range l.starts[:l.count] {
		loadRange(start, uintptr(l.byteCounts[index]))
	}
}
