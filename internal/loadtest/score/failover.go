package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// addFirstFramesAfterFaults adds the time from each fault that cost the viewer its forwarder until its
// main tile rendered a picture that was captured after the fault.
func (t *Tally) addFirstFramesAfterFaults(v *viewer) {
	for _, fault := range v.faults {
		isRehomed := slices.ContainsFunc(v.transports, func(transport history.Transport) bool {
			return !transport.IsPlanned && fault.Active.Contains(transport.Start)
		})
		isFatal := fault.Type == scenario.FaultKill || fault.Type == scenario.FaultPowerLoss
		isDue := v.getMainTime().Intersect(fault.Exclusion).GetDuration() == fault.Exclusion.GetDuration()
		if !isFatal && !isRehomed || !isDue || !v.isServedByTarget(fault, makeInterval(fault.At, fault.At+time.Millisecond)) {
			continue
		}
		// The margin omits pictures that the target forwarded while the fault was being injected.
		duration := v.mainPictures.selectCaptured(makeInterval(fault.At+freezeThreshold, Never)).findFirstRendered(0)
		if duration != Never {
			duration -= fault.At
		}
		t.addDuration("fault_to_first_frame", duration)
	}
}

// summarizeFaultCost divides the CPU time that the only fault of a run has added among the faulted viewers. That is the time of
// all server processes in twice the fault's exclusion, less their time in the equally long period after it.
// The period before the fault is no baseline, because other processes carried the load then.
func (t *Tally) summarizeFaultCost() {
	if len(t.scorer.Faults) != 1 {
		return
	}
	// The processes are sampled at whole seconds.
	start, length := t.scorer.Faults[0].At.Truncate(time.Second), 2*t.scorer.Plan.Scenario.FaultExclusion
	if start+2*length >= t.scorer.Plan.Scenario.Duration {
		return
	}
	var addedMs float64
	for _, sample := range t.scorer.Run.NodeSamples {
		recovery, baseline := sample.Intersect(makeInterval(start, start+length)), sample.Intersect(makeInterval(start+length, start+2*length))
		if sample.GetDuration() > 0 {
			addedMs += ConvertToMilliseconds(sample.CPUTime) * float64(recovery.GetDuration()-baseline.GetDuration()) / float64(sample.GetDuration())
		}
	}
	t.addRatio("fault_cpu_ms_per_viewer", addedMs, t.sums["faulted_viewer_count"])
}
