package roster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestAttendanceEndsOneTimeoutAfterClientWasLastHeard(t *testing.T) {
	const silence = 18 * time.Second
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleStudent, "lost", "resumed")
	for _, origin := range []roster.Origin{makeOrigin("lost"), makeOrigin("resumed")} {
		require.Nil(t, w.Connect(origin))
		w.ReportSilence(origin, silence)
		w.Disconnect(0, origin)
	}
	require.Nil(t, w.Connect(makeOrigin("resumed")))
	w.Disconnect(0, makeOrigin("resumed"))
	w.Tick(roster.DefaultMemberTimeout, 0)
	w.commitPending()
	events := w.store.ListEvents()[2:]
	require.Equal(t, []int64{w.wallTime.Add(-silence).UnixMilli(), w.wallTime.UnixMilli()}, []int64{events[0].UnixMs, events[1].UnixMs})
}
