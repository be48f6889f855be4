// Package quality records a bounded summary of each session's media quality, and names the likely causes of a lesson's impairments.
// Summaries bypass the store and may be lost. journal/quality-summaries.md has the design.
package quality

import (
	"math"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	maxPeriodCount = 48
	maxEventCount  = 16
	// maxPeriodAgeMs bounds how far into the past a report reaches.
	maxPeriodAgeMs = 10 * 60_000
	// maxSkewMs is the variation of the reports' delay within which periods count as adjacent.
	maxSkewMs = 2000
	permille  = 1000
)

// Period is a time in which a session's conditions were about constant.
type Period struct {
	StartUnixMs int64 `json:"start_unix_ms"`
	signaling.QualityMetrics
	// Forwarder served the session at the period's start.
	Forwarder string `json:"forwarder,omitempty"`
}

func (p *Period) getInterval() interval {
	return interval{p.StartUnixMs, p.StartUnixMs + int64(p.DurationMs)}
}

// Event is a change of a session's servers, as the meeting's owner saw it.
type Event struct {
	UnixMs int64 `json:"unix_ms"`
	// Kind is KindFailover or KindMove with the forwarder that the session left, or KindTakeover with the new owner.
	Kind   Kind   `json:"kind"`
	Server string `json:"server"`
}

// Summary has periods that do not overlap, and events, each in order of time.
type Summary struct {
	Periods []Period `json:"periods,omitempty"`
	Events  []Event  `json:"events,omitempty"`
}

// meanMetric is a metric that is averaged over time.
type meanMetric struct {
	value    *uint32
	maxValue uint32
}

func listMeanMetrics(m *signaling.QualityMetrics) [8]meanMetric {
	const maxRoundTripMs, maxHeight = 60_000, 4320
	return [...]meanMetric{
		{&m.RoundTripMs, maxRoundTripMs}, {&m.ReceivedHeight, maxHeight}, {&m.SentHeight, maxHeight},
		{&m.DownlinkLossPermille, permille}, {&m.UplinkLossPermille, permille},
		{&m.DownlinkDeficitPermille, permille}, {&m.UplinkDeficitPermille, permille}, {&m.CPULimitPermille, permille},
	}
}

// addReport clamps the untrusted periods of a report that arrived at unixMs. They cannot replace an earlier period or end in the future.
func (s *Summary) addReport(unixMs int64, forwarder string, report *signaling.QualityReport) {
	for _, reported := range report.Periods {
		startMs := unixMs - int64(reported.AgeMs)
		endMs := min(startMs+int64(reported.DurationMs), unixMs)
		startMs = max(startMs, unixMs-maxPeriodAgeMs)
		if count := len(s.Periods); count > 0 {
			if lastEndMs := s.Periods[count-1].getInterval().endMs; startMs < lastEndMs+maxSkewMs {
				startMs = lastEndMs
			}
		}
		if endMs <= startMs {
			continue
		}
		period := Period{startMs, reported.QualityMetrics, forwarder}
		if index := slices.IndexFunc(s.Events, func(event Event) bool { return event.Kind != KindTakeover && event.UnixMs > startMs }); index >= 0 {
			period.Forwarder = s.Events[index].Server
		}
		period.DurationMs = uint32(endMs - startMs)
		period.FreezeMs = min(period.FreezeMs, period.DurationMs)
		period.FreezeCount = min(period.FreezeCount, period.FreezeMs)
		for _, metric := range listMeanMetrics(&period.QualityMetrics) {
			*metric.value = min(*metric.value, metric.maxValue)
		}
		s.addPeriod(period)
	}
}

func (s *Summary) addPeriod(period Period) {
	if count := len(s.Periods); count > 0 && s.Periods[count-1].computeMergeCost(&period) == 0 {
		s.Periods[count-1].mergePeriod(&period)
		return
	}
	if s.Periods = append(s.Periods, period); len(s.Periods) <= maxPeriodCount {
		return
	}
	bestIndex, minCost := 0, int64(math.MaxInt64)
	for index := range maxPeriodCount {
		if cost := s.Periods[index].computeMergeCost(&s.Periods[index+1]); cost < minCost {
			bestIndex, minCost = index, cost
		}
	}
	s.Periods[bestIndex].mergePeriod(&s.Periods[bestIndex+1])
	s.Periods = slices.Delete(s.Periods, bestIndex+1, bestIndex+2)
}

// computeMergeCost rates the detail that a merge with next would lose. It is zero for periods that look alike.
func (p *Period) computeMergeCost(next *Period) int64 {
	const conditionWeight = 100
	durationMs := next.getInterval().endMs - p.StartUnixMs
	switch {
	case p.getConditions() != next.getConditions() || p.getInterval().endMs != next.StartUnixMs || p.Forwarder != next.Forwarder:
		return conditionWeight * durationMs
	case p.ReceivedHeight != next.ReceivedHeight || p.SentHeight != next.SentHeight || p.FreezeMs > 0 && p.WatchedIndex != next.WatchedIndex:
		return durationMs
	}
	return 0
}

func (p *Period) mergePeriod(next *Period) {
	weight, nextWeight, nextMetrics := uint64(p.DurationMs), uint64(next.DurationMs), listMeanMetrics(&next.QualityMetrics)
	for index, metric := range listMeanMetrics(&p.QualityMetrics) {
		sum := weight*uint64(*metric.value) + nextWeight*uint64(*nextMetrics[index].value)
		*metric.value = uint32((sum + (weight+nextWeight)/2) / (weight + nextWeight))
	}
	if next.FreezeMs > p.FreezeMs || p.FreezeMs == 0 && nextWeight > weight {
		p.WatchedIndex = next.WatchedIndex
	}
	p.FreezeMs += next.FreezeMs
	p.FreezeCount += next.FreezeCount
	p.DurationMs = uint32(next.getInterval().endMs - p.StartUnixMs)
}
