package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testInterval = 250 * time.Millisecond

type testLoop struct {
	Governor
	now time.Duration
}

// newTestLoop returns a loop whose process uses coreCount cores.
func newTestLoop(coreCount float64) *testLoop {
	loop := &testLoop{}
	loop.Governor = NewGovernor(0, func() time.Duration { return time.Duration(coreCount * float64(loop.now)) })
	return loop
}

func (l *testLoop) runFor(duration time.Duration, utilization float64, lateness time.Duration, egressUtilization float64) {
	for end := l.now + duration; l.now < end; {
		for range testInterval / time.Millisecond {
			l.now += time.Millisecond
			l.ObserveLateness(l.now, lateness)
		}
		idleTime := time.Duration((1 - utilization) * float64(testInterval))
		l.ObserveWait(idleTime, idleTime)
		l.Update(l.now, egressUtilization)
	}
}

func TestStandingOverloadShedsTopLayersFirstAndNeverTheBaseLayer(t *testing.T) {
	for name, overload := range map[string]func(*testLoop, time.Duration){
		"CPU":    func(l *testLoop, duration time.Duration) { l.runFor(duration, 1, 160*time.Millisecond, 0) },
		"egress": func(l *testLoop, duration time.Duration) { l.runFor(duration, 0.1, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			loop := newTestLoop(1)
			overload(loop, time.Second)
			require.Equal(t, []int{1, 2}, []int{loop.GetLayerLimit(0), loop.GetLayerLimit(0.99)})
			overload(loop, time.Minute)
			require.Equal(t, []int{0, 0}, []int{loop.GetLayerLimit(0), loop.GetLayerLimit(0.99)})
			loop.runFor(4*time.Second, 0.3, 0, 0.8)
			require.False(t, loop.IsShedding())
			require.Equal(t, 2, loop.GetLayerLimit(0))
		})
	}
}

func TestSheddingIgnoresPassingStallAndFollowsGrowingLateness(t *testing.T) {
	loop := newTestLoop(1)
	loop.runFor(testInterval, 1, time.Second, 0)
	loop.runFor(testInterval, 0.5, 0, 0)
	require.False(t, loop.IsShedding())

	loop.runFor(3*testInterval, 1, fullSheddingLateness/2, 0)
	require.Equal(t, 1, loop.GetLayerLimit(0.99))
	require.True(t, loop.NeedsRelief())
	loop.runFor(testInterval, 1, fullSheddingLateness, 0)
	require.Equal(t, 0, loop.GetLayerLimit(0.99))
}

func TestOnlyRepeatedStallsWithoutCPUShedEverythingAtOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		coreCount     float64
		roundDuration time.Duration
		expectedLayer int
	}{
		"quota":              {0.3, 10 * time.Millisecond, 0},
		"garbage collection": {1, 10 * time.Millisecond, 2},
		"machine pause":      {0.1, 200 * time.Millisecond, 2},
	} {
		loop := newTestLoop(testCase.coreCount)
		for loop.now = time.Second; loop.now <= 1200*time.Millisecond; loop.now += testCase.roundDuration {
			loop.ObserveLateness(loop.now, 50*time.Millisecond)
		}
		require.Equal(t, testCase.expectedLayer, loop.GetLayerLimit(0.5), name)
	}
}

func TestBusyLoopCoalescesAndPadsWithoutShedding(t *testing.T) {
	loop := newTestLoop(1)
	loop.runFor(5*time.Second, 0.05, 0, 0)
	require.Equal(t, minCoalescingDelay, loop.GetCoalescingDelay())
	require.False(t, loop.AllowsPadding())

	loop.runFor(5*time.Second, 0.95, 10*time.Millisecond, 0)
	require.Equal(t, maxCoalescingDelay, loop.GetCoalescingDelay())
	require.True(t, loop.AllowsPadding())
	require.False(t, loop.IsShedding())

	loop.runFor(time.Second, 0.95, 0, 0.8)
	require.False(t, loop.AllowsPadding(), "egress is as scarce as CPU")
}

