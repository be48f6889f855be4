//go:build !linux

package bench

import (
	"errors"
	"time"
)

func readPreciseCPUTime(int) (time.Duration, error) {
	return 0, errors.New("the cpu_throttle fault needs Linux")
}

func raisePriority(int) error { return errors.New("raising the priority needs Linux") }
