package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// sustainedChange is how long a capacity must hold for its change to count.
const sustainedChange = 4 * time.Second

// capacityChange is a change of the capacity that the reference allocation spends.
type capacityChange struct {
	// interval lasts from the change for as long as the new capacity holds.
	interval
	fromKbps, toKbps float64
	isTraceFall      bool
}

// newCapacityChange describes the change from the capacity at time before to the capacity during hold.
func (v *viewer) newCapacityChange(before time.Duration, hold interval) capacityChange {
	return capacityChange{interval: hold, fromKbps: v.link.getLowestDownlinkKbps(before, 0), toKbps: v.link.getLowestDownlinkKbps(hold.Start, 0)}
}

// altersReference reports whether the two capacities give the tiles different references.
func (v *viewer) altersReference(change capacityChange) bool {
	spans := v.findSpans(change.Start)
	return !slices.Equal(v.allocateLayers(spans, change.Start, 0, change.fromKbps), v.allocateLayers(spans, change.Start, 0, change.toKbps))
}

// listOwnChanges returns the changes of the viewer's own link: steps of its rate, starts and ends of
// cross traffic, and falls of a trace. Cross traffic does not end the hold of a step of the rate.
func (v *viewer) listOwnChanges() []capacityChange {
	changes := slices.Clone(v.link.traceFalls)
	for _, phase := range v.Participant.LinkPhases[1:] {
		steps := v.link.physicalKbps
		if !steps.hasStepAt(phase.Start) {
			steps = v.link.downlinkKbps
		}
		if steps.hasStepAt(phase.Start) && phase.Trace == nil {
			changes = append(changes, v.newCapacityChange(phase.Start-1, makeInterval(phase.Start, steps.findNextStepTime(phase.Start))))
		}
	}
	return changes
}

// listRampChanges returns the steps of a shared link's falling ramps that alter the reference.
// Each holds until the capacity rises again.
func (v *viewer) listRampChanges() []capacityChange {
	shared := v.link.shared
	if shared == nil {
		return nil
	}
	var changes []capacityChange
	for _, ramp := range shared.changes {
		for _, current := range shared.fairShareKbps[shared.fairShareKbps.findStep(ramp.Start)+1 : shared.fairShareKbps.findStep(ramp.End)+1] {
			change := v.newCapacityChange(current.at-1, makeInterval(current.at, shared.findNextRise(current.at)))
			if ramp.isReduction && change.toKbps < change.fromKbps && v.altersReference(change) {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

// listSharedReductions returns the reductions of a shared link: each change of the reference on a
// ramp, and each step or whole ramp, at its end, unless such a change is still due then.
func (v *viewer) listSharedReductions() []capacityChange {
	if v.link.shared == nil {
		return nil
	}
	changes := slices.Clone(v.rampChanges)
	for _, fall := range v.link.shared.changes {
		if fall.isReduction && !slices.ContainsFunc(v.rampChanges, func(change capacityChange) bool {
			return change.Start > max(fall.Start, fall.End-ShiftDeadline) && change.Start <= fall.End
		}) {
			changes = append(changes, v.newCapacityChange(fall.Start-1, makeInterval(fall.End, fall.holdEnd)))
		}
	}
	return changes
}

// findReductionStart returns when a reduction takes effect. Behind a token bucket the layers fit until
// the link first delays or drops a packet, which may be Never.
func (v *viewer) findReductionStart(change capacityChange) time.Duration {
	if parameters := v.Participant.GetLink(change.Start); parameters.TokenBucketBytes == 0 || parameters.Trace != nil || v.meeting.Run.IsFormat1 {
		return change.Start
	}
	if index := slices.IndexFunc(v.LinkSaturations, func(saturation history.LinkSaturation) bool {
		return saturation.At >= change.Start.Truncate(time.Microsecond)
	}); index >= 0 {
		return max(change.Start, v.LinkSaturations[index].At)
	}
	return Never
}
