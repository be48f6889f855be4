// Package prefetch asks the CPU to load memory into its cache before it is needed.
package prefetch

import "unsafe"

// LoadValue prefetches up to maxBytes from the start of *value. It never faults, even for nil.
func LoadValue[T any](value *T, maxBytes uintptr) {
	loadRange(unsafe.Pointer(value), min(unsafe.Sizeof(*value), maxBytes))
}

// LoadWhole prefetches all of *value.
func LoadWhole[T any](value *T) { loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadSlice prefetches the elements of values.
func LoadSlice[T any](values []T) {
	if len(values) > 0 {
		loadRange(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}
