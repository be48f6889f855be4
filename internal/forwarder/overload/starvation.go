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
)

type starvationDetector struct {
	readCPUTime func() time.Duration
	// lateSince is zero unless the last round was more than lateThreshold late.
	lateSince, lastRoundTime time.Duration
	// startCPUTime was read at lateSince, and stallCount covers the time since.
	startCPUTime time.Duration
	stallCount   int
}

func (d *starvationDetector) observeRound(now, lateness time.Duration) (isStarved bool) {
	switch {
	case lateness <= lateThreshold:
		d.lateSince = 0
		return false
	case d.lateSince == 0:
		d.lateSince, d.startCPUTime, d.stallCount = now, d.readCPUTime(), 0
	case now-d.lastRoundTime > stallDuration:
		d.stallCount++
	}
	d.lastRoundTime = now
	duration := now - d.lateSince
	return d.stallCount >= minStallCount && duration >= starvationDuration &&
		float64(d.readCPUTime()-d.startCPUTime) < starvationCores*float64(duration)
}
