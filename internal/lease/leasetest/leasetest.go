// Package leasetest has helpers for the tests of nodes that report failed paths.
package leasetest

import "time"

// reportTimeout is the gap between two reports after which a voter counts a new failure.
const reportTimeout = 2 * time.Second

// MeasureLongestFailure empties reportTimes, and returns the longest failure that a voter would measure from those reports.
func MeasureLongestFailure(reportTimes chan time.Time) (longest time.Duration) {
	var firstTime, lastTime time.Time
	for len(reportTimes) > 0 {
		reportTime := <-reportTimes
		if reportTime.Sub(lastTime) > reportTimeout {
			firstTime = reportTime
		}
		lastTime, longest = reportTime, max(longest, reportTime.Sub(firstTime))
	}
	return longest
}
