package budget

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	stripCost   = ComputeViewerCost([]uint32{2, 0, 0, 0, 0})
	galleryCost = ComputeViewerCost(make([]uint32, 25))
)

func newTestBudget(loopCount int, egressKbps int64) *Budget {
	return New(Options{LoopCount: loopCount, CoreCount: float64(loopCount), CostFactor: 1, EgressKbps: egressKbps, FailoverReserve: 0.1})
}

func fillBudget(b *Budget, kind Kind, cost Cost) (count int) {
	for b.Admit(kind, cost) == nil {
		count++
	}
	return count
}

// runLoops calibrates b for duration with loops that each deliver workCores on a machine with costFactor.
func runLoops(b *Budget, duration time.Duration, workCores, costFactor float64, isShedding bool) {
	loopCount, loop := float64(b.options.LoopCount), LoopSample{WorkCores: workCores, IsShedding: isShedding}
	loop.Utilization = loop.ComputeUsedCores(costFactor)
	for range duration / (500 * time.Millisecond) {
		b.Calibrate(Sample{500 * time.Millisecond, loopCount * loop.Utilization, loopCount, slices.Repeat([]LoopSample{loop}, b.options.LoopCount)})
	}
}

func TestAdmissionsLeaveTheCapacityUnchanged(t *testing.T) {
	b := newTestBudget(1, 0)
	capacityKbps := b.GetCapacityKbps()
	require.Positive(t, fillBudget(b, KindNewMeeting, stripCost))
	require.Positive(t, fillBudget(b, KindRehoming, stripCost))
	for range 10 {
		runLoops(b, time.Second, 0.8, 1, true)
		require.Zero(t, fillBudget(b, KindRehoming, stripCost))
	}
	require.InEpsilon(t, capacityKbps, b.GetCapacityKbps(), 0.001)
}

func TestCamerasCountBeforeTheyAreOn(t *testing.T) {
	b := newTestBudget(2, 0)
	runLoops(b, time.Minute, 0.05, 1, false)
	workCores := float64(fillBudget(b, KindRunningMeeting, galleryCost)) * galleryCost.Base.CPUTime.Seconds()
	require.Less(t, LoopSample{WorkCores: workCores / 2}.ComputeUsedCores(1), 0.8)
}

func TestOnlyRunningMeetingsGrowIntoTheReserve(t *testing.T) {
	b := newTestBudget(8, 100*stripCost.Full.Kbps)
	require.Equal(t, 90, fillBudget(b, KindNewMeeting, stripCost))
	require.Equal(t, 5, fillBudget(b, KindRunningMeeting, stripCost))
	b.SetReserve(Reserve{ExtraShare: 0.25})
	require.ErrorContains(t, b.Admit(KindNewMeeting, stripCost), "full-quality egress")
	require.Equal(t, 95*5/4-95, fillBudget(b, KindRunningMeeting, stripCost))
	require.NoError(t, b.Admit(KindRunningMeeting, Cost{}.Subtract(stripCost)), "a smaller layout always fits")
}

func TestJoinsAfterAFailureLeaveSlackForRehoming(t *testing.T) {
	b := newTestBudget(8, 0)
	b.SetReserve(Reserve{ExtraShare: 1})
	joinCount := fillBudget(b, KindRunningMeeting, galleryCost)
	require.InDelta(t, joinCount/9, fillBudget(b, KindRehoming, galleryCost), 1)
}

func TestBaseCostOfAnyForwarderFitsOnTheOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		egressKbps := rapid.SampledFrom([]int64{0, 300_000}).Draw(t, "egress")
		cost := ComputeViewerCost(rapid.SliceOfN(rapid.Uint32Range(0, 2), 0, 32).Draw(t, "layers"))
		var budgets []*Budget
		var largestKbps, totalKbps int64
		for _, loopCount := range rapid.SliceOfN(rapid.IntRange(1, 4), 3, 6).Draw(t, "loops") {
			b := newTestBudget(4, int64(loopCount)*egressKbps/4)
			if egressKbps == 0 {
				b = newTestBudget(loopCount, 0)
			}
			budgets, largestKbps, totalKbps = append(budgets, b), max(largestKbps, b.GetCapacityKbps()), totalKbps+b.GetCapacityKbps()
		}
		failed, displacedCount := rapid.SampledFrom(budgets).Draw(t, "failed"), 0
		for _, b := range budgets {
			b.SetReserve(Reserve{BaseShare: ComputeBaseReserve(1, len(budgets), largestKbps, totalKbps)})
			count := fillBudget(b, KindRunningMeeting, cost)
			require.LessOrEqual(t, b.ConvertToKbps(b.GetCommitted()), b.GetCapacityKbps()*95/100+1)
			if b == failed {
				displacedCount += count
			} else {
				// Less than one viewer's capacity can remain unusable on each forwarder.
				displacedCount -= fillBudget(b, KindRehoming, cost) + 1
			}
		}
		require.LessOrEqual(t, displacedCount, 0)
	})
}

