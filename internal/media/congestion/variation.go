package congestion

import "time"

const (
	// meanCapacityWindow is the time constant of the mean capacity, and the longest fall that counts as transient.
	meanCapacityWindow = 500 * time.Millisecond

	// A path is varying for variationDuration after the second transient fall within that time. Such a fall is one by
	// reboundGain, from which the capacity rises by that ratio again.
	variationDuration = 5 * time.Second
)

// variation recognizes a path whose rate changes several times per second, as a mobile link's does. Its queue
// absorbs the falls, so the mean capacity decides which enhancement layers fit, and a rebound is no sign of a token bucket.
type variation struct {
	// meanCapacity is weighted by time until updateTime.
	meanCapacity rate
	// lowestCapacity is the minimum of the fall that began at fallStart, or 0 outside a fall.
	lowestCapacity rate
	// previousLowestCapacity is that of the latest transient fall.
	previousLowestCapacity rate
	updateTime, fallStart  time.Duration
	// A transient fall that ends before repetitionDeadline sets endTime.
	repetitionDeadline, endTime time.Duration
}

func (c *Controller) isVarying(now time.Duration) bool { return now < c.variation.endTime }

func isSameRate(a, b rate) bool { return min(a, b) > max(a, b)*keepShare }

func (c *Controller) updateVariation(now time.Duration, r report) {
	v, capacity := &c.variation, c.capacity.estimate
	switch {
	case r.lostCount > 1 && c.HasShallowQueue():
		// This queue absorbs no fall, and may be a policer's.
		v.lowestCapacity, v.repetitionDeadline, v.endTime = 0, 0, 0
	case capacity*reboundGain < v.meanCapacity:
		if v.lowestCapacity == 0 {
			v.fallStart, v.lowestCapacity = now, capacity
		}
		v.lowestCapacity = min(v.lowestCapacity, capacity)
	case now-v.fallStart > meanCapacityWindow:
		v.lowestCapacity = 0
	case v.lowestCapacity > 0 && min(c.capacity.lowerBound, c.bound.rate) > v.lowestCapacity*reboundGain:
		// A token bucket that is nearly empty falls to the same rate each time.
		if now < v.repetitionDeadline && !isSameRate(v.lowestCapacity, v.previousLowestCapacity) {
			v.endTime = now + variationDuration
		}
		v.previousLowestCapacity, v.lowestCapacity, v.repetitionDeadline = v.lowestCapacity, 0, now+variationDuration
	}
	// Capacity far above the demand goes unused, and would only delay the mean's reaction to a lasting fall.
	// The demand can rise at once, as at a change of layout.
	sample := min(c.capacity.latest, 2*max(c.demandRate, rateFromKbps(DefaultInitialKbps)))
	v.meanCapacity += (sample - v.meanCapacity) * min(rate(now-v.updateTime)/rate(meanCapacityWindow), 1)
	v.updateTime = now
}
