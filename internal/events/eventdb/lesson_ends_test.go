package eventdb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestFindEndsReturnsTheLastEndOfEachLessonAfterItsHead(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		insertAction := func(rosterKey string, lessonID int64, action string) events.LessonEnd {
			f.insertCommit(startTime, rosterKey, roster.Event{Kind: roster.EventModerated, Detail: action, LessonID: lessonID, UnixMs: f.revision + 1})
			return events.LessonEnd{RosterKey: rosterKey, RosterVersion: store.NewVersion(1, f.revision), UnixMs: f.revision}
		}
		restartedKey, scheduledKey := lesson.FormatKey("restarted", 1), lesson.FormatKey("scheduled", 1)
		insertAction(restartedKey, 1, "end")
		f.insertCommit(startTime, "ended", eventstest.NewSession(1, "ada", startTime, 0)[0])
		headVersion := store.NewVersion(1, f.revision)
		insertAction("running", 1, "lock")
		insertAction("running", 2, "end")
		insertAction(scheduledKey, 1, "end")
		expected := []events.LessonEnd{insertAction("followed", 1, "end"), insertAction("ended", 1, "end"), insertAction(scheduledKey, 1, "end")}
		f.insertCommit(startTime, "followed", eventstest.NewSession(2, "ada", startTime, 0)[0])
		f.insertCommit(startTime, lesson.FormatKey("scheduled", 2), eventstest.NewSession(2, "ada", startTime, 0)[0])
		expected[0].HasLaterMember = true
		var lessons []events.RunningLesson
		for _, rosterKey := range []string{"ended", "followed", "running", restartedKey, scheduledKey} {
			lessons = append(lessons, events.RunningLesson{RosterKey: rosterKey, LessonID: 1, HeadVersion: headVersion})
		}
		ends, err := f.FindEnds(t.Context(), lessons)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, ends)
	})
}
