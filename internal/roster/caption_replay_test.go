package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestReplayWithholdsCaptionOfSpeechBeforeJoinAfterSecondTakeover(t *testing.T) {
	w := startClass(t)
	w.wallTime = w.wallTime.Add(10 * time.Second)
	w.addMembers(signaling.RoleStudent, "late")
	w.wallTime = w.wallTime.Add(-time.Minute)
	w.takeOver()
	require.Nil(t, w.BeginCommit(w.wallTime))
	w.wallTime = w.wallTime.Add(2 * time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "before", DurationMs: 3000}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "after", DurationMs: 1000}))
	require.Equal(t, []string{"after"}, w.listCaptionTexts("late"))

	w.takeOver()
	require.Nil(t, w.BeginCommit(w.wallTime))
	knownbug.ExpectFailure(t, "second-takeover-replays-caption", `actual +: \[\]string\{"before", "after"\}`, func(t *testing.T) {
		require.Equal(t, []string{"after"}, w.listCaptionTexts("late"))
	})
}
