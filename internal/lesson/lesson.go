// Package lesson defines a scheduled lesson, and decides which one a join belongs to. It does no I/O.
package lesson

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// A lesson is stored until both retention times have passed, so that its policy also applies if it starts late.
	retentionAfterStart = 2 * time.Hour
	retentionAfterEnd   = time.Hour
)

// Lesson is one scheduled use of a meeting ID.
type Lesson struct {
	// ID is positive and unique within the meeting. A move keeps it, so it implies no order.
	ID    int64
	Title string
	// StartUnixMs is unique within the meeting.
	StartUnixMs int64
	// EndUnixMs is zero if the schedule has no end.
	EndUnixMs int64
	Policy    signaling.LessonPolicy
}

// DecodeAll converts the lessons of an assignment.
func DecodeAll(records []*clusterpb.Lesson) []Lesson {
	lessons := make([]Lesson, len(records))
	for index, record := range records {
		lessons[index] = Lesson{record.Id, record.Title, record.StartUnixMs, record.EndUnixMs, RestorePolicy(record.Policy)}
	}
	return lessons
}

// Find returns the lesson with lessonID, or nil.
func Find(lessons []Lesson, lessonID int64) *Lesson {
	return findFirst(lessons, func(candidate Lesson) bool { return candidate.ID == lessonID })
}

// FindNext returns the first lesson that starts after afterUnixMs, or nil. lessons is sorted by start.
func FindNext(lessons []Lesson, afterUnixMs int64) *Lesson {
	return findFirst(lessons, func(candidate Lesson) bool { return candidate.StartUnixMs > afterUnixMs })
}

func findFirst(lessons []Lesson, isMatch func(Lesson) bool) *Lesson {
	if index := slices.IndexFunc(lessons, isMatch); index >= 0 {
		return &lessons[index]
	}
	return nil
}

// ComputeExpiry returns the Unix millisecond after which a lesson without members is deleted. endUnixMs may be zero.
func ComputeExpiry(startUnixMs, endUnixMs int64) int64 {
	return max(startUnixMs+retentionAfterStart.Milliseconds(), endUnixMs+retentionAfterEnd.Milliseconds())
}
