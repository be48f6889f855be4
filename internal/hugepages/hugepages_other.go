//go:build !linux

package hugepages

// AdviseHeap reports false, because transparent huge pages need Linux.
func AdviseHeap(int) bool { return false }
