package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// findCircumstance names what accompanied a late downshift, or returns "". Check 10 reports each name separately, and excuses none.
func (v *viewer) findCircumstance(shift Shift) string {
	period := makeInterval(shift.At, shift.At+ShiftDeadline+fitWindow)
	hasLongQueue := slices.ContainsFunc(v.LinkSamples, func(sample history.LinkSample) bool {
		return sample.Overlaps(period) && sample.Downlink.MaxQueueDelay > renderDeadline
	})
	hasDownload := func(at time.Duration) bool { return v.Participant.GetLink(at).Downloads.CountFlows() > 0 }
	switch isBesideDownload := hasDownload(period.Start) || hasDownload(period.End); {
	case slices.ContainsFunc(v.faults, func(fault Fault) bool { return fault.Exclusion.Overlaps(period) }):
		return "during a fault"
	case isBesideDownload && hasLongQueue:
		return "beside a download, with a queue of over 400 ms"
	case isBesideDownload:
		return "beside a download"
	case slices.ContainsFunc(v.findSpans(shift.At), func(s *span) bool { return s.source.unavailableTime.Overlaps(period) }):
		return "while a source's uplink lost packets beyond timely repair"
	}
	return ""
}
