package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNarrowLinkIsServedFirstUntilTheOthersAreTooLate(t *testing.T) {
	for lateness, isNarrowFirst := range map[time.Duration]bool{maxNarrowLinkAdvance / 2: true, 2 * maxNarrowLinkAdvance: false} {
		var queue serviceQueue
		queue.setTime(time.Hour)
		wide, narrow, now := &session{}, &session{hasNarrowLink: true}, time.Hour+lateness
		queue.scheduleSession(wide, time.Hour)
		require.Nil(t, queue.narrow.popDueSession(now))
		queue.scheduleSession(narrow, now)
		require.Equal(t, lateness, queue.measureLateness(now))

		first, _ := queue.popDueSession(now)
		second, _ := queue.popDueSession(now)
		require.Equal(t, isNarrowFirst, first == narrow)
		require.Equal(t, isNarrowFirst, second == wide)
	}
}
