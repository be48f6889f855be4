package providergroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

var (
	phone   = demand{baseKbps: 400, totalKbps: 800}
	speaker = demand{baseKbps: 200, totalKbps: 1400}
	gallery = demand{baseKbps: 1400, totalKbps: 1400}
)

// newMeasuredGroup returns a group whose members have each received deliveredKbps behind a queue of queueDelay.
func newMeasuredGroup(shareKbps, deliveredKbps float32, queueDelay time.Duration, demands ...demand) *group {
	g := &group{maxDemandKbps: speaker.totalKbps, memberCount: len(demands), shareKbps: shareKbps, targetKbps: shareKbps, baseShareKbps: shareKbps * baseShareGain, peakCount: float32(len(demands)), allSeconds: 1, limitedSeconds: 1}
	for _, demand := range demands {
		g.measurement.addReport(&Member{demand: demand}, congestion.Observation{
			SendSpan: measurementDuration, ArrivalSpan: measurementDuration, QueueDelay: queueDelay, ReceivedBytes: int32(deliveredKbps * 200 / 8),
		})
	}
	g.congested.sendSeconds = g.limitedSeconds
	return g
}

func TestFleetGivesTheCapacityThatSmallDemandsLeaveToTheOtherLoops(t *testing.T) {
	groups := []*group{newMeasuredGroup(1200, 800, congestedQueueDelay, phone, phone), newMeasuredGroup(1200, 1300, congestedQueueDelay, speaker, speaker)}
	totals := Totals{}
	for _, g := range groups {
		g.applyMeasurement(0)
		require.EqualValues(t, 1200, g.shareKbps, "a short queue is no reason for a cut")
		totals.Add([]Summary{g.buildSummary()})
	}
	for _, g := range groups {
		g.adoptFleetShare(agreementDelay, totals[0])
		require.InDelta(t, (800+1300)*targetLoad-800, g.shareKbps, 1)
	}
}

func TestRepeatedMeasurementOfOneCapacityCutsOnce(t *testing.T) {
	const queueDelay = 100 * time.Millisecond
	g := newMeasuredGroup(1300, 1000, queueDelay, speaker)
	for range 3 {
		g.applyMeasurement(0)
		require.InDelta(t, 1000*(targetLoad-queueDelay.Seconds()/drainDuration.Seconds()), g.shareKbps, 1)
	}
}

func TestCutTakesBaseLayersOnlyIfTheCapacityLacksThem(t *testing.T) {
	for deliveredKbps, isCarried := range map[float32]bool{850: true, 750: false} {
		g := newMeasuredGroup(1400, deliveredKbps, 100*time.Millisecond, speaker, gallery)
		g.applyMeasurement(0)
		require.Less(t, g.shareKbps, deliveredKbps)
		require.Equal(t, isCarried, g.baseShareKbps >= gallery.baseKbps, "%.0f kbps", deliveredKbps)
	}
}

func TestConstantDelayCountsAsForeignAfterItsTimeout(t *testing.T) {
	g := newMeasuredGroup(900, 1000, 2*congestedQueueDelay, speaker)
	g.congested, g.limitedSeconds = g.measurement.signals, g.measurement.sendSeconds
	g.allSeconds = g.limitedSeconds
	now := time.Duration(0)
	for ; !g.isDelayForeign(now); now += measurementDuration {
		g.applyMeasurement(now)
	}
	require.GreaterOrEqual(t, now, foreignDelayTimeout)
}

func TestShortQueueWithoutLossCountsAsForeignOnlyAfterALongerTimeout(t *testing.T) {
	g := newMeasuredGroup(900, 1000, 2*congestedQueueDelay, speaker)
	g.congested, g.limitedSeconds = g.measurement.signals, g.measurement.sendSeconds
	require.False(t, g.isDelayForeign(0))
	require.False(t, g.isDelayForeign(foreignDelayTimeout))
	require.True(t, g.isDelayForeign(shortForeignDelayTimeout))
}

func TestLoopRejoinsALimitedFleetWhenAForeignDelayGrows(t *testing.T) {
	const constantDelay = 2 * congestedQueueDelay
	for delay, isEntering := range map[time.Duration]bool{constantDelay: false, 3 * constantDelay: true} {
		g := newMeasuredGroup(900, 1000, delay, speaker)
		g.congested, g.allSeconds = g.measurement.signals, g.measurement.sendSeconds
		g.constantDelay, g.foreignDelayEnd = constantDelay, foreignDelayHold
		require.Equal(t, isEntering, g.shouldEnter(time.Second, Summary{LimitedCount: minFleetLimitedCount}), "delay %v", delay)
	}
}

func TestLoopAtAShortQueueLeavesBaseLayersToTheFleet(t *testing.T) {
	g := newMeasuredGroup(unlimitedKbps, 700, 2*congestedQueueDelay, gallery)
	g.applyMeasurement(0)
	require.Less(t, g.shareKbps, float32(700))
	require.GreaterOrEqual(t, g.baseShareKbps, gallery.baseKbps)
}