func TestReserveSurvivesACPUThatSlowsAfterTheJoins(t *testing.T) {
	for costFactor, isKept := range map[float64]bool{1: true, 1.3: true, 2: false} {
		b := newTestBudget(4, 0)
		b.SetReserve(Reserve{BaseShare: 1.0 / 3})
		joinCount := fillBudget(b, KindRunningMeeting, galleryCost)
		runLoops(b, time.Minute, 0.4, costFactor, false)
		require.NoError(t, b.Admit(KindRunningMeeting, Cost{}), "an unchanged layout")
		require.Equal(t, isKept, fillBudget(b, KindRehoming, galleryCost) >= joinCount/2, "cost factor %v", costFactor)
	}
}

func TestCapacityFollowsTheCPUTimeOfDeliveredWork(t *testing.T) {
	for _, costFactor := range []float64{0.7, 1.5} {
		b := newTestBudget(4, 0)
		runLoops(b, time.Minute, 0.5, costFactor, false)
		fillBudget(b, KindNewMeeting, stripCost)
		loop := LoopSample{WorkCores: b.GetCommitted().Full.CPUTime.Seconds() / 4}
		require.InDelta(t, 0.79, loop.ComputeUsedCores(costFactor), 0.04)
	}
}

func TestBaseReserveCoversTheToleratedFailures(t *testing.T) {
	require.InDelta(t, 0.3, ComputeBaseReserve(3, 10, 100, 1000), 1e-9)
	require.InDelta(t, 0.5, ComputeBaseReserve(3, 4, 100, 400), 1e-9, "two forwarders must survive")
	require.InDelta(t, maxBaseReserve, ComputeBaseReserve(3, 6, 500, 1000), 1e-9)
	require.Zero(t, ComputeBaseReserve(3, 2, 100, 200))
}

func TestUndeliveredLayersRaiseTheCapacityButIdleTilesDoNot(t *testing.T) {
	for isIdle, expectedRatio := range map[bool]float64{false: 1.25, true: 1} {
		b := newTestBudget(1, 0)
		capacityKbps, baseLimit := b.GetCapacityKbps(), b.computeLimit(KindRehoming).Base.CPUTime
		b.ReplaceCost(Cost{}, Cost{Full: Resources{CPUTime: 500 * time.Millisecond}})
		if isIdle {
			b.ReplaceIdleCost(Cost{}, Cost{Full: Resources{CPUTime: 100 * time.Millisecond}})
		}
		runLoops(b, 3*time.Minute, 0.4, 1, false)
		require.InEpsilon(t, expectedRatio*float64(capacityKbps), b.GetCapacityKbps(), 0.01)
		require.InEpsilon(t, baseLimit, b.computeLimit(KindRehoming).Base.CPUTime, 0.001)
	}
}

func TestSurgeSlackOutlastsTheSurge(t *testing.T) {
	b, idleCount := newTestBudget(4, 0), 0
	for ; b.Admit(KindRunningMeeting, galleryCost) == nil; idleCount++ {
		b.ReplaceIdleCost(Cost{}, galleryCost)
	}
	runLoops(b, time.Second, 0.01, 1, false)
	b.ReplaceIdleCost(b.GetCommitted(), Cost{})
	runLoops(b, 3*time.Second, 0.5, 1, false)
	addedCount := fillBudget(b, KindRunningMeeting, galleryCost)
	require.Less(t, addedCount, idleCount/40)
	runLoops(b, 5*time.Minute, 0.5, 1, false)
	require.InEpsilon(t, surgeSlack*float64(idleCount), addedCount+fillBudget(b, KindRunningMeeting, galleryCost), 0.02)
}

func TestCheaperBaseServiceRaisesOnlyTheLimitOfBaseCosts(t *testing.T) {
	b, unchanged := newTestBudget(1, 0), newTestBudget(1, 0)
	runLoops(b, time.Minute, 1.1, 0.7, true)
	require.Equal(t, unchanged.GetCapacityKbps(), b.GetCapacityKbps())
	require.Greater(t, fillBudget(b, KindRehoming, stripCost), fillBudget(unchanged, KindRehoming, stripCost)*4/3)
}

