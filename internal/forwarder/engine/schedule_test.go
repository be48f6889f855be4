package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func popAllDue(wheel *timerWheel, now time.Duration) (due []*session) {
	for s := wheel.popDueSession(now); s != nil; s = wheel.popDueSession(now) {
		due = append(due, s)
	}
	return due
}

func TestSessionIsDueOnceAtItsEarliestTime(t *testing.T) {
	const start = time.Hour
	wheel, first, second := timerWheel{tick: convertToTick(start)}, &session{}, &session{}
	wheel.scheduleSession(second, start+20*time.Millisecond)
	wheel.scheduleSession(first, start+100*time.Millisecond)
	wheel.scheduleSession(first, start+10*time.Millisecond)
	wheel.scheduleSession(first, start+50*time.Millisecond)
	require.Equal(t, start+10*time.Millisecond, wheel.findNextTime(start+time.Second))
	require.Empty(t, popAllDue(&wheel, start+9*time.Millisecond))

	require.Same(t, first, wheel.popDueSession(start+time.Second))
	require.Equal(t, 990*time.Millisecond, wheel.measureLateness(start+time.Second))
	require.Same(t, second, wheel.popDueSession(start+time.Second))
	require.Empty(t, popAllDue(&wheel, start+time.Second))
}

func TestSessionScheduledAfterLongIdleTimeIsNotLost(t *testing.T) {
	for idle := time.Duration(0); idle < 3*time.Second; idle += tickDuration {
		wheel := timerWheel{tick: convertToTick(time.Hour)}
		wheel.scheduleSession(&session{}, time.Hour+idle)
		require.Len(t, popAllDue(&wheel, time.Hour+idle), 1)
	}
}
