package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// throttledSocket stops the process for pauseFactor times as long as each Send takes.
type throttledSocket struct {
	*costedSocket
	pauseFactor int64
	// reliefTime is when the loop first reported a denial.
	reliefTime time.Duration
}

func newThrottledSocket() *throttledSocket {
	s := &throttledSocket{costedSocket: newCostedSocket(8, 25)}
	s.datagramCost /= 2
	s.loop.socket = s
	s.loop.config.OnOverload = func() {
		if s.reliefTime == 0 && s.loop.GetStatistics().GrantedCores > 0 {
			s.reliefTime = s.loop.now
		}
	}
	s.runFor(10*time.Second, nil)
	clear(s.maxDelays)
	clear(s.maxGaps)
	return s
}

func (s *throttledSocket) pauseProcess(duration time.Duration) {
	s.busyUntil, s.deniedTime = s.loop.readClock()+duration, s.deniedTime+duration
}

func (s *throttledSocket) Send(messages []udp.Message) int {
	startTime := s.loop.readClock()
	sentCount := s.costedSocket.Send(messages)
	s.pauseProcess(time.Duration(s.pauseFactor * int64(s.loop.readClock()-startTime)))
	return sentCount
}

func TestDeniedLoopShedsAtOnceAndThenAsksForMoves(t *testing.T) {
	s := newThrottledSocket()
	startTime := s.getTime()
	s.pauseFactor = 9
	s.runFor(130*time.Millisecond, nil)
	for _, viewer := range s.viewers {
		require.Zero(t, viewer.session.mainSlot.cursor.GetTargetLayer())
	}
	s.runFor(120*time.Millisecond, nil)
	require.Greater(t, s.reliefTime, startTime+2*denialWindow)
}

func TestStallIsNoDenial(t *testing.T) {
	s := newThrottledSocket()
	s.pauseProcess(100 * time.Millisecond)
	require.EqualValues(t, packetlog.TopLayer, s.runFor(time.Second, s.viewers))
	require.Zero(t, s.loop.denial.startTime)
}

func TestLoadThatGetsItsCPUTimeIsNoDenial(t *testing.T) {
	s := newThrottledSocket()
	s.datagramCost *= 6
	s.runFor(time.Second, nil)
	require.True(t, s.loop.governor.IsShedding())
	require.Zero(t, s.loop.denial.startTime)
}

func TestLoopThatBaseLayersRelieveAsksForMovesWhenDenialsRepeat(t *testing.T) {
	s := newThrottledSocket()
	for range maxDenialCount {
		require.Zero(t, s.reliefTime)
		s.pauseFactor = 4
		for previousTime := s.loop.denial.startTime; s.loop.denial.startTime == previousTime; {
			require.Less(t, s.getTime(), time.Hour+time.Minute, "the loop is never denied")
			s.runFor(time.Millisecond, nil)
		}
		s.pauseFactor = 0
		s.runFor(3*time.Second, nil)
	}
	require.NotZero(t, s.reliefTime)
}

func TestStallOfLateLoopIsNoDenial(t *testing.T) {
	s := newThrottledSocket()
	s.pauseProcess(60 * time.Millisecond)
	s.runFor(70*time.Millisecond, nil)
	require.NotZero(t, s.loop.denial.reading.time, "a window has started")
	s.pauseProcess(60 * time.Millisecond)
	s.runFor(500*time.Millisecond, nil)
	require.Zero(t, s.loop.denial.startTime)
}

func TestPausesOfCPUQuotaAreDenial(t *testing.T) {
	s := newThrottledSocket()
	s.datagramCost *= 2
	for range 4 {
		s.pauseProcess(70 * time.Millisecond)
		s.runFor(100*time.Millisecond, nil)
	}
	require.NotZero(t, s.reliefTime)
}
