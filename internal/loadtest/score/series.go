package score

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// step gives a value from at until the next step.
type step struct {
	at    time.Duration
	value float64
}

// stepFunction is a piecewise constant function of time. Its first step also covers earlier times.
type stepFunction []step

// appendStep adds a step, unless it repeats the last value.
func (f stepFunction) appendStep(at time.Duration, value float64) stepFunction {
	if len(f) > 0 && f[len(f)-1].value == value {
		return f
	}
	return append(f, step{at, value})
}

func (f stepFunction) findStep(at time.Duration) int {
	if len(f) == 1 {
		return 0
	}
	return max(0, sort.Search(len(f), func(index int) bool { return f[index].at > at })-1)
}

func (f stepFunction) getValue(at time.Duration) float64 { return f[f.findStep(at)].value }

func (f stepFunction) hasStepAt(at time.Duration) bool { return f[f.findStep(at)].at == at }

// findNextStepTime returns the time of the first step after at, or Never.
func (f stepFunction) findNextStepTime(at time.Duration) time.Duration {
	if next := f.findStep(at) + 1; next < len(f) {
		return f[next].at
	}
	return Never
}

// getLowest returns the minimum from at-window to at.
func (f stepFunction) getLowest(at, window time.Duration) float64 {
	lowest := math.Inf(1)
	for _, current := range f[f.findStep(at-window) : f.findStep(at)+1] {
		lowest = min(lowest, current.value)
	}
	return lowest
}

// appendBreakpoints adds the times within bounds at which getLowest can change.
func (f stepFunction) appendBreakpoints(times []time.Duration, bounds interval, window time.Duration) []time.Duration {
	for _, current := range f[f.findStep(bounds.Start-window) : f.findStep(bounds.End)+1] {
		times = append(times, current.at, current.at+window)
	}
	return times
}

// listReductions returns an interval of zero length for each step that lowers the value.
func (f stepFunction) listReductions() []interval {
	var reductions []interval
	for index := 1; index < len(f); index++ {
		if f[index].value < f[index-1].value {
			reductions = append(reductions, makeInterval(f[index].at, f[index].at))
		}
	}
	return reductions
}

// splitInterval cuts bounds at the times that lie inside it. It sorts times.
func splitInterval(bounds interval, times []time.Duration) []interval {
	slices.Sort(times)
	var parts []interval
	for _, at := range times {
		if at > bounds.Start && at < bounds.End {
			parts = append(parts, makeInterval(bounds.Start, at))
			bounds.Start = at
		}
	}
	if bounds.GetDuration() > 0 {
		parts = append(parts, bounds)
	}
	return parts
}

// Series holds one value for each second of the run, or for each bin of another width.
type Series []float64

// addInterval adds value to each bin, in proportion to the part of the bin that period covers.
func (s Series) addInterval(period interval, binWidth time.Duration, value float64) {
	for bin := max(0, int(period.Start/binWidth)); bin < len(s) && time.Duration(bin)*binWidth < period.End; bin++ {
		overlap := period.Intersect(makeInterval(time.Duration(bin)*binWidth, time.Duration(bin+1)*binWidth))
		s[bin] += value * float64(overlap.GetDuration()) / float64(binWidth)
	}
}

// addAt adds value to the second that contains at, if the series has that second.
func (s Series) addAt(at time.Duration, value float64) {
	if at >= 0 && int(at/time.Second) < len(s) {
		s[at/time.Second] += value
	}
}

func (s Series) addSeries(other Series) {
	for index, value := range other {
		s[index] += value
	}
}

func (s Series) getMean() float64 {
	sum := 0.0
	for _, value := range s {
		sum += value
	}
	return sum / float64(len(s))
}

// ensureSeries returns the series of key, which it creates with length values if it is missing.
func ensureSeries[K comparable](seriesByKey map[K]Series, key K, length int) Series {
	if seriesByKey[key] == nil {
		seriesByKey[key] = make(Series, length)
	}
	return seriesByKey[key]
}

func sortByTime[T any](elements []T, getTime func(T) time.Duration) {
	slices.SortStableFunc(elements, func(a, b T) int { return cmp.Compare(getTime(a), getTime(b)) })
}

// findLatest returns the last of the ascending elements whose time is at or before at, or nil.
func findLatest[T any](elements []T, at time.Duration, getTime func(*T) time.Duration) *T {
	next := sort.Search(len(elements), func(index int) bool { return getTime(&elements[index]) > at })
	if next == 0 {
		return nil
	}
	return &elements[next-1]
}
