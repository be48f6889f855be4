package score

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// SentRate compares the layers that a forwarder sent after a reduction with the capacity. On a shared link both are the group's totals.
type SentRate struct {
	// Window starts ShiftDeadline after feedback could first show the reduction, which takes the viewer's base RTT.
	Window interval
	// Kbps is the highest nominal IP rate of the layers, audio and screen within Window. It is 0 if no camera was sent.
	Kbps, CapacityKbps float64
}

func (v *viewer) getSentRateWindow(reductionStart time.Duration) interval {
	deadline := reductionStart + v.Participant.GetLink(reductionStart).RTT + ShiftDeadline
	return makeInterval(deadline, deadline+fitWindow)
}

// visitSentRates calls visit for each part of period in which the set of sent layers is constant and not empty.
func (v *viewer) visitSentRates(period interval, visit func(part interval, videoKbps float64)) {
	runs := slices.DeleteFunc(slices.Clone(v.SentLayers), func(run history.SentLayer) bool { return !run.Overlaps(period) })
	var times []time.Duration
	for _, run := range runs {
		times = append(times, run.Start, run.End)
	}
	for _, part := range splitInterval(period, times) {
		videoKbps, sourceKbps := 0.0, map[history.SessionID]float64{}
		for _, run := range runs {
			kbps := v.meeting.videoKbps[min(int(run.Layer), len(v.meeting.videoKbps)-1)]
			if run.Layer == history.ReducedLayer {
				kbps = v.meeting.reducedKbps
			}
			if run.Contains(part.Start) && kbps > sourceKbps[run.Source] {
				videoKbps += kbps - sourceKbps[run.Source]
				sourceKbps[run.Source] = kbps
			}
		}
		if videoKbps > 0 {
			visit(part, videoKbps)
		}
	}
}

// measureSentRate judges a reduction of the viewer's own link, against the capacity that completes its downshift.
func (v *viewer) measureSentRate(change capacityChange, reductionStart time.Duration) SentRate {
	sent := SentRate{Window: v.getSentRateWindow(reductionStart).Intersect(change.interval)}
	v.visitSentRates(sent.Window, func(part interval, videoKbps float64) {
		sent.Kbps = max(sent.Kbps, videoKbps+v.getActivePriorityKbps(part.Start))
	})
	fairKbps, physicalKbps := v.getFittingKbps(change, sent.Window.Start)
	// A download that starts later is a change with its own deadline.
	if sent.CapacityKbps = max(fairKbps, change.toKbps); v.rendersReference(sent.Window.Start, max(sent.Window.End, change.Start+sustainedChange), math.Inf(1)) {
		sent.CapacityKbps = max(sent.CapacityKbps, physicalKbps)
	}
	return sent
}

// addSentRates adds the viewer's rate at the start of each bin of its session to sentKbps.
func (u *sharedUsage) addSentRates(v *viewer) {
	for bin := convertToBin(v.admittedAt); bin < convertToBin(v.GetActualEnd()); bin++ {
		u.sentKbps[bin] += v.getActivePriorityKbps(time.Duration(bin) * sharedBinWidth)
	}
	v.visitSentRates(v.Interval, func(part interval, videoKbps float64) {
		for bin := convertToBin(part.Start); bin < convertToBin(part.End); bin++ {
			u.sentKbps[bin] += videoKbps
		}
	})
}

// completeSharedSentRate sets the rates of the bin of the window in which the group's total is highest relative to the capacity.
func (t *Tally) completeSharedSentRate(shift *Shift) {
	provider, sent := t.scorer.Plan.Sessions[shift.Session].Participant.Provider, &shift.Sent
	sentKbps := t.ensureSharedUsage(provider.Index).sentKbps
	for bin := convertToBin(sent.Window.Start); bin < convertToBin(sent.Window.End); bin++ {
		// The later part of a falling ramp has its own deadlines.
		at, curve := time.Duration(bin)*sharedBinWidth, provider.KbpsPerActiveMember
		capacityKbps := max(curve.Interpolate(shift.At), curve.Interpolate(at)) * float64(provider.CountActiveMembers(at))
		if sent.Kbps == 0 || sentKbps[bin]-capacityKbps > sent.Kbps-sent.CapacityKbps {
			sent.Kbps, sent.CapacityKbps = sentKbps[bin], capacityKbps
		}
	}
}
