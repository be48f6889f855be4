package roster_test

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// endWithKeptBan returns a meeting at minute 58 whose end has kept a ban of the participant "banned" for the start at minute 60.
func endWithKeptBan(t *testing.T) *writer {
	w := startClassBeforeNextLesson(t, signaling.LessonPolicy{})
	w.leaveMeeting("a")
	w.moderate(signaling.ActionBan, "banned")
	w.moderate(signaling.ActionEnd, "")
	return w
}

func TestShortPeriodWithEarlyTeacherInheritsNoBan(t *testing.T) {
	knownbug.ExpectFailure(t, "short-period-inherits-bans", `actual\s*: "banned"`, func(t *testing.T) {
		w, schedules := endWithKeptBan(t), scheduleSet{60: {}, 70: {}}
		w.storeSchedules(schedules)
		w.advanceWallTime(11 * time.Minute)
		w.storeSchedules(schedules)
		w.addMembers(signaling.RoleTeacher, "next-teacher")
		// At minute 75, both starts have been stored for longer than any move takes.
		w.advanceWallTime(6 * time.Minute)
		w.requireCode("", w.makeRejoin("banned", "1"))
	})
}

func TestShortPeriodThatWasAddedLateInheritsNoBan(t *testing.T) {
	knownbug.ExpectFailure(t, "short-period-inherits-bans", `actual\s*: "banned"`, func(t *testing.T) {
		w, schedules := endWithKeptBan(t), scheduleSet{60: {}, 65: {}}
		w.storeSchedules(schedules)
		w.advanceWallTime(7 * time.Minute)
		w.storeSchedules(schedules)
		w.advanceWallTime(moveTimeout)
		w.addMembers(signaling.RoleTeacher, "next-teacher")
		w.requireCode("", w.makeRejoin("banned", "1"))
	})
}