func TestQuotaAndStarvationLowerTheCapacityWithAnyLoopCount(t *testing.T) {
	for _, loopCount := range []int{1, 2, 8, 32} {
		b, cores := newTestBudget(loopCount, 0), float64(loopCount)
		capacityKbps := b.GetCapacityKbps()
		loops := slices.Repeat([]LoopSample{{WorkCores: 0.2, Utilization: 1, IsShedding: true}}, loopCount)
		for _, quota := range []float64{0.4 * cores, cores} {
			b.Calibrate(Sample{Duration: time.Second, UsedCores: 0.4 * cores, CoreCount: quota, Loops: loops})
			require.Equal(t, quota == cores, b.IsStarved())
			require.InEpsilon(t, 0.4*float64(capacityKbps), b.GetCapacityKbps(), 0.01)
		}
		runLoops(b, time.Second, 0.01, 1, false)
		require.Less(t, b.GetCapacityKbps(), capacityKbps/2)
		runLoops(b, RecoveryTime, 0.01, 1, false)
		require.InEpsilon(t, capacityKbps, b.GetCapacityKbps(), 0.01)
	}
}

// addPairs admits pairCount meetings of two members who watch each other at the top layer.
func addPairs(b *Budget, kind Kind, pairCount int) (admittedCount int) {
	publishers, viewerCost := Publishers{Count: 2, ActiveCount: 2}, ComputeViewerCost([]uint32{2})
	var speakers Speakers
	for admittedCount < pairCount && b.Admit(kind, publishers.ComputeCost().Add(viewerCost).Add(viewerCost)) == nil {
		admittedCount++
		speakers.AddMeeting(publishers, map[uint32]uint32{1: 2, 2: 2})
		b.SetSpeakers(speakers)
	}
	return admittedCount
}

func TestSpeakersExceedTheBaseCapacityOnlyWhileTheyAreToldToStop(t *testing.T) {
	b := newTestBudget(1, 0)
	capacity := b.computeLimit(KindRehoming).Base.CPUTime
	addPairs(b, KindRunningMeeting, 10_000)
	require.False(t, b.IsBaseOnly())

	b = newTestBudget(1, 0)
	addPairs(b, KindRehoming, 10_000)
	require.InEpsilon(t, (1+maxSpeakerExcess)*float64(capacity), b.GetCommitted().Base.CPUTime, 0.01)
	require.True(t, b.IsBaseOnly())
	b.SetSpeakers(Speakers{reservedCPUTime: b.speakerCPUTime})
	require.False(t, b.IsBaseOnly())
}

func TestLightLoadRaisesTheReportedCapacityButNoLimit(t *testing.T) {
	for isIdle, expectedRatio := range map[bool]float64{false: 1 / 0.6, true: 1} {
		b := newTestBudget(1, 0)
		capacityKbps, limit := b.GetCapacityKbps(), b.computeLimit(KindRunningMeeting).Full
		b.ReplaceCost(Cost{}, galleryCost)
		if isIdle {
			b.ReplaceIdleCost(Cost{}, galleryCost)
		}
		runLoops(b, 5*time.Second, 0.2, 0.6, false)
		require.InEpsilon(t, expectedRatio*float64(capacityKbps), b.GetCapacityKbps(), 0.01)
		require.Equal(t, limit, b.computeLimit(KindRunningMeeting).Full)
	}
}

func TestLoadOfAFailoverRefusesNoMemberOfTheEarlierPopulation(t *testing.T) {
	b := newTestBudget(4, 0)
	b.SetReserve(Reserve{BaseShare: 1.0 / 3})
	joinCount := fillBudget(b, KindRunningMeeting, galleryCost)
	b.SetReserve(Reserve{BaseShare: 1.0 / 3, ExtraShare: 0.5})
	runLoops(b, time.Minute, 0.6, 1.1, false)
	require.InDelta(t, joinCount/2, fillBudget(b, KindRunningMeeting, galleryCost), 2)
	require.InDelta(t, joinCount*3/2/9, fillBudget(b, KindRehoming, galleryCost), 2, "the slack for re-homing remains")
}

