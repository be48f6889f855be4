package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// minTraceFall is the fall of a trace's mean over sustainedChange that makes a change.
	minTraceFall = 0.3
	// traceStep is the resolution of the time of such a fall.
	traceStep = 100 * time.Millisecond
)

// isTraceStep reports whether a step of the downlink's capacity comes from a trace and not from the schedule.
func isTraceStep(participant *scenario.Participant, at time.Duration) bool {
	return !slices.ContainsFunc(participant.LinkPhases, func(phase scenario.LinkPhase) bool {
		return phase.Start == at && (phase.Trace == nil || phase.Trace == participant.GetLink(at-1).Trace &&
			phase.Downloads != participant.GetLink(at-1).Downloads)
	})
}

// appendTrace adds the capacity, the outages and the falls of one phase that replays a trace.
func (l *accessLink) appendTrace(participant *scenario.Participant, period interval, parameters scenario.Link) {
	var times []time.Duration
	var outages intervals
	for _, gap := range parameters.Trace.ListGaps(period.Start, period.End, freezeThreshold) {
		outages = append(outages, makeInterval(gap[0], gap[1]))
		times = append(times, gap[0], gap[1])
	}
	for second := period.Start.Truncate(time.Second); second < period.End; second += time.Second {
		times = append(times, second)
	}
	for _, part := range splitInterval(period, times) {
		second, kbps := part.Start.Truncate(time.Second), 0.0
		if !outages.Contains(part.Start) {
			kbps = parameters.Trace.GetKbpsBetween(second, second+time.Second)
		}
		l.appendDownlinkStep(part.Start, kbps, parameters)
	}
	l.traceFalls = append(l.traceFalls, listTraceFalls(participant, period)...)
}

// getMeanDownlinkKbps returns the mean physical rate of the downlink within period.
func getMeanDownlinkKbps(participant *scenario.Participant, period interval) float64 {
	kilobits := 0.0
	for index, phase := range participant.LinkPhases {
		part := period.Intersect(makeInterval(phase.Start, Never))
		if index+1 < len(participant.LinkPhases) {
			part.End = min(part.End, participant.LinkPhases[index+1].Start)
		}
		if kbps := phase.DownlinkKbps; part.GetDuration() > 0 && !IsOutage(phase.Link) {
			if phase.Trace != nil {
				kbps = phase.Trace.GetKbpsBetween(part.Start, part.End)
			}
			kilobits += kbps * part.GetDuration().Seconds()
		}
	}
	return kilobits / period.GetDuration().Seconds()
}

// listTraceFalls returns the times within period at which the mean of the next 4 s is over 30% below
// that of the last 4 s. Of several that are close together, it keeps the one with the largest difference.
func listTraceFalls(participant *scenario.Participant, period interval) []capacityChange {
	var candidates, falls []capacityChange
	for at := max(period.Start, sustainedChange); at < period.End; at += traceStep {
		after := makeInterval(at, at+sustainedChange)
		fromKbps, toKbps := getMeanDownlinkKbps(participant, makeInterval(at-sustainedChange, at)), getMeanDownlinkKbps(participant, after)
		if parameters := participant.GetLink(at); toKbps < (1-minTraceFall)*fromKbps {
			candidates = append(candidates, capacityChange{after, divideAmongFlows(fromKbps, parameters), divideAmongFlows(toKbps, parameters), true})
		}
	}
	for _, candidate := range candidates {
		isNear := func(other capacityChange) bool { return (other.Start - candidate.Start).Abs() <= sustainedChange/2 }
		if !slices.ContainsFunc(falls, isNear) && !slices.ContainsFunc(candidates, func(other capacityChange) bool {
			return isNear(other) && other.fromKbps-other.toKbps > candidate.fromKbps-candidate.toKbps
		}) {
			falls = append(falls, candidate)
		}
	}
	return falls
}
