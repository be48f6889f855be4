//go:build !linux

package bench

import (
	"errors"
	"time"
)

// ListPinnableCPUs returns nothing, because CPU pinning needs Linux.
func ListPinnableCPUs() []int { return nil }

// PinThisProcess does nothing.
func PinThisProcess([]int) {}

func readPreciseCPUTime(int) (time.Duration, error) {
	return 0, errors.New("the cpu_throttle fault needs Linux")
}
