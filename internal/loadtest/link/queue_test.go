package link

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedPacketsDrainAtTheAnnouncedRate(t *testing.T) {
	// Two and a half of ten packets depart before the change.
	for rateKbps, expected := range map[float64]time.Duration{10_000: 26 * time.Millisecond, 100: 620 * time.Millisecond} {
		l := New(Config{RateKbps: 1000, QueueBytes: 10 * packetBytes}, 1)
		changed := Config{RateKbps: rateKbps, QueueBytes: 10 * packetBytes}
		l.AnnounceRateChanges([]RateChange{NewRateChange(20*time.Millisecond, changed)})
		deliveryTimes := sendBurst(l, 0, 20)
		require.Len(t, deliveryTimes, 10)
		require.Equal(t, 16*time.Millisecond, deliveryTimes[1])
		require.Equal(t, expected, deliveryTimes[9])
		l.SetConfig(20*time.Millisecond, changed)
		require.Equal(t, expected-20*time.Millisecond, l.GetQueueDelay(20*time.Millisecond))
	}
}

func TestShrinkingQueueKeepsItsBacklogAndDropsNewPackets(t *testing.T) {
	l := New(Config{RateKbps: 8000, QueueDuration: 80 * time.Millisecond}, 1)
	changed := Config{RateKbps: 1000, QueueDuration: 80 * time.Millisecond}
	l.AnnounceRateChanges([]RateChange{NewRateChange(20*time.Millisecond, changed)})
	deliveryTimes := sendBurst(l, 0, 80)
	require.Len(t, deliveryTimes, 80)
	require.Equal(t, (20+60*8)*time.Millisecond, deliveryTimes[79])
	l.SetConfig(20*time.Millisecond, changed)
	require.Empty(t, sendBurst(l, 420*time.Millisecond, 1))
	require.Len(t, sendBurst(l, 428*time.Millisecond, 2), 1)
}

// sampleQueueDelays returns the ascending queue delays at every 10 ms from start to end.
func sampleQueueDelays(l *Link, start, end time.Duration) (delays []time.Duration) {
	for now := start; now < end; now += 10 * time.Millisecond {
		delays = append(delays, l.GetQueueDelay(now))
	}
	slices.Sort(delays)
	return delays
}

func TestLowestQueueDelayFollowsFromTheWindowReduction(t *testing.T) {
	// The round-trip time is 240 ms at a loss. Reno reduces it to 50%, and CUBIC to 70%.
	for traffic, expectedMilliseconds := range map[CrossTraffic]float64{{RenoFlowCount: 1}: 80, {CubicFlowCount: 1}: 128} {
		l := New(Config{RateKbps: 10_000, Delay: 20 * time.Millisecond, QueueDuration: 200 * time.Millisecond}, 1)
		l.SetCrossTraffic(0, traffic)
		delays := sampleQueueDelays(l, 20*time.Second, time.Minute)
		require.InDelta(t, expectedMilliseconds, delays[0].Milliseconds(), 12, "%+v", traffic)
		require.InDelta(t, 200, delays[len(delays)-1].Milliseconds(), 3, "%+v", traffic)
	}
}

func TestCubicLeavesSlowStartBeforeADeepQueueIsFull(t *testing.T) {
	l := New(Config{RateKbps: 10_000, Delay: 20 * time.Millisecond, QueueDuration: 700 * time.Millisecond}, 1)
	l.SetCrossTraffic(0, CrossTraffic{CubicFlowCount: 1})
	initialDelay := l.GetQueueDelay(time.Second)
	require.Less(t, initialDelay, 150*time.Millisecond)
	// The window lags the cubic function by a round trip. That grows by 292 segments of 1.2 ms in 9 s.
	require.InDelta(t, 350, (l.GetQueueDelay(10*time.Second) - initialDelay).Milliseconds(), 40)
}

func TestEachFlowTakesAShareOfTheLink(t *testing.T) {
	l := New(Config{RateKbps: 8000, Delay: 20 * time.Millisecond, QueueDuration: 100 * time.Millisecond}, 1)
	l.SetCrossTraffic(0, CrossTraffic{RenoFlowCount: 2})
	l.SetCrossTraffic(time.Minute, CrossTraffic{RenoFlowCount: 1})
	require.InEpsilon(t, 30_000_000, l.GetCrossTrafficBytes(), 0.25)
}

func TestCoDelKeepsTheQueueOfADownloadShort(t *testing.T) {
	l := New(Config{RateKbps: 10_000, Delay: 20 * time.Millisecond, QueueDuration: time.Second, HasCoDel: true}, 1)
	l.SetCrossTraffic(0, CrossTraffic{CubicFlowCount: 1})
	require.Less(t, slices.Max(sampleQueueDelays(l, 5*time.Second, 30*time.Second)), 20*time.Millisecond)
	require.Greater(t, l.GetCrossTrafficBytes(), int64(0.85*10_000*125*30))
}

func TestCoDelSparesABurstAndThenDropsAtShrinkingIntervals(t *testing.T) {
	l := New(Config{RateKbps: 8000, QueueDuration: time.Second, HasCoDel: true}, 1)
	var dropMilliseconds []int64
	for range 320 {
		if _, outcome := l.Send(time.Second, packetBytes); outcome == DroppedByQueue {
			dropMilliseconds = append(dropMilliseconds, l.GetQueueDelay(time.Second).Milliseconds())
		}
	}
	require.Equal(t, []int64{105, 205, 276}, dropMilliseconds)
}

func TestAggregationDeliversPacketsTogetherAtTheSameRate(t *testing.T) {
	l := New(Config{RateKbps: 8000, QueueDuration: time.Minute, MeanAggregationDelay: 5 * time.Millisecond}, 1)
	deliveryTimes := sendBurst(l, 0, 20_000)
	require.IsNonDecreasing(t, deliveryTimes)
	require.InDelta(t, 20, deliveryTimes[19_999].Seconds(), 0.1)
	require.InEpsilon(t, 5.5, 20_000/float64(len(slices.Compact(deliveryTimes))), 0.05)
}
