package hugepages

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AdviseHeap requests huge pages for the next byteCount bytes by which the heap grows. It touches
// no memory, but the heap then grows in steps of 2 MB. Call it once, early. It reports whether the
// kernel accepted the request.
func AdviseHeap(byteCount int) bool {
	// The runtime ends the process if its own mapping fails. The quarter is for its other memory.
	if !canMapMemory(byteCount + byteCount/4) {
		return false
	}
	// Unlike make, a Builder never clears its memory, which would touch every page.
	var reservation strings.Builder
	reservation.Grow(byteCount)
	reservation.WriteByte(0)
	// The advice is a property of the address range, which the runtime keeps mapped and reuses.
	err := unix.Madvise(unsafe.Slice(unsafe.StringData(reservation.String()), byteCount), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return err == nil
}

// canMapMemory is false if byteCount exceeds the machine's memory, its commit limit or a resource limit.
func canMapMemory(byteCount int) bool {
	mapping, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(mapping) == nil
}
