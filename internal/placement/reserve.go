package placement

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// openReserveTime is how long running meetings may grow as if a failed forwarder still ran.
const openReserveTime = time.Minute

// UpdateReserve returns what the forwarders must now keep free.
func (f *Fleet) UpdateReserve() budget.Reserve {
	summary := SummarizeZones(f.zones...)
	baseShare := budget.ComputeBaseReserve(summary.ForwarderCount, summary.LargestCapacityKbps, summary.CapacityKbps)
	if summary.ForwarderCount >= f.completeCount || f.now >= f.completeAt+openReserveTime {
		f.completeCount, f.completeAt, f.reserve.BaseShare = summary.ForwarderCount, f.now, 0
	}
	// When one of three forwarders fails, joins must not take the reserve that is now needed.
	f.reserve = budget.Reserve{BaseShare: max(baseShare, f.reserve.BaseShare)}
	// The members of the failed forwarder take their part first. A fleet with free capacity needs no reserve for joins.
	if f.failedAt >= f.completeAt && f.now >= f.failedAt+sustainedTime && summary.Load.Present > scaleKbps(summary.CapacityKbps, f.getComfortableUtilization()) {
		f.reserve.LostShare = 1 - float64(summary.ForwarderCount)/float64(f.completeCount)
	}
	return f.reserve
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
