package lesson

import "time"

const (
	// minArrivalLead is how long before its start a lesson takes the newcomers, even if the previous one has not ended.
	minArrivalLead = 5 * time.Minute
	// A lesson without an end is assumed to last for assumedDuration, and to end at least assumedBreak before the next.
	assumedDuration = 2 * time.Hour
	assumedBreak    = 15 * time.Minute
)

// Resolve returns the ID of the lesson that a token without one joins at unixMs, or zero if lessons is empty.
// lessons is sorted by start. The result depends only on the last lesson that has started and the first that has not.
func Resolve(lessons []Lesson, unixMs int64) int64 {
	for index := range lessons {
		if index+1 == len(lessons) || unixMs < ComputeBoundary(lessons[index].StartUnixMs, lessons[index].EndUnixMs, lessons[index+1].StartUnixMs) {
			return lessons[index].ID
		}
	}
	return 0
}

// ComputeBoundary returns the Unix millisecond at which Resolve changes from a lesson to the next one.
// It is after startUnixMs, and not after nextStartUnixMs. endUnixMs may be zero.
func ComputeBoundary(startUnixMs, endUnixMs, nextStartUnixMs int64) int64 {
	if endUnixMs == 0 {
		endUnixMs = min(startUnixMs+assumedDuration.Milliseconds(), nextStartUnixMs-assumedBreak.Milliseconds())
	}
	midpointUnixMs := (startUnixMs + nextStartUnixMs + 1) / 2
	return max(midpointUnixMs, min(endUnixMs, nextStartUnixMs-minArrivalLead.Milliseconds()))
}

// IsEarlierPeriod reports whether a class that began at beginUnixMs is too late for the schedule. endUnixMs may be zero.
func IsEarlierPeriod(startUnixMs, endUnixMs, beginUnixMs int64) bool {
	return endUnixMs != 0 && beginUnixMs >= ComputeBoundary(startUnixMs, endUnixMs, endUnixMs)
}

// ComputeUnscheduledEnd returns the Unix millisecond until which an unscheduled lesson that has members takes the
// newcomers, instead of the result of Resolve. firstStartUnixMs is the meeting's first start that is not an earlier period.
func ComputeUnscheduledEnd(firstStartUnixMs int64) int64 {
	return firstStartUnixMs - assumedBreak.Milliseconds()
}

// CanAdopt reports whether a schedule that is added at unixMs describes the unscheduled lesson
// that began at beginUnixMs, and neither an earlier nor a later period. endUnixMs may be zero.
func CanAdopt(startUnixMs, endUnixMs, beginUnixMs, unixMs int64) bool {
	return !IsEarlierPeriod(startUnixMs, endUnixMs, beginUnixMs) && startUnixMs <= max(unixMs, beginUnixMs+assumedBreak.Milliseconds())
}
