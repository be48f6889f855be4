// Package lesson defines a scheduled lesson, and decides which one a join belongs to. It does no I/O.
package lesson

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// RetentionAfterStart and retentionAfterEnd must both pass before a lesson is deleted, so that its policy also applies if it starts late.
	RetentionAfterStart = 2 * time.Hour
	retentionAfterEnd   = time.Hour

	// CancellationTimeout is how long the lobby and the new joins of a deleted lesson wait for it to be stored again.
	CancellationTimeout = time.Minute

	maxDuration = 24 * time.Hour
	// MaxYear is the last one that RFC 3339 can express.
	MaxYear = 9999
	// MaxTitleBytes keeps assignments small, which carry up to six titles.
	MaxTitleBytes = 256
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
	Status    Status
}

// DecodeAll converts the lessons of an assignment.
func DecodeAll(records []*clusterpb.Lesson) []Lesson {
	lessons := make([]Lesson, len(records))
	for index, record := range records {
		status := Status{IsOnDemand: record.IsOnDemand, IsDeleted: record.IsDeleted}
		lessons[index] = Lesson{record.Id, record.Title, record.StartUnixMs, record.EndUnixMs, RestorePolicy(record.Policy), status}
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
	return max(startUnixMs+RetentionAfterStart.Milliseconds(), endUnixMs+retentionAfterEnd.Milliseconds())
}

// ValidateInterval returns an error that names the invalid time. endUnixMs may be zero.
func ValidateInterval(startUnixMs, endUnixMs int64) error {
	switch year := time.UnixMilli(max(startUnixMs, endUnixMs)).UTC().Year(); {
	case year > MaxYear:
		return fmt.Errorf("start_time or end_time is in the year %d in UTC; expected at most %d", year, MaxYear)
	case endUnixMs == 0:
		return nil
	case endUnixMs <= startUnixMs:
		return errors.New("end_time is not after start_time")
	case endUnixMs-startUnixMs > maxDuration.Milliseconds():
		return fmt.Errorf("end_time is more than %v hours after start_time", maxDuration.Hours())
	}
	return nil
}

// ValidateTitle accepts an empty title.
func ValidateTitle(title string) error {
	if len(title) > MaxTitleBytes || !utf8.ValidString(title) || strings.ContainsFunc(title, unicode.IsControl) {
		return fmt.Errorf("title must be UTF-8 of at most %d bytes without control characters", MaxTitleBytes)
	}
	return nil
}
