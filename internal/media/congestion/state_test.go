package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBaseLayersAreKeptWithinTheUncertaintyUntilAQueueStands(t *testing.T) {
	controller := New(0, Config{InitialKbps: 950})
	controller.capacity.lowerBound = rateFromKbps(850)
	require.Greater(t, controller.GetLimits(time.Second).KeepKbps, 950)
	require.Less(t, controller.GetLimits(time.Second).EnhancementKeepKbps, 920)
	controller.delay.ownQueueDelay = 2 * standingQueueDelay
	require.Less(t, controller.GetLimits(time.Second).KeepKbps, 920)
}

func TestProbeRefutesStaleEstimateOfPreviousTransportInOneRoundTrip(t *testing.T) {
	path := newTestPath(600)
	path.controller.Reset(path.now, Config{InitialKbps: 40_000})
	require.Equal(t, maxBlindProbeBytes, path.controller.TakeProbeBytes(path.now))
	require.NoError(t, path.controller.HandleFeedback(path.now+50*time.Millisecond, path.sendBurst(3)))
	require.InEpsilon(t, 600, path.controller.EstimateKbps(), 0.1)
}

func TestRTCPInsideABurstDoesNotLowerTheEstimate(t *testing.T) {
	const packetBytes, controlBytes = 600, 120
	path := newTestPath(300)
	for range 20 {
		for range 2 {
			arrival, _ := path.link.Send(path.now, packetBytes)
			path.recorder.RecordPacket(arrival, path.controller.RecordSentPacket(path.now, packetBytes))
			for range 2 {
				path.link.Send(path.now, controlBytes)
				path.controller.RecordControlPacket(path.now, controlBytes)
			}
		}
		packet := path.sendBurst(0)
		require.NoError(t, path.controller.HandleFeedback(path.now, packet))
	}
	require.InEpsilon(t, 300, path.controller.EstimateKbps(), 0.02)
}

func TestLateFeedbackStopsSendingOnlyAfterAQueue(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, 2 * standingQueueDelay} {
		controller, now := New(0, Config{InitialKbps: 1600}), time.Duration(0)
		controller.delay.queueDelay = queueDelay
		for ; now < 700*time.Millisecond; now += 7 * time.Millisecond {
			controller.RecordSentPacket(now, testPacketBytes)
		}
		require.Equal(t, queueDelay == 0, controller.GetSendBudget(now) > 0)
	}
}

func TestLateFeedbackDoesNotStopSendingAtThePacersOwnQueue(t *testing.T) {
	hasSendBudget := func(queueDelay, silence time.Duration, isOwnQueue bool) bool {
		controller, now := New(0, Config{InitialKbps: 1600}), time.Duration(0)
		controller.delay.queueDelay, controller.delay.isOwnQueue = queueDelay, isOwnQueue
		for ; now < silence; now += 7 * time.Millisecond {
			controller.RecordSentPacket(now, testPacketBytes)
		}
		return controller.GetSendBudget(now) > 0
	}
	const pacedQueueDelay, silence = standingQueueDelay + 5*time.Millisecond, 700 * time.Millisecond
	require.True(t, hasSendBudget(pacedQueueDelay, silence, true))
	require.False(t, hasSendBudget(pacedQueueDelay, silence, false), "a queue of unknown cause can be the start of a collapse")
	require.False(t, hasSendBudget(2*standingQueueDelay, silence, true))
	require.False(t, hasSendBudget(pacedQueueDelay, 2*emptyQueueAllowance, true))
}

func TestCollapseLastsUntilOwnOrSharedQueueHasDrained(t *testing.T) {
	own := newTestPath(400)
	own.controller.SetRates(1300, 1300)
	own.exchangeBursts(t, 3)
	packet := own.sendBurst(30)
	require.True(t, own.controller.hasQueueOfCollapse(own.now))
	own.now += 700 * time.Millisecond
	require.NoError(t, own.controller.HandleFeedback(own.now, packet))
	require.False(t, own.controller.hasQueueOfCollapse(own.now))

	shared := New(time.Hour, Config{})
	for _, elapsed := range []time.Duration{0, shortQueueDelay / 2, shortQueueDelay} {
		shared.SetSharedControl(time.Hour+elapsed, SharedControl{IsOverloaded: true})
		require.Equal(t, elapsed < shortQueueDelay, shared.IsDraining(time.Hour+elapsed))
		shared.loss.lastLossTime, shared.delay.queueDelay = 0, 0
		require.Equal(t, TileContinues, shared.ObserveTile(time.Hour+elapsed, 0, true), "the transport's pictures pass the queue")
		shared.delay.queueDelay = 2 * shortQueueDelay
		require.Equal(t, elapsed < shortQueueDelay, shared.ObserveTile(time.Hour+elapsed, 0, true) == TilePauses)
		shared.loss.lastLossTime, shared.delay.queueDelay = time.Hour, 0
		require.Equal(t, elapsed < shortQueueDelay, shared.ObserveTile(time.Hour+elapsed, 0, true) == TilePauses)
	}
}

