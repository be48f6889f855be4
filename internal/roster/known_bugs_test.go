package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestMuteOutlastsTurnToSpeak(t *testing.T) {
	knownbug.ExpectFailure(t, "call-on-lifts-block", "the muted student has unmuted after the turn", func(t *testing.T) {
		w := startClass(t)
		w.moderate(signaling.ActionMute, "a")
		w.requireCode(signaling.CodeForbidden, w.makeUnmute("a"))
		w.moderate(signaling.ActionAllowToSpeak, "a")
		w.moderate(signaling.ActionStopAudio, "a")
		w.Submit(0, w.makeUnmute("a"))
		w.commitPending()
		require.False(t, w.FindParticipant("a").Microphone, "the muted student has unmuted after the turn")
	})
}