func TestEgressStaysBelowTheLimitInEverySecond(t *testing.T) {
	const limitKbps, batchBytes = 100_000, 96 << 10
	limiter := NewEgressLimiter(limitKbps)
	now, sentBytes := time.Hour, 0
	limiter.GetUtilization(now)
	for ; now < time.Hour+time.Second; sentBytes += batchBytes {
		now = max(now, limiter.ChargeBytes(now, batchBytes))
	}
	require.InDelta(t, 0.98, float64(sentBytes*8)/(limitKbps*1000), 0.02)
	require.Greater(t, limiter.GetUtilization(now), overloadEgress)
}

func TestCapacityIsMeasuredOnlyUnderRealLoad(t *testing.T) {
	for expected, load := range map[uint64]Load{
		2 * loopCapacityKbps: {LoopCount: 2, CommittedKbps: 5000, MeasuredKbps: 4000, Utilization: 0.9},
		1_050_000:            {LoopCount: 1, CommittedKbps: 750_000, MeasuredKbps: 600_000, Utilization: 0.75},
		47_250:               {LoopCount: 1, CommittedKbps: 50_000, MeasuredKbps: 40_000, Utilization: 1, Shedding: true},
		200_000:              {LoopCount: 1, LimitKbps: 200_000},
	} {
		require.Equal(t, expected, load.EstimateCapacityKbps())
	}
}

func TestOnlyUsedCPUAndEgressLimitRehoming(t *testing.T) {
	for expected, load := range map[uint64]Load{
		loopCapacityKbps: {LoopCount: 1, CommittedKbps: 150_000, MeasuredKbps: 140_000, Utilization: 1, CPUShare: 0.2, Shedding: true},
		200_000:          {LoopCount: 1, LimitKbps: 200_000, CommittedKbps: 5000, Utilization: 1, CPUShare: 0.9, Shedding: true},
		1_300_000:        {LoopCount: 1, CommittedKbps: 1_000_000, MeasuredKbps: 900_000, Utilization: 1, CPUShare: 1},
	} {
		require.Equal(t, expected, load.EstimateRehomingLimitKbps())
	}
}

func TestOnlyLostCPUShowsAsSaturationAtOnce(t *testing.T) {
	for previousCoreCount, isSaturated := range map[float64]bool{0.4: true, 0.1: false} {
		var cpuTime time.Duration
		governor := NewGovernor(0, func() time.Duration { return cpuTime })
		now := 10 * time.Second
		cpuTime = time.Duration(previousCoreCount * float64(now))
		governor.ObserveWait(now-cpuTime, now-cpuTime)
		governor.Update(now, 0)
		require.False(t, governor.PrefersMainTiles(now, time.Second))
		for range 15 {
			now, cpuTime = now+10*time.Millisecond, cpuTime+2*time.Millisecond
			governor.ObserveLateness(now, 50*time.Millisecond)
		}
		require.Equal(t, isSaturated, governor.GetUtilization() == 1)
		require.True(t, governor.PrefersMainTiles(now, time.Second))
		require.False(t, governor.PrefersMainTiles(now, mainTileLateness))
	}
}

func TestModerateLatenessShedsSoonerUnderTheEgressLimit(t *testing.T) {
	for _, isEgressLimited := range []bool{false, true} {
		loop := newTestLoop(1)
		loop.runFor(testInterval, 1, 120*time.Millisecond, 0)
		if isEgressLimited {
			loop.ObserveEgressWait()
		}
		loop.runFor(3*testInterval, 1, 120*time.Millisecond, 0)
		require.Equal(t, isEgressLimited, loop.IsShedding())
		loop.runFor(time.Second, 1, 120*time.Millisecond, 0)
		require.True(t, loop.IsShedding())
	}
}

func TestPunctualLoopWithoutIdleTimeRecoversAndSlowsAfterFailedTrial(t *testing.T) {
	loop := newTestLoop(1)
	loop.runFor(2*testInterval, 1, fullSheddingLateness, 0)
	loop.runFor(3*time.Second, 1, punctualLateness, 0)
	require.False(t, loop.IsShedding())

	loop.runFor(2*testInterval, 1, fullSheddingLateness, 0)
	loop.runFor(3*time.Second, 1, overloadLateness, 0)
	require.Zero(t, loop.GetLayerLimit(0.99))
	loop.runFor(3*time.Second, 1, punctualLateness, 0)
	require.Equal(t, 1, loop.GetLayerLimit(0.5))
}
