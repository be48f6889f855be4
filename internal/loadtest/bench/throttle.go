package bench

import (
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

const (
	// throttleInterval is how often a throttled process's CPU clock is compared with its quota.
	throttleInterval = 2 * time.Millisecond
	// throttlePeriod bounds the unused quota that a process accumulates. It is the default
	// period of Linux's CPU bandwidth control.
	throttlePeriod = 100 * time.Millisecond
)

// throttleProcess limits process to coreCount cores until ctx ends. It uses SIGSTOP and SIGCONT,
// because control groups need privileges.
func throttleProcess(ctx context.Context, process *localcluster.Process, coreCount float64) error {
	pid := process.GetPID()
	previousCPUTime, err := readPreciseCPUTime(pid)
	if err != nil {
		return err
	}
	previousTime, isPaused := time.Now(), false
	var creditSeconds float64
	for clock.Sleep(ctx, throttleInterval) {
		cpuTime, err := readPreciseCPUTime(pid)
		if err != nil {
			// Another fault has killed the process.
			break
		}
		now := time.Now()
		creditSeconds += now.Sub(previousTime).Seconds()*coreCount - (cpuTime - previousCPUTime).Seconds()
		creditSeconds = min(creditSeconds, throttlePeriod.Seconds()*coreCount)
		previousTime, previousCPUTime = now, cpuTime
		// A signal fails only if another fault has killed the process.
		if isPaused && creditSeconds >= 0 {
			isPaused, _ = false, process.Resume()
		} else if !isPaused && creditSeconds < 0 {
			isPaused, _ = true, process.SendPause()
		}
	}
	return process.Resume()
}
