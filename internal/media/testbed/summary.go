package testbed

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Summary aggregates the results of many viewers. Shares of no samples are 1.
type Summary struct {
	ViewerCount      int
	SmoothShare      float64
	EnhancementRatio float64

	DownshiftCount                             int
	DownshiftShareWithin2s                     float64
	DownshiftMedian, DownshiftMax              time.Duration
	UpshiftShareWithin2s, UpshiftShareWithin5s float64
	UpshiftMedian                              time.Duration
	StartupShareWithin2s                       float64

	ReversalsPerMinuteP95   float64
	DownswitchesPerViewer   float64
	RenderedKbps, ProbeKbps float64
}

// Summarize aggregates the viewers of cohort, or all viewers if cohort is empty.
func (r Result) Summarize(cohort string) Summary {
	var s Summary
	var downshifts, upshifts, startups []time.Duration
	var reversals []float64
	for _, viewer := range r.Viewers {
		if cohort != "" && viewer.Cohort != cohort {
			continue
		}
		s.ViewerCount++
		if viewer.IsSmooth {
			s.SmoothShare++
		}
		s.EnhancementRatio += viewer.EnhancementRatio
		s.DownswitchesPerViewer += float64(viewer.DownswitchCount)
		s.RenderedKbps += viewer.RenderedKbps
		s.ProbeKbps += viewer.ProbeKbps
		downshifts, upshifts = append(downshifts, viewer.Downshifts...), append(upshifts, viewer.Upshifts...)
		startups, reversals = append(startups, viewer.Startup), append(reversals, viewer.ReversalsPerMinute)
	}
	for _, sum := range []*float64{&s.SmoothShare, &s.EnhancementRatio, &s.DownswitchesPerViewer, &s.RenderedKbps, &s.ProbeKbps} {
		*sum /= float64(max(s.ViewerCount, 1))
	}
	s.DownshiftCount, s.DownshiftShareWithin2s = len(downshifts), getShareWithin(downshifts, 2*time.Second)
	s.DownshiftMedian, s.DownshiftMax = getQuantile(downshifts, 0.5), getQuantile(downshifts, 1)
	s.UpshiftShareWithin2s, s.UpshiftShareWithin5s = getShareWithin(upshifts, 2*time.Second), getShareWithin(upshifts, 5*time.Second)
	s.UpshiftMedian, s.StartupShareWithin2s = getQuantile(upshifts, 0.5), getShareWithin(startups, 2*time.Second)
	s.ReversalsPerMinuteP95 = getQuantile(reversals, 0.95)
	return s
}

// SharedSummary describes the shared link during one constant-rate phase.
type SharedSummary struct {
	// Utilization is rendered over capacity, DropShare dropped over offered, and PaddingShare padding
	// over capacity. ThroughputVariation is the coefficient of variation of the rendered rate.
	Utilization, DropShare, PaddingShare, ThroughputVariation float64
}

// SummarizeSharedLink aggregates the whole seconds in [start, end).
func (r Result) SummarizeSharedLink(start, end time.Duration) SharedSummary {
	seconds := r.SharedSeconds[start/time.Second : end/time.Second]
	var total SharedSecond
	var squareSum float64
	for _, second := range seconds {
		total.CapacityKbps += second.CapacityKbps
		total.OfferedKbps += second.OfferedKbps
		total.DroppedKbps += second.DroppedKbps
		total.PaddingKbps += second.PaddingKbps
		total.RenderedKbps += second.RenderedKbps
		squareSum += second.RenderedKbps * second.RenderedKbps
	}
	mean := total.RenderedKbps / float64(len(seconds))
	return SharedSummary{
		Utilization:         total.RenderedKbps / total.CapacityKbps,
		DropShare:           total.DroppedKbps / total.OfferedKbps,
		PaddingShare:        total.PaddingKbps / total.CapacityKbps,
		ThroughputVariation: math.Sqrt(max(squareSum/float64(len(seconds))-mean*mean, 0)) / mean,
	}
}

func getShareWithin(durations []time.Duration, limit time.Duration) float64 {
	lateCount := 0
	for _, duration := range durations {
		if duration > limit {
			lateCount++
		}
	}
	return 1 - float64(lateCount)/float64(max(len(durations), 1))
}

func getQuantile[T cmp.Ordered](values []T, quantile float64) (value T) {
	if len(values) == 0 {
		return value
	}
	slices.Sort(values)
	return values[int(quantile*float64(len(values)-1))]
}
