package placement

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// A forwarder that was fenced or starved is the emptiest of its zone. It would get the next failover, and
// fail again with it while its host stays overloaded (journal/separate-machines.md).

// maxAvoidanceDoublingCount limits the avoidance to 16 times budget.RecoveryTime.
const maxAvoidanceDoublingCount = 4

// RecordFailures adds failureCount fences or periods of starvation to forwarder. While the others have ample capacity, it is then
// avoided for budget.RecoveryTime, doubled for each failure after the first.
func (f *Fleet) RecordFailures(now time.Duration, forwarder *Forwarder, failureCount int) {
	if forwarder.failureCount += failureCount; forwarder.failureCount > 0 {
		forwarder.unstableUntil = now + budget.RecoveryTime<<min(forwarder.failureCount-1, maxAvoidanceDoublingCount)
		f.unstableUntil = max(f.unstableUntil, forwarder.unstableUntil)
		f.updateUnstableAvoidance(now)
	}
}

// avoidStarvedForwarder counts a report of starvation as a failure, unless forwarder is still recovering from an earlier one.
func (f *Fleet) avoidStarvedForwarder(forwarder *Forwarder) {
	if f.now > max(forwarder.avoidedUntil, forwarder.unstableUntil)+budget.RecoveryTime<<maxAvoidanceDoublingCount {
		forwarder.failureCount = 0
	}
	if f.now >= max(forwarder.avoidedUntil, forwarder.unstableUntil) {
		f.RecordFailures(f.now, forwarder, 1)
	}
	forwarder.avoidedUntil = f.now + budget.RecoveryTime
}

// updateUnstableAvoidance sets avoidsUnstable if the imminent load leaves the usual margin on the stable, active forwarders.
func (f *Fleet) updateUnstableAvoidance(now time.Duration) {
	if now >= f.unstableUntil {
		return
	}
	var loadKbps, capacityKbps int64
	for _, zone := range f.zones {
		for _, forwarder := range zone.scanForwarders() {
			if loadKbps += forwarder.load.Imminent; forwarder.IsActive() && now >= max(forwarder.avoidedUntil, forwarder.unstableUntil) {
				capacityKbps += forwarder.capacityKbps
			}
		}
	}
	f.avoidsUnstable = loadKbps < scaleKbps(capacityKbps, f.getComfortableUtilization())
}
