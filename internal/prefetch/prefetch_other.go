//go:build !amd64

package prefetch

import "unsafe"

// loadRange does nothing: a prefetch is only a hint.
func loadRange(unsafe.Pointer, uintptr) {}
