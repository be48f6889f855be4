package placement

import "github.com/galewood-learning/galemeet/internal/budget"

// GetReserve returns what the forwarders must keep free, as of the last AdvanceClock or failover.
func (f *Fleet) GetReserve() budget.Reserve { return f.reserve }

func (f *Fleet) updateReserve() {
	var count int
	var largestKbps, totalKbps int64
	for _, zone := range f.zones {
		for _, forwarder := range zone.forwarders {
			if forwarder.IsActive() {
				count, largestKbps, totalKbps = count+1, max(largestKbps, forwarder.capacityKbps), totalKbps+forwarder.capacityKbps
			}
		}
	}
	f.reserve = budget.Reserve{BaseShare: budget.ComputeBaseReserve(count, largestKbps, totalKbps), IsOpen: f.reserveOpensAt <= f.now && f.now < f.reserveClosesAt}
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
