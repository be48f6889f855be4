package overload

import "time"

// A loop is starved if it stays late while its whole process gets much less than one core, as under
// a quota. It will not catch up. The process's CPU time tells that from a keyframe burst, a garbage
// collection or handshakes, and the number of stalls tells it from one pause of the machine.
const (
	// lateThreshold starts a measurement, which must last starvationDuration.
	lateThreshold      = 30 * time.Millisecond
	starvationDuration = 120 * time.Millisecond
	starvationCores    = 0.6
	stallDuration      = 3 * time.Millisecond
	minStallCount      = 6
	// A starved process has lost CPU if it gets less than lostCPUShare of what it used before.
	lostCPUShare = 0.8
)

// cpuSupply classifies the CPU time that a process gets.
type cpuSupply int

const (
	cpuSufficient cpuSupply = iota
	cpuStarved
	cpuLost
)

type starvationDetector struct {
	readCPUTime func() time.Duration
	// lateSince is zero unless the last round was more than lateThreshold late.
	lateSince, lastRoundTime time.Duration
	// startCPUTime was read at lateSince, and stallCount covers the time since.
	startCPUTime time.Duration
	stallCount   int
	// usedCoreCount is the smoothed CPU use of the process up to the reading intervalCPUTime.
	usedCoreCount   float64
	intervalCPUTime time.Duration
}

// updateUsage closes a measurement interval of elapsed, which enters usedCoreCount with weight.
func (d *starvationDetector) updateUsage(elapsed time.Duration, weight float64) {
	cpuTime := d.readCPUTime()
	d.usedCoreCount += (float64(cpuTime-d.intervalCPUTime)/float64(elapsed) - d.usedCoreCount) * weight
	d.intervalCPUTime = cpuTime
}

func (d *starvationDetector) observeRound(now, lateness time.Duration) cpuSupply {
	switch {
	case lateness <= lateThreshold:
		d.lateSince = 0
		return cpuSufficient
	case d.lateSince == 0:
		d.lateSince, d.startCPUTime, d.stallCount = now, d.readCPUTime(), 0
	case now-d.lastRoundTime > stallDuration:
		d.stallCount++
	}
	d.lastRoundTime = now
	duration := now - d.lateSince
	if d.stallCount < minStallCount || duration < starvationDuration {
		return cpuSufficient
	}
	switch coreCount := float64(d.readCPUTime()-d.startCPUTime) / float64(duration); {
	case coreCount >= starvationCores:
		return cpuSufficient
	case coreCount >= lostCPUShare*d.usedCoreCount:
		return cpuStarved
	}
	return cpuLost
}
