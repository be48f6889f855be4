//go:build !linux

package affinity

// ListCPUs returns nothing, because CPU pinning needs Linux.
func ListCPUs() []int { return nil }

// PinProcess does nothing.
func PinProcess([]int) {}
