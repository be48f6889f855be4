package score

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// addRepair adds the viewer's repair bytes to the run's share if its link was clean: during the whole
// session it lost, dropped, reordered and held back nothing, and no fault or address change hit it.
func (t *Tally) addRepair(v *viewer) {
	isImpaired := func(counters history.LinkCounters) bool {
		return counters.LostPacketCount+counters.DroppedPacketCount > 0 || counters.MaxQueueDelay >= congestedQueueDelay
	}
	if len(v.faults) > 0 || len(v.Participant.Addresses) > 1 ||
		slices.ContainsFunc(v.Participant.LinkPhases, func(phase scenario.LinkPhase) bool { return phase.ReorderRate > 0 }) ||
		slices.ContainsFunc(v.LinkSamples, func(sample history.LinkSample) bool { return isImpaired(sample.Downlink) || isImpaired(sample.Uplink) }) {
		return
	}
	t.addRatio("clean_link_repair_share", float64(v.ReceivedBytes.RepairBytes), float64(v.ReceivedBytes.MediaBytes+v.ReceivedBytes.RepairBytes))
	t.addRatio("clean_uplink_repair_share", float64(v.SentBytes.RepairBytes), float64(v.SentBytes.MediaBytes+v.SentBytes.RepairBytes))
}
