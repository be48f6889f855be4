package link

import (
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A packet of packetBytes takes 8 ms at 1,000 kbps.
const packetBytes = 1000

func sendBurst(l *Link, now time.Duration, count int) (deliveryTimes []time.Duration) {
	for range count {
		if deliveryTime, outcome := l.Send(now, packetBytes); outcome.IsDelivered() {
			deliveryTimes = append(deliveryTimes, deliveryTime)
		}
	}
	return deliveryTimes
}

func TestBurstIsSerializedDelayedAndTailDropped(t *testing.T) {
	l := New(Config{RateKbps: 1000, Delay: 20 * time.Millisecond, QueueDuration: 80 * time.Millisecond}, 1)
	deliveryTimes := sendBurst(l, time.Second, 15)
	require.Len(t, deliveryTimes, 10)
	require.Equal(t, 1028*time.Millisecond, deliveryTimes[0])
	require.Equal(t, 1100*time.Millisecond, deliveryTimes[9])
	_, outcome := l.Send(time.Second, packetBytes)
	require.Equal(t, DroppedByQueue, outcome)
}

func TestQueueSizeHasMinimumAndByteOverride(t *testing.T) {
	require.Len(t, sendBurst(New(Config{RateKbps: 100, QueueDuration: time.Millisecond}, 1), 0, 20), MinQueueBytes/packetBytes)
	require.Len(t, sendBurst(New(Config{RateKbps: 100, QueueDuration: time.Hour, QueueBytes: 9000}, 1), 0, 20), 9)
}

func TestUnlimitedRateAndOutage(t *testing.T) {
	l := New(Config{RateKbps: math.Inf(1), QueueDuration: time.Millisecond}, 1)
	require.Len(t, sendBurst(l, 0, 1000), 1000)
	l.SetConfig(time.Second, Config{})
	require.Empty(t, sendBurst(l, time.Second, 10))
}

func TestTokenBucketPassesBurstAndThenShapes(t *testing.T) {
	deliveryTimes := sendBurst(New(Config{RateKbps: 1000, TokenBucketBytes: 5000}, 1), time.Second, 20)
	require.Len(t, deliveryTimes, 11)
	require.Equal(t, time.Second, deliveryTimes[4])
	require.Equal(t, 1008*time.Millisecond, deliveryTimes[5])
}

func TestRateIncreaseNeitherDropsNorReorders(t *testing.T) {
	l := New(Config{RateKbps: 120, QueueDuration: 50 * time.Millisecond}, 1)
	before := sendBurst(l, 0, 6)
	l.SetConfig(time.Millisecond, Config{RateKbps: 50000, QueueDuration: 50 * time.Millisecond})
	after := sendBurst(l, time.Millisecond, 10)
	require.Len(t, after, 10)
	require.GreaterOrEqual(t, after[0], before[5])
}

func TestMarkovLossHasConfiguredRateAndBurstLength(t *testing.T) {
	l := New(Config{RateKbps: math.Inf(1), LossRate: 0.03, MeanLossBurstPackets: 2}, 1)
	const packetCount = 300_000
	var lostCount, burstCount float64
	wasLost := false
	for range packetCount {
		_, outcome := l.Send(0, packetBytes)
		if outcome == LostAtRandom {
			lostCount++
			if !wasLost {
				burstCount++
			}
		}
		wasLost = outcome == LostAtRandom
	}
	require.InEpsilon(t, 0.03, lostCount/packetCount, 0.05)
	require.InEpsilon(t, 2, lostCount/burstCount, 0.05)
}

func TestJitterPreservesOrderAndDependsOnlyOnSeed(t *testing.T) {
	config := Config{RateKbps: math.Inf(1), Jitter: 10 * time.Millisecond}
	deliveryTimes := sendBurst(New(config, 1), 0, 100)
	require.IsNonDecreasing(t, deliveryTimes)
	require.InDelta(t, 9.5, float64(deliveryTimes[99])/1e6, 0.5)
	require.Equal(t, deliveryTimes, sendBurst(New(config, 1), 0, 100))
	require.NotEqual(t, deliveryTimes, sendBurst(New(config, 2), 0, 100))
}

func TestReorderAndDuplicateRates(t *testing.T) {
	l := New(Config{RateKbps: math.Inf(1), ReorderRate: 0.1, DuplicateRate: 0.2}, 1)
	var reorderedCount, duplicatedCount float64
	for range 20_000 {
		deliveryTime, outcome := l.Send(0, packetBytes)
		if deliveryTime > 0 {
			reorderedCount++
		}
		if outcome == Duplicated {
			duplicatedCount++
		}
	}
	require.InEpsilon(t, 2000, reorderedCount, 0.1)
	require.InEpsilon(t, 4000, duplicatedCount, 0.1)
}

func TestCrossTrafficFillsLinkAndQueueUntilStopped(t *testing.T) {
	l := New(Config{RateKbps: 4000, Delay: 20 * time.Millisecond, QueueDuration: 200 * time.Millisecond}, 1)
	l.SetCrossTraffic(0, CrossTraffic{RenoFlowCount: 1})
	require.Greater(t, l.GetQueueDelay(30*time.Second), 50*time.Millisecond)
	require.InEpsilon(t, 4000*125*30, l.GetCrossTrafficBytes(), 0.05)
	l.SetCrossTraffic(30*time.Second, CrossTraffic{})
	require.Zero(t, l.GetQueueDelay(31*time.Second))
}

func TestReliableMessagesStayOrderedAndPayForLoss(t *testing.T) {
	l := New(Config{Delay: 25 * time.Millisecond, LossRate: 0.1}, 1)
	delays := map[time.Duration]int{}
	for index := range 5000 {
		now := time.Duration(index) * time.Minute
		delays[l.SendReliable(now, 200)-now]++
	}
	require.InEpsilon(t, 4500, delays[25*time.Millisecond], 0.03)
	require.InEpsilon(t, 450, delays[275*time.Millisecond], 0.2)
	require.GreaterOrEqual(t, l.SendReliable(0, 200), 4999*time.Minute)
}

func TestTraceDeliversAtItsOpportunitiesAndRepeats(t *testing.T) {
	trace, err := ParseTrace(strings.NewReader("10\n10\n\n40\n"))
	require.NoError(t, err)
	require.InDelta(t, 900, trace.GetMeanKbps(), 0.001)
	require.InDelta(t, 1200, trace.GetKbpsBetween(0, 20*time.Millisecond), 0.001)
	const ms = time.Millisecond
	l := New(Config{Trace: trace}, 1)
	require.Equal(t, []time.Duration{10 * ms, 10 * ms, 10 * ms, 40 * ms, 50 * ms, 50 * ms}, sendBurst(l, 0, 10))
	require.Equal(t, []time.Duration{400 * ms}, sendBurst(l, 400*ms, 1))
}

func TestInvalidTraceNamesTheLine(t *testing.T) {
	for input, expected := range map[string]string{"1\nx": "line 2", "5\n4": "line 2", "": "no time", "0": "no time"} {
		_, err := ParseTrace(strings.NewReader(input))
		require.ErrorContains(t, err, expected)
	}
}

func TestSharedQueueLimitsConcurrentSenders(t *testing.T) {
	var queue SharedQueue
	queue.SetRate(8000, time.Second)
	var queuedCount atomic.Int64
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 1000 {
				if _, isQueued := queue.Send(time.Second, packetBytes); isQueued {
					queuedCount.Add(1)
				}
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1001, queuedCount.Load())
	require.Equal(t, 1001*time.Millisecond, queue.GetQueueDelay(time.Second))
}

func TestSharedQueueShowsNoDelayToLaggingSender(t *testing.T) {
	var queue SharedQueue
	departure, _ := queue.Send(time.Second, packetBytes)
	require.Equal(t, time.Second, departure)
	queue.SetRate(8_000_000, time.Millisecond)
	queue.Send(2*time.Second, packetBytes)
	departure, isQueued := queue.Send(time.Second, packetBytes)
	require.True(t, isQueued)
	require.Equal(t, time.Second+2*time.Microsecond, departure)
	queue.SetRate(0, time.Second)
	_, isQueued = queue.Send(3*time.Second, packetBytes)
	require.False(t, isQueued)
}

func FuzzParseTrace(f *testing.F) {
	f.Add("0\n5\n5\n9\n")
	f.Fuzz(func(t *testing.T, input string) {
		if trace, err := ParseTrace(strings.NewReader(input)); err == nil {
			deliveryTime, _ := New(Config{Trace: trace}, 1).Send(time.Second, packetBytes)
			require.GreaterOrEqual(t, deliveryTime, time.Second)
		}
	})
}

func BenchmarkSend(b *testing.B) {
	l := New(Config{RateKbps: 20000, Jitter: 6 * time.Millisecond, LossRate: 0.004, MeanLossBurstPackets: 2}, 1)
	for now := time.Duration(0); b.Loop(); now += time.Millisecond {
		l.Send(now, packetBytes)
	}
}
