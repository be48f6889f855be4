package overload

import "time"

const (
	// A late loop that stalls again and again has lost CPU to a quota or a neighbour, and will not catch
	// up. It sheds every enhancement layer once it has been starvationLateness late for starvationDuration,
	// and has spent starvationShare of that time in rounds longer than stallDuration.
	starvationLateness = 30 * time.Millisecond
	starvationDuration = 120 * time.Millisecond
	// starvedLateness must also be reached: the keyframes of a nearly full loop cause less.
	starvedLateness = 110 * time.Millisecond
	starvationShare = 0.6
	stallDuration   = 4 * time.Millisecond
)

type starvationDetector struct {
	// lateSince is zero unless the last round was more than starvationLateness late.
	lateSince, lastRoundTime time.Duration
	// stalledTime and stallCount cover the time since lateSince.
	stalledTime time.Duration
	stallCount  int
}

func (d *starvationDetector) observeRound(now, lateness time.Duration) (isStarved bool) {
	const minStallCount = 3
	switch {
	case lateness <= starvationLateness:
		*d = starvationDetector{}
		return false
	case d.lateSince == 0:
		d.lateSince = now
	case now-d.lastRoundTime > stallDuration:
		d.stalledTime += now - d.lastRoundTime
		d.stallCount++
	}
	d.lastRoundTime = now
	duration := now - d.lateSince
	return lateness >= starvedLateness && d.stallCount >= minStallCount && duration >= starvationDuration &&
		float64(d.stalledTime) > starvationShare*float64(duration)
}
