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
		if index+1 == len(lessons) || unixMs < computeBoundary(&lessons[index], &lessons[index+1]) {
			return lessons[index].ID
		}
	}
	return 0
}

// computeBoundary returns the Unix millisecond from which newcomers join next instead of previous.
// It is after the start of previous, and not after that of next.
func computeBoundary(previous, next *Lesson) int64 {
	endUnixMs := previous.EndUnixMs
	if endUnixMs == 0 {
		endUnixMs = min(previous.StartUnixMs+assumedDuration.Milliseconds(), next.StartUnixMs-assumedBreak.Milliseconds())
	}
	midpointUnixMs := (previous.StartUnixMs + next.StartUnixMs + 1) / 2
	return max(midpointUnixMs, min(endUnixMs, next.StartUnixMs-minArrivalLead.Milliseconds()))
}
