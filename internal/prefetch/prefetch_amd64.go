package prefetch

import "unsafe"

//go:noescape
func loadRange(start unsafe.Pointer, byteCount uintptr)
