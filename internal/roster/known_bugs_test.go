package roster_test

import (
	"testing"
	"time"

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
		_ = w.Submit(0, w.makeUnmute("a")) // A refusal is correct.
		w.commitPending()
		require.False(t, w.FindParticipant("a").Microphone, "the muted student has unmuted after the turn")
	})
}

// Attendance is sorted by JoinUnixMs.
func TestJoinTimesKeepTheirOrderAfterTakeoverBySlowClock(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-gateway-reverses-attendance", "the later session has the earlier join time", func(t *testing.T) {
		w := startClass(t)
		w.wallTime = w.wallTime.Add(-time.Minute)
		w.takeOver()
		w.addMembers(signaling.RoleStudent, "late")
		require.GreaterOrEqual(t, w.FindParticipant("late").Session.JoinUnixMs, w.FindParticipant("a").Session.JoinUnixMs, "the later session has the earlier join time")
	})
}
