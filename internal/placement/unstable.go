package placement

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// A forwarder that was fenced or starved is the emptiest of its zone. It would get the next failover, and
// fail again with it while its host stays overloaded (journal/separate-machines.md).

// maxAvoidanceDoublingCount limits the avoidance to 16 times budget.RecoveryTime.
const maxAvoidanceDoublingCount = 4

// RecordFailures adds failureCount fences or periods of starvation to forwarder. If the others have ample capacity, it is then
// avoided for budget.RecoveryTime, doubled for each failure after the first.
func (f *Fleet) RecordFailures(now time.Duration, forwarder *Forwarder, failureCount int) {
	if forwarder.failureCount += failureCount; forwarder.failureCount > 0 && f.hasAmpleCapacityWithout(now, forwarder) {
		forwarder.avoidedUntil = max(forwarder.avoidedUntil, now+budget.RecoveryTime<<min(forwarder.failureCount-1, maxAvoidanceDoublingCount))
	}
}

// avoidStarvedForwarder counts a report of starvation as a failure, unless forwarder is still avoided for an earlier one.
func (f *Fleet) avoidStarvedForwarder(forwarder *Forwarder) {
	if f.now > forwarder.avoidedUntil+budget.RecoveryTime<<maxAvoidanceDoublingCount {
		forwarder.failureCount = 0
	}
	if f.now >= forwarder.avoidedUntil {
		f.RecordFailures(f.now, forwarder, 1)
	}
	forwarder.avoidedUntil = max(forwarder.avoidedUntil, f.now+budget.RecoveryTime)
}

// hasAmpleCapacityWithout reports whether the imminent load leaves the usual margin on the active forwarders that are not avoided.
func (f *Fleet) hasAmpleCapacityWithout(now time.Duration, excluded *Forwarder) bool {
	var loadKbps, capacityKbps int64
	for _, zone := range f.zones {
		for _, forwarder := range zone.scanForwarders() {
			if loadKbps += forwarder.load.Imminent; forwarder != excluded && forwarder.IsActive() && now >= forwarder.avoidedUntil {
				capacityKbps += forwarder.capacityKbps
			}
		}
	}
	return loadKbps < scaleKbps(capacityKbps, f.getComfortableUtilization())
}
