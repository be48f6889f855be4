package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHeap requests huge pages for the next byteCount bytes by which the heap grows. It touches
// no memory, but the heap then grows in steps of 2 MB. Call it once, early. It reports whether the
// kernel accepted the request.
func AdviseHeap(byteCount int) bool {
	// The advice is a property of the address range, which the runtime keeps mapped and reuses.
	err := unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return err == nil
}
