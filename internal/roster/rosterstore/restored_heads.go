package rosterstore

import (
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/store"
)

// ParseRunningLesson returns the lesson in a backup's pair below store.RosterPrefix. It reports false unless that is a head with a running lesson.
func ParseRunningLesson(key string, value []byte, revision int64) (_ events.RunningLesson, isRunning bool) {
	rosterKey, suffix, _ := store.ParseRosterKey(key)
	if suffix != headSuffix {
		return events.RunningLesson{}, false
	}
	head, generation, err := decodeHead(value, 0)
	// A head without a generation cannot be ordered with an event.
	return events.RunningLesson{RosterKey: rosterKey, LessonID: head.Lesson.ID, HeadVersion: store.NewVersion(generation, revision)}, err == nil && head.Lesson.ID != 0 && generation != 0
}

// RepeatEnd returns the encoded head in value after roster.Head.RepeatEnd.
func RepeatEnd(value []byte, end events.LessonEnd) (string, error) {
	head, generation, err := decodeHead(value, 0)
	if err != nil {
		return "", err
	}
	head.RepeatEnd(end.RosterVersion, end.UnixMs, end.HasLaterMember)
	return store.EncodeRecord(convertHead(&head, generation))
}
