package placement

import (
	"sort"
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// openReserveTime is how long running meetings may grow as if a failed forwarder still ran.
const openReserveTime = time.Minute

// UpdateReserve returns what the forwarders must now keep free.
func (f *Fleet) UpdateReserve() budget.Reserve {
	summary := SummarizeZones(f.zones...)
	baseShare := budget.ComputeBaseReserve(f.options.ToleratedFailureCount, summary.ForwarderCount, summary.LargestCapacityKbps, summary.CapacityKbps)
	if summary.ForwarderCount >= f.completeCount || f.now >= f.completeAt+openReserveTime {
		f.completeCount, f.completeAt, f.reserve.BaseShare = summary.ForwarderCount, f.now, 0
	}
	// When one of three forwarders fails, joins must not take the base reserve that is now needed.
	f.reserve = budget.Reserve{BaseShare: max(baseShare, f.reserve.BaseShare), ExtraShare: float64(f.updateJoinPercent(summary)-100) / 100, IsSingleForwarder: len(f.forwarders) == 1 && f.completeCount == 1}
	if f.now >= f.nextBaseShareSampleAt {
		f.pastBaseShares, f.nextBaseShareSampleAt = [2]float64{f.pastBaseShares[1], f.reserve.BaseShare}, f.now+sustainedTime
	}
	return f.reserve
}

// updateJoinPercent returns the join level, which scales each forwarder's limits for the members of running meetings.
func (f *Fleet) updateJoinPercent(summary Summary) int {
	if summary.ForwarderCount == 0 {
		// The meetings that remain on draining forwarders keep their usual limits.
		return 100
	}
	permittedKbps, maxPercent := summary.CapacityKbps, 100*f.completeCount/summary.ForwarderCount
	// Refused clients retry all the time, so they would take any capacity before those for whom it is meant.
	hasWaitingJoins := f.now < f.refusalExpiresAt
	// A fleet with free capacity needs no reserve for joins.
	isFull := summary.Load.Present > scaleKbps(summary.CapacityKbps, f.getComfortableUtilization())
	if f.failedAt >= f.completeAt && isFull && (!hasWaitingJoins || f.now >= f.failedAt+sustainedTime) {
		permittedKbps, f.outageJoinPercent = permittedKbps*int64(f.completeCount)/int64(summary.ForwarderCount), maxPercent
	} else if f.now >= f.failedAt+openReserveTime {
		f.outageJoinPercent = 0
	}
	if f.outageJoinPercent > 0 && !hasWaitingJoins && summary.Load.Present <= permittedKbps {
		// The survivors keep their classes whole until balancing has filled the restarted forwarder.
		return f.outageJoinPercent
	}
	// Moves can fill a forwarder beyond its capacity. Joins may then fill the others only to the level at which the total fits.
	return sort.Search(maxPercent, func(percent int) bool {
		var kbps int64
		for _, zone := range f.zones {
			for _, forwarder := range zone.scanForwarders() {
				if forwarder.IsActive() {
					kbps += max(forwarder.load.Present, forwarder.capacityKbps*int64(percent+1)/100)
				}
			}
		}
		return kbps > permittedKbps
	})
}

// computeDrainUtilization returns the reported utilization at which the active forwarders keep their base
// reserve. A drain raises that reserve, and for some seconds the reports still assume the previous one.
func (f *Fleet) computeDrainUtilization() float64 {
	summary := SummarizeZones(f.zones...)
	baseShare := budget.ComputeBaseReserve(f.options.ToleratedFailureCount, summary.ForwarderCount, summary.LargestCapacityKbps, summary.CapacityKbps)
	return min(1, (1-baseShare)/(1-min(f.pastBaseShares[0], f.pastBaseShares[1])))
}

// isOverfull reports whether the forwarder's members use a part of the reserve.
func (f *Fleet) isOverfull(forwarder *Forwarder) bool {
	return forwarder.load.Present > scaleKbps(forwarder.capacityKbps, f.getUsableShare())
}

// getUsableShare returns the share of a forwarder's capacity that joins may fill.
func (f *Fleet) getUsableShare() float64 { return 1 - f.options.FailoverReserve }

func (f *Fleet) getComfortableUtilization() float64 {
	return comfortableShareOfUsable * f.getUsableShare()
}
