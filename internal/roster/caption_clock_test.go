package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestCaptionOfSpeechBeforeEntryIsWithheldAfterTakeoverByFastClock(t *testing.T) {
	for _, hasVersion := range []bool{true, false} {
		w := startClass(t)
		w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 1, Groups: [][]string{{"b"}}}))
		w.wallTime = w.wallTime.Add(time.Minute)
		before := signaling.Caption{Text: "before", DurationMs: 5000}
		if hasVersion {
			before.RosterVersion = w.GetVersion()
		}
		w.wallTime = w.wallTime.Add(2 * time.Second)
		w.moderate(signaling.ActionCloseRooms, "")
		w.addMembers(signaling.RoleStudent, "late")
		versionAfterEntry := w.GetVersion()
		// The takeover takes 2 s, and the successor's clock is 10 s ahead.
		w.wallTime = w.wallTime.Add(12 * time.Second)
		w.takeOver()
		require.Nil(t, w.BeginCommit(w.wallTime))
		w.wallTime = w.wallTime.Add(time.Second)
		w.requireCode("", w.makeCaption("teacher", before))
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "during the takeover", DurationMs: 2000, RosterVersion: versionAfterEntry}))
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "after", DurationMs: 1000}))
		for range 2 {
			require.Equal(t, []string{"before", "during the takeover", "after"}, w.listCaptionTexts("a"), "hasVersion is %v", hasVersion)
			for _, readerID := range []string{"b", "late"} {
				require.Equal(t, []string{"during the takeover", "after"}, w.listCaptionTexts(readerID), "%s; hasVersion is %v", readerID, hasVersion)
			}
			w.takeOver()
		}
	}
}

func TestCaptionDatedByPreviousFastClockIsWithheldFromLaterMember(t *testing.T) {
	w := startClass(t)
	caption := signaling.Caption{Text: "before", StartUnixMs: w.wallTime.UnixMilli(), DurationMs: 1000, RosterVersion: w.GetVersion()}
	w.wallTime = w.wallTime.Add(-time.Minute)
	w.takeOver()
	w.addMembers(signaling.RoleStudent, "late")
	w.wallTime = w.wallTime.Add(2 * time.Second)
	w.requireCode("", w.makeCaption("teacher", caption))
	require.Empty(t, w.listCaptionTexts("late"))
	require.Equal(t, []string{"before"}, w.listCaptionTexts("a"))
}