func TestLoopThatCutsFirstAdoptsTheLaterMeasurementsOfTheFleet(t *testing.T) {
	g := newMeasuredGroup(400, 400, 0, gallery)
	g.phase, g.overloadEnd, g.agreementTime, g.hasCut = phaseResting, overloadDuration, agreementDelay, true
	for now := agreementDelay; now <= overloadDuration; now += tickInterval {
		fleet := Summary{FollowerCount: 3, AvailableKbps: 3 * 900}
		if now == agreementDelay {
			fleet = Summary{FollowerCount: 1, AvailableKbps: 400}
		}
		g.congested = signals{}
		g.tick(now, fleet)
	}
	require.InDelta(t, 900*baseShareGain, g.baseShareKbps, 1)
}

func TestSilenceBeforeAMeasurementDoesNotLowerTheCapacity(t *testing.T) {
	const deliveredKbps = 1000
	g := newMeasuredGroup(1400, deliveredKbps, 100*time.Millisecond, gallery, gallery)
	g.congestedMemberCount = 2
	g.measurement.lostBytes = g.measurement.receivedBytes
	g.measurement.arrivalSeconds *= 2
	g.applyMeasurement(0)
	require.InDelta(t, deliveredKbps*targetLoad, g.baseShareKbps, 10)
}

func TestRampWaitsForTheDitherOfBaseLayers(t *testing.T) {
	const fallTime = time.Minute
	for withholdingTime, expectedStart := range map[time.Duration]time.Duration{fallTime + 1: fallTime + ditherPauseDuration + ditherReturnDuration, 0: fallTime} {
		g := newMeasuredGroup(400, 400, 0, gallery)
		g.phase, g.fallTime, g.withholdingTime, g.congested = phaseResting, fallTime, withholdingTime, signals{}
		for now := fallTime; now < 2*fallTime && g.phase == phaseResting; now += tickInterval {
			g.tick(now, Summary{})
		}
		require.InDelta(t, expectedStart, g.rampStart, float64(tickInterval), "withholdingTime %v", withholdingTime)
	}
}

func TestFewFollowersDoNotPayForAllMembers(t *testing.T) {
	g := newMeasuredGroup(1200, 700, congestedQueueDelay, speaker, phone, phone, phone, phone, phone, phone, phone)
	g.applyMeasurement(0)
	g.adoptFleetShare(agreementDelay, Summary{})
	require.InDelta(t, 1200*cautiousLoad, g.shareKbps, 1)
}

func TestSharesAreProjectedOnlyAfterTwoFalls(t *testing.T) {
	g := newMeasuredGroup(1200, 1200, congestedQueueDelay, speaker)
	for index, step := range []struct{ measuredKbps, shareKbps, baseKbps float32 }{
		{1200, 1200, 1200}, {1100, 1100, 1100}, {1000, 900, 900}, {1000, 1000, 1000},
	} {
		g.hasCut = step.shareKbps < g.targetKbps
		g.adoptFleetShare(time.Duration(index)*time.Second, Summary{FollowerCount: 1, AvailableKbps: step.measuredKbps})
		require.InDelta(t, step.shareKbps, g.targetKbps, 1, "agreement %d", index)
		require.InDelta(t, step.baseKbps*baseShareGain, g.baseShareKbps, 1, "agreement %d", index)
	}
}

func TestQueueThatNeedsNoCutTakesNoBaseLayer(t *testing.T) {
	g := newMeasuredGroup(1500, 1300, congestedQueueDelay, gallery)
	g.applyMeasurement(0)
	g.adoptFleetShare(agreementDelay, Summary{})
	require.Less(t, g.shareKbps, gallery.baseKbps)
	require.Greater(t, g.baseShareKbps, gallery.baseKbps)
}

func TestShareFollowsALowerDemandUntilTheHoldEnds(t *testing.T) {
	advance := func(g *group, start, duration time.Duration, demandKbps float32) time.Duration {
		for now := start; now < start+duration; now += tickInterval {
			g.maxDemandKbps = demandKbps
			g.tick(now, Summary{})
		}
		return start + duration
	}
	for laterDemandKbps, expectedPhase := range map[float32]phase{phone.totalKbps: phaseHolding, speaker.totalKbps: phaseRamping} {
		g := &group{phase: phaseResting, memberCount: 20, shareKbps: 1200, targetKbps: 1200}
		now := advance(g, time.Second, 2*proofDuration, phone.totalKbps)
		now = advance(g, now, time.Second, laterDemandKbps)
		require.Equal(t, expectedPhase, g.phase)
		require.InEpsilon(t, phone.totalKbps, g.shareKbps, 0.06, "only a ramp raises the share")
		advance(g, now, holdDuration, laterDemandKbps)
		require.Equal(t, phaseIdle, g.phase)
	}
}

func TestDelayThatPassesByItselfChangesNoShare(t *testing.T) {
	g := newMeasuredGroup(900, 900, 2*congestedQueueDelay, speaker)
	g.congested = signals{}
	g.applyMeasurement(0)
	g.adoptFleetShare(agreementDelay, Summary{})
	require.EqualValues(t, 900, g.shareKbps)
}

func TestShareAboveAllDemandsFallsWhenTheLinkIsFull(t *testing.T) {
	g := newMeasuredGroup(1500, 1400, congestedQueueDelay, speaker)
	g.applyMeasurement(0)
	g.adoptFleetShare(agreementDelay, Summary{})
	require.Less(t, g.shareKbps, speaker.totalKbps*targetLoad)
}
