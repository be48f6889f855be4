package scenario

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// never is later than any time of a run, and small enough that adding a duration cannot overflow.
const never = time.Duration(1 << 61)

// Interval is the half-open time range [Start, End). It is empty if End is not after Start.
type Interval struct{ Start, End time.Duration }

// Contains reports whether at is inside the interval.
func (i Interval) Contains(at time.Duration) bool { return i.Start <= at && at < i.End }

// GetDuration returns the length of the interval, or 0 if it is empty.
func (i Interval) GetDuration() time.Duration { return max(0, i.End-i.Start) }

// Intersect returns the part of the interval that is inside other.
func (i Interval) Intersect(other Interval) Interval {
	return Interval{max(i.Start, other.Start), min(i.End, other.End)}
}

// Overlaps reports whether the two intervals have a time in common.
func (i Interval) Overlaps(other Interval) bool { return i.Intersect(other).GetDuration() > 0 }

// Intervals is a set of times: ascending, non-empty intervals that do not touch.
type Intervals []Interval

// MergeIntervals returns the union of intervals that may be empty, unordered or overlapping.
func MergeIntervals(intervals ...Interval) Intervals {
	sorted := slices.Clone(intervals)
	slices.SortFunc(sorted, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	merged := Intervals(sorted[:0])
	for _, interval := range sorted {
		if last := len(merged) - 1; last >= 0 && interval.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, interval.End)
		} else if interval.GetDuration() > 0 {
			merged = append(merged, interval)
		}
	}
	return merged
}

// findEndingAfter returns the index of the first interval that ends after at.
func (s Intervals) findEndingAfter(at time.Duration) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > at })
}

// Contains reports whether at is in the set.
func (s Intervals) Contains(at time.Duration) bool {
	index := s.findEndingAfter(at)
	return index < len(s) && s[index].Start <= at
}

// Overlaps reports whether any time of interval is in the set.
func (s Intervals) Overlaps(interval Interval) bool {
	index := s.findEndingAfter(interval.Start)
	return index < len(s) && s[index].Overlaps(interval)
}

// GetDuration returns the total length of the set.
func (s Intervals) GetDuration() time.Duration {
	var total time.Duration
	for _, interval := range s {
		total += interval.GetDuration()
	}
	return total
}

// Intersect returns the part of the set that is inside bounds.
func (s Intervals) Intersect(bounds Interval) Intervals {
	var result Intervals
	for index := s.findEndingAfter(bounds.Start); index < len(s) && s[index].Overlaps(bounds); index++ {
		result = append(result, s[index].Intersect(bounds))
	}
	return result
}

// Subtract returns the part of the set that is outside other.
func (s Intervals) Subtract(other Intervals) Intervals {
	var result Intervals
	for _, remainder := range s {
		for index := other.findEndingAfter(remainder.Start); index < len(other) && other[index].Overlaps(remainder); index++ {
			if other[index].Start > remainder.Start {
				result = append(result, Interval{remainder.Start, other[index].Start})
			}
			remainder.Start = other[index].End
		}
		if remainder.GetDuration() > 0 {
			result = append(result, remainder)
		}
	}
	return result
}

// Interpolate returns the value of the curve at a time. It is constant outside its points.
func (c Curve) Interpolate(at time.Duration) float64 {
	next := sort.Search(len(c), func(index int) bool { return c[index].At > at })
	if next == 0 || next == len(c) {
		return c[max(0, next-1)].Value
	}
	previous := c[next-1]
	return previous.Value + (c[next].Value-previous.Value)*float64(at-previous.At)/float64(c[next].At-previous.At)
}