func TestSingleForwarderKeepsTheBaseReserveOnlyForIdleCosts(t *testing.T) {
	for isIdle, expectedRatio := range map[bool]float64{false: 1 / (1 - minBaseReserve), true: 1} {
		countAdmissions := func(reserve Reserve) (count int) {
			b := newTestBudget(4, 0)
			for b.SetReserve(reserve); b.Admit(KindRunningMeeting, galleryCost) == nil; count++ {
				if isIdle {
					b.ReplaceIdleCost(Cost{}, galleryCost)
				}
			}
			return count
		}
		require.InEpsilon(t, expectedRatio*float64(countAdmissions(Reserve{})), countAdmissions(Reserve{IsSingleForwarder: true}), 0.01)
	}
}

// fillWithIdleShare admits galleries of which idleShare is idle, and returns their count.
func fillWithIdleShare(b *Budget, kind Kind, idleShare float64) (count int) {
	idleCPUTime := time.Duration(idleShare * float64(galleryCost.Base.CPUTime))
	for ; b.Admit(kind, galleryCost) == nil; count++ {
		b.ReplaceIdleCost(Cost{}, Cost{Base: Resources{CPUTime: idleCPUTime}, Full: Resources{CPUTime: idleCPUTime}})
	}
	return count
}

func TestReserveWithIdleCostsHoldsASurgeOrASlowerCPU(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		idleShare, survivorCount := rapid.Float64Range(0, 1).Draw(t, "idleShare"), rapid.IntRange(2, 9).Draw(t, "survivorCount")
		fillSurvivor := func() (b *Budget, displacedCount int) {
			b = newTestBudget(8, 0)
			b.SetReserve(Reserve{BaseShare: 1 / float64(survivorCount+1)})
			return b, fillWithIdleShare(b, KindRunningMeeting, idleShare) / survivorCount
		}
		surged, displacedCount := fillSurvivor()
		runLoops(surged, time.Second, 0.01, 1, false)
		surged.ReplaceIdleCost(surged.idle, Cost{})
		for range displacedCount {
			require.NoError(t, surged.Admit(KindRehoming, galleryCost), "with every camera on")
		}
		require.Less(t, surged.GetCommitted().Base.CPUTime.Seconds()/8/saturatingWorkCores, 0.88)

		slowed, _ := fillSurvivor()
		runLoops(slowed, time.Minute, 0.4, 1.3, false)
		require.GreaterOrEqual(t, fillWithIdleShare(slowed, KindPreemptible, min(idleShare, 0.9)), displacedCount, "on a CPU that is 30% slower")
	})
}

func TestOnlyASmallIdleShareRaisesTheBaseLimit(t *testing.T) {
	activeCount := fillBudget(newTestBudget(8, 0), KindRunningMeeting, galleryCost)
	for idleShare, expectedRatio := range map[float64]float64{0.12: 1.114, 0.75: 1 / (1 + 0.75*surgeSlack), 1: 1 / (1 + surgeSlack)} {
		count := fillWithIdleShare(newTestBudget(8, 0), KindRunningMeeting, idleShare)
		require.InEpsilon(t, expectedRatio*float64(activeCount), count, 0.002, "idle share %v", idleShare)
	}
}

func TestTransientWorkLowersOnlyTheFullCostFactor(t *testing.T) {
	b, loop := newTestBudget(1, 0), LoopSample{WorkCores: 0.6, TransientCores: 0.1}
	b.ReplaceCost(Cost{}, Cost{Full: Resources{CPUTime: 600 * time.Millisecond}})
	for range 100 {
		b.Calibrate(Sample{Duration: time.Second, UsedCores: loop.ComputeUsedCores(1), CoreCount: 1, Loops: []LoopSample{loop}})
	}
	require.InDelta(t, 1, b.base.costFactor, 0.001)
	require.InDelta(t, 0.5/0.6, b.full.costFactor, 0.001)
}

func TestSurvivorsOfAFailureHaveIdleTimeAtFullQuality(t *testing.T) {
	for _, cost := range []Cost{ComputeViewerCost([]uint32{2}), stripCost, galleryCost} {
		for forwarderCount := 3; forwarderCount <= 40; forwarderCount++ {
			b := newTestBudget(1, 0)
			b.SetReserve(Reserve{BaseShare: ComputeBaseReserve(1, forwarderCount, 1, int64(forwarderCount))})
			fillBudget(b, KindRunningMeeting, cost)
			survivor := LoopSample{WorkCores: b.GetCommitted().Full.CPUTime.Seconds() * float64(forwarderCount) / float64(forwarderCount-1)}
			// On real processes, the load of a failover raises the cost of all work by 5 to 15%.
			require.LessOrEqual(t, survivor.ComputeUsedCores(1.1), 0.881, "%d forwarders", forwarderCount)
		}
	}
}
