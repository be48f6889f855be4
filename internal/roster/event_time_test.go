package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) getJoinTime(participantID string) int64 {
	return w.FindParticipant(participantID).Session.JoinUnixMs
}

// Attendance is sorted by JoinUnixMs.
func TestJoinTimesKeepTheirOrderAfterTakeoverBySlowClock(t *testing.T) {
	w := startClass(t)
	w.wallTime = w.wallTime.Add(-time.Minute)
	w.takeOver()
	w.addMembers(signaling.RoleStudent, "second", "third")
	require.Greater(t, w.getJoinTime("second"), w.getJoinTime("a"))
	require.Greater(t, w.getJoinTime("third"), w.getJoinTime("second"))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "spoken"}))
	require.Equal(t, []string{"spoken"}, w.listCaptionTexts("third"))

	w.wallTime = w.wallTime.Add(2 * time.Minute)
	w.addMembers(signaling.RoleStudent, "fourth")
	require.Equal(t, w.wallTime.UnixMilli(), w.getJoinTime("fourth"))
}

func TestCaptionOfSpeechBeforeJoinIsWithheldAfterTakeoverBySlowClock(t *testing.T) {
	for _, joinsBeforeTakeover := range []bool{true, false} {
		w := startClass(t)
		w.wallTime = w.wallTime.Add(10 * time.Second)
		if joinsBeforeTakeover {
			w.addMembers(signaling.RoleStudent, "late")
		}
		w.wallTime = w.wallTime.Add(-time.Minute)
		w.takeOver()
		require.Nil(t, w.BeginCommit(w.wallTime))
		if !joinsBeforeTakeover {
			w.wallTime = w.wallTime.Add(10 * time.Second)
			w.addMembers(signaling.RoleStudent, "late")
		}
		w.wallTime = w.wallTime.Add(2 * time.Second)
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "before", DurationMs: 3000}))
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "after", DurationMs: 1000}))
		require.Equal(t, []string{"after"}, w.listCaptionTexts("late"), "joinsBeforeTakeover is %v", joinsBeforeTakeover)
		require.Equal(t, []string{"before", "after"}, w.listCaptionTexts("a"), "joinsBeforeTakeover is %v", joinsBeforeTakeover)
	}
}

func TestCaptionReachesMovedMemberAfterTakeoverBySlowClock(t *testing.T) {
	w := startClass(t)
	w.wallTime = w.wallTime.Add(10 * time.Second)
	plan := &signaling.RoomPlan{Count: 1, Groups: [][]string{{"a"}}}
	w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: plan}}))
	w.requireCode("", w.makeModeration(signaling.ActionCloseRooms, ""))
	w.wallTime = w.wallTime.Add(-time.Minute)
	w.takeOver()
	require.Nil(t, w.BeginCommit(w.wallTime))
	w.wallTime = w.wallTime.Add(2 * time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "before", DurationMs: 3000}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "after", DurationMs: 1000}))
	require.Equal(t, []string{"after"}, w.listCaptionTexts("a"))

	w.requireCode("", w.makeModeration(signaling.ActionEnableAutomaticCaptions, ""))
	w.requireCode("", w.makeUnmute("a"))
	require.False(t, w.NeedsTranscription(w.wallTime, w.makeCaption("a", signaling.Caption{AudioFormat: "webm", DurationMs: 3000})), "the speech began before the move")
	require.True(t, w.NeedsTranscription(w.wallTime, w.makeCaption("a", signaling.Caption{AudioFormat: "webm", DurationMs: 1000})), "the speech began after the move")
}

// The meeting page counts a message as unread if its time is after that of the last read one.
func TestChatTimesIncreaseAfterTakeoverBySlowClock(t *testing.T) {
	w := startClass(t)
	for _, offset := range []time.Duration{time.Minute, -time.Second} {
		w.wallTime = w.wallTime.Add(offset)
		w.takeOver()
		w.requireCode("", w.makeRequest("teacher", roster.Request{Chat: &signaling.Chat{Text: "text"}}))
	}
	state, _ := w.store.ReadState()
	require.Greater(t, state.Chat[1].Messages[0].UnixMs, state.Chat[0].Messages[0].UnixMs)
}

func TestFastClockAffectsNoLaterLesson(t *testing.T) {
	w := startClass(t)
	w.requireCode("", w.makeModeration(signaling.ActionEnd, ""))
	w.wallTime = w.wallTime.Add(-time.Minute)
	w.addMembers(signaling.RoleTeacher, "next")
	w.takeOver()
	w.addMembers(signaling.RoleStudent, "student")
	require.Equal(t, w.wallTime.UnixMilli(), w.getJoinTime("student"))
}
