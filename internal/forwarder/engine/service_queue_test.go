package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNarrowLinksGetEveryOtherServiceOfALateLoop(t *testing.T) {
	var queue serviceQueue
	queue.setTime(time.Hour)
	now := time.Hour + 100*time.Millisecond
	for range 2 {
		queue.scheduleSession(&session{}, time.Hour)
		queue.scheduleSession(&session{hasNarrowLink: true}, now)
	}
	require.Equal(t, now-time.Hour, queue.measureLateness(now))
	for _, isNarrow := range []bool{true, false, true, false} {
		s, lateness := queue.popDueSession(now)
		require.Equal(t, isNarrow, s.hasNarrowLink)
		require.Equal(t, isNarrow, lateness == 0)
	}
}
