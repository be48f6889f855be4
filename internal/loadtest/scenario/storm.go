package scenario

import (
	"slices"
	"time"
)

// StormPrefix starts the name of a distribution of the joins within Plan.FindStorm.
const StormPrefix = "storm_"

// stormDuration is the period in which a school hour's members join.
const stormDuration = 90 * time.Second

// FindStorm returns the earliest period of stormDuration in which the most sessions start.
func (p *Plan) FindStorm() (storm Interval) {
	startTimes := make([]time.Duration, len(p.Sessions))
	for index, session := range p.Sessions {
		startTimes[index] = session.Start
	}
	slices.Sort(startTimes)
	highestCount := 0
	for index, start := range startTimes {
		if endIndex, _ := slices.BinarySearch(startTimes, start+stormDuration); endIndex-index > highestCount {
			highestCount, storm = endIndex-index, Interval{Start: start, End: start + stormDuration}
		}
	}
	return storm
}
