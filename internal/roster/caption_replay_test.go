package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestReplayWithholdsCaptionOfSpeechBeforeJoinAfterSecondTakeover(t *testing.T) {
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

		w.takeOver()
		require.Nil(t, w.BeginCommit(w.wallTime))
		require.Equal(t, []string{"after"}, w.listCaptionTexts("late"), "joinsBeforeTakeover is %v", joinsBeforeTakeover)
		require.Equal(t, []string{"before", "after"}, w.listCaptionTexts("a"), "joinsBeforeTakeover is %v", joinsBeforeTakeover)
	}
}