func TestLossInAForeignQueueLimitsLayersUntilTheQueueIsEmpty(t *testing.T) {
	controller, now := New(0, Config{InitialKbps: 1000}), time.Minute
	lossy := report{receivedCount: 80, lostCount: 20, firstSendTime: now}
	controller.delay.baseDelay, controller.delay.floorDelay = 0, 0
	controller.loss.updateMeanShare(lossy)
	controller.detectContention(now, lossy)
	require.Greater(t, controller.getCapacityShare(now).toKbps(), 900)

	controller.delay.floorDelay, controller.delay.queueDelay = 2*standingQueueDelay, 2*standingQueueDelay
	controller.detectContention(now, lossy)
	require.Equal(t, 500, controller.getCapacityShare(now+time.Second).toKbps())

	controller.delay.floorDelay, controller.delay.queueDelay = 0, 0
	controller.detectContention(now+emptyQueueDuration/2, lossy)
	require.True(t, controller.isContended(now+emptyQueueDuration/2))
	controller.detectContention(now+2*emptyQueueDuration, lossy)
	require.False(t, controller.isContended(now+2*emptyQueueDuration))
}

func TestQueueIsShallowAfterLossAtAShortDelay(t *testing.T) {
	for _, queueDuration := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} {
		path := newTestPath(1000)
		config := path.link.GetConfig()
		config.QueueDuration = queueDuration
		path.link.SetConfig(path.now, config)
		for _, packetCount := range []int{50, 5} {
			packet := path.sendBurst(packetCount)
			require.NoError(t, path.controller.HandleFeedback(path.now, packet))
		}
		require.Equal(t, queueDuration < shortQueueDelay, path.controller.HasShallowQueue())
	}
}

func TestCoordinatedTransportPacesKeyframesAtTheRateOfItsLayers(t *testing.T) {
	path := newTestPath(20_000)
	controller := path.controller
	getPacingKbps := func() int {
		path.exchangeBursts(t, 2)
		return controller.pacer.pacingRate.toKbps()
	}
	controller.SetRates(1300, 1300)
	path.exchangeBursts(t, 10)
	require.Greater(t, getPacingKbps(), 10_000)
	controller.SetSharedControl(path.now, SharedControl{HasFairShare: true})
	require.InDelta(t, 1300*pacingGain/raiseShare, getPacingKbps(), 1)
	controller.SetRates(600, 1300)
	require.InDelta(t, 1300*pacingGain/raiseShare, getPacingKbps(), 1, "the old layer lasts until its keyframe")
	path.exchangeBursts(t, 20)
	require.InDelta(t, 600*pacingGain/raiseShare, getPacingKbps(), 1)
}

// A trickle of feedback must not keep the tiles on a link that delivers almost nothing.
func TestTricklingLinkStopsVideoWithinTheDeadline(t *testing.T) {
	path := newTestPath(20_000)
	path.exchangeBursts(t, 20)
	start := path.now
	first := path.controller.RecordSentPacket(start, testPacketBytes)
	for index := range 10 {
		path.controller.RecordSentPacket(start+time.Duration(index)*80*time.Millisecond, testPacketBytes)
	}
	path.recorder.RecordPacket(start+700*time.Millisecond, first)
	require.NoError(t, path.controller.HandleFeedback(start+800*time.Millisecond, path.sendBurst(0)))
	require.Positive(t, path.controller.GetLimits(start+800*time.Millisecond).KeepKbps)
	require.Zero(t, path.controller.GetLimits(start+1120*time.Millisecond).KeepKbps)
}

func TestFirstFeedbackMayTakeTheLongestRoundTrip(t *testing.T) {
	controller := New(0, Config{})
	controller.RecordSentPacket(0, testPacketBytes)
	require.Positive(t, controller.GetLimits(maxRoundTripTime+stateDuration/2).KeepKbps)
}

func TestRecoveryMarginOfBaseLayersEndsWhenTheQueueHasDrained(t *testing.T) {
	controller := New(0, Config{InitialKbps: 800})
	controller.enterState(0, stateCollapsed)
	require.Greater(t, controller.GetLimits(0).KeepKbps, 760)
	controller.delay.queueDelay = shortQueueDelay
	require.Less(t, controller.GetLimits(0).KeepKbps, 745)
}

func TestOldLayerPausesOnlyWhenItsPicturesAreLate(t *testing.T) {
	controller := New(0, Config{InitialKbps: 3000})
	controller.SetRates(1300, 1300)
	controller.setEstimate(time.Second, rateFromKbps(900))
	require.Equal(t, TileContinues, controller.ObserveTile(time.Second, restartDelay, true))
	require.Equal(t, TilePauses, controller.ObserveTile(time.Second, restartDelay+time.Millisecond, true))
}
