package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
)

// openMeetings tries a meeting every interval. Each gains a member every memberInterval, up to size. It returns the number refused.
func openMeetings(fleet *Fleet, count, size int, interval, memberInterval time.Duration) (refusedCount int) {
	var opened []*Meeting
	for range count {
		fleet.AdvanceClock(fleet.now + interval)
		for _, meeting := range opened {
			fleet.SetMemberCount(fleet.now, meeting, min(size, 1+int((fleet.now-meeting.growth.CreatedAt)/memberInterval)))
		}
		if meeting, err := fleet.PlaceMeeting(fleet.now, newRequest(fleet, 0)); err == nil {
			opened = append(opened, meeting)
		} else {
			refusedCount++
		}
	}
	return refusedCount
}

func TestJoinRateTellsSmallMeetingsFromClasses(t *testing.T) {
	require.Zero(t, openMeetings(newTestFleet(4), 150, 3, 30*time.Millisecond, 2*time.Second))
	// 720 members fit, which are 29 classes.
	require.InDelta(t, 29, 150-openMeetings(newTestFleet(4), 150, 25, 100*time.Millisecond, 300*time.Millisecond), 3)
}

func TestExpectedSizeAndDeclarationsAreLearned(t *testing.T) {
	fleet := newTestFleet(100)
	for range 50 {
		placeMeeting(t, fleet, 0, 2)
		placeMeeting(t, fleet, 0, 10)
		placeMeeting(t, fleet, 40, 4)
		fleet.AdvanceClock(fleet.now + 2*declaredHoldTime)
	}
	require.InDelta(t, 6*memberKbps, placeMeeting(t, fleet, 0, 1).load.Reserved, memberKbps)
	require.InDelta(t, 10*memberKbps, placeMeeting(t, fleet, 0, 3).load.Reserved, memberKbps)
	declared := placeMeeting(t, fleet, 100, 1)
	fleet.AdvanceClock(fleet.now + 10*time.Second)
	require.InDelta(t, 10*memberKbps, declared.load.Imminent, memberKbps)
	require.EqualValues(t, 100*memberKbps, declared.load.Reserved)
}

func TestScheduledMeetingsComeBeforeOthers(t *testing.T) {
	fleet := newTestFleet(1)
	fleet.zones[0].ScheduledMemberCount = 180
	request := newRequest(fleet, 0)
	_, err := fleet.PlaceMeeting(0, request)
	require.ErrorIs(t, err, ErrNoCapacity)
	request.IsScheduled = true
	_, err = fleet.PlaceMeeting(0, request)
	require.NoError(t, err)
}

// newFullFleet has three forwarders at 85% of their capacity.
func newFullFleet(t *testing.T) *Fleet {
	fleet := newTestFleet(3)
	for range 15 {
		placeMeeting(t, fleet, 34, 34)
		runMoves(fleet, time.Minute)
	}
	return fleet
}

func TestRestartedForwarderTakesRunningMeetingsFirst(t *testing.T) {
	fleet := newFullFleet(t)
	require.Equal(t, budget.Reserve{BaseShare: 1.0 / 3}, fleet.UpdateReserve())
	fleet.recordRefusal()
	require.Len(t, removeForwarders(fleet, []uint64{1}), 5)
	require.Equal(t, budget.Reserve{BaseShare: 1.0 / 3, ExtraShare: -1}, fleet.UpdateReserve(), "the members of the failed forwarder come first")
	fleet.AdvanceClock(fleet.now + sustainedTime)
	require.InDelta(t, 0.5, fleet.UpdateReserve().ExtraShare, 1e-9)

	tryMeeting := func() bool {
		meeting, err := fleet.PlaceMeeting(fleet.now, newRequest(fleet, 100))
		if err == nil {
			fleet.SetMemberCount(fleet.now, meeting, 30)
		}
		return err == nil
	}
	require.False(t, tryMeeting())
	fleet.AddForwarder(4, fleet.zones[0], forwarderKbps)
	tryMeeting()
	require.False(t, tryMeeting())
	require.InDelta(t, 2-510.0/200, fleet.UpdateReserve().ExtraShare, 0.011, "joins leave capacity for the excess of the survivors")
	require.GreaterOrEqual(t, runMoves(fleet, time.Minute), 3)
	require.InDelta(t, 0, fleet.UpdateReserve().ExtraShare, 0.03)
}

func TestRunningMeetingsGrowThroughAnOutageWhileNoJoinWaits(t *testing.T) {
	fleet := newFullFleet(t)
	removeForwarders(fleet, []uint64{1})
	require.InDelta(t, 0.5, fleet.UpdateReserve().ExtraShare, 1e-9)
	fleet.AdvanceClock(fleet.now + time.Second)
	fleet.AddForwarder(4, fleet.zones[0], forwarderKbps)
	require.InDelta(t, 0.5, fleet.UpdateReserve().ExtraShare, 1e-9, "the survivors still carry every class")
	runMoves(fleet, openReserveTime)
	require.Zero(t, fleet.UpdateReserve().ExtraShare)
}

func TestRestartedForwarderFillsEvenlyAndAtALimitedPace(t *testing.T) {
	fleet := newTestFleet(7)
	for range 7 * 16 {
		placeMeeting(t, fleet, 10, 10)
		runMoves(fleet, time.Second)
	}
	removeForwarders(fleet, []uint64{1})
	runMoves(fleet, time.Minute)
	restarted := fleet.AddForwarder(8, fleet.zones[0], forwarderKbps)
	for _, forwarder := range fleet.zones[0].forwarders[:6] {
		fleet.ApplyReport(fleet.now, forwarder, fleet.now, buildReport(forwarder, true))
		fleet.PlanMoves(fleet.now)
	}
	require.InDelta(t, maxArrivingShare, restarted.getUtilization(), 0.051)
	runMoves(fleet, time.Minute)
	for _, forwarder := range fleet.forwarders {
		require.False(t, fleet.isOverfull(forwarder))
	}
}

func TestReserveOpensOnlyInAFullFleetAndForALimitedTime(t *testing.T) {
	fleet := newFullFleet(t)
	removeForwarders(fleet, []uint64{1})
	runMoves(fleet, openReserveTime)
	require.Equal(t, budget.Reserve{ExtraShare: -1}, fleet.UpdateReserve())

	fleet = newTestFleet(3)
	placeMeeting(t, fleet, 0, 20)
	runMoves(fleet, time.Minute)
	require.Len(t, removeForwarders(fleet, []uint64{1}), 1)
	runMoves(fleet, 2*sustainedTime)
	require.Zero(t, fleet.UpdateReserve().ExtraShare)
}

func TestFailoverSplitsNoClass(t *testing.T) {
	fleet := newFullFleet(t)
	for _, meeting := range removeForwarders(fleet, []uint64{1}) {
		require.Len(t, meeting.Shares, 1)
	}
	require.InDelta(t, fleet.forwarders[2].load.Present, fleet.forwarders[3].load.Present, 34*memberKbps)
}

func TestClassMovesWholeOnceItsForwarderHasNoCapacityForRelays(t *testing.T) {
	fleet := newTestFleet(1)
	var meetings []*Meeting
	for range 9 {
		meetings = append(meetings, placeMeeting(t, fleet, 19, 19))
		runMoves(fleet, time.Minute)
	}
	extendMeeting := func(index int) error { return fleet.ExtendMeeting(fleet.now, meetings[index], 1, memberKbps, false) }
	require.ErrorIs(t, extendMeeting(0), ErrNoCapacity)
	fleet.AddForwarder(2, fleet.zones[0], forwarderKbps)
	for index, isMoved := range []bool{false, true} {
		require.NoError(t, extendMeeting(index))
		require.NotNil(t, meetings[index].FindShare(2))
		require.Equal(t, isMoved, meetings[index].IsMoving())
	}
	require.ErrorIs(t, extendMeeting(2), ErrNoCapacity, "the load that stays does not explain a refusal")
	requireConsistentLoads(t, fleet)
}

func TestReserveTakesWhatAStarvedForwarderCannotCarry(t *testing.T) {
	fleet := newFullFleet(t)
	starved := fleet.forwarders[1]
	report := buildReport(starved, true)
	report.Starved, report.CapacityKbps = true, forwarderKbps/4
	fleet.ApplyReport(fleet.now, starved, fleet.now, report)
	require.Len(t, fleet.PlanRelief(fleet.now, starved), 4)
}

func TestGrowthDoesNotRefuseAMeetingPinnedToAnOverflowZone(t *testing.T) {
	fleet := newTestFleet(1)
	fleet.zones[0].IsOverflow = true
	placeMeeting(t, fleet, 1000, 100)
	request := newRequest(fleet, 0)
	_, err := fleet.PlaceMeeting(fleet.now, request)
	require.ErrorIs(t, err, ErrNoCapacity)
	request.IsPinned = true
	_, err = fleet.PlaceMeeting(fleet.now, request)
	require.NoError(t, err)
}

func TestIdleFleetSmallerThanAClassTakesAMeeting(t *testing.T) {
	fleet := newTestFleet(0)
	fleet.AddForwarder(1, fleet.zones[0], 3*memberKbps)
	placeMeeting(t, fleet, 0, 2)
}

func TestFirstCompletedMeetingsOfAStormDoNotShrinkReservations(t *testing.T) {
	fleet := newTestFleet(100)
	var classes []*Meeting
	for range 10 {
		placeMeeting(t, fleet, 0, 1)
		for range 9 {
			classes = append(classes, placeMeeting(t, fleet, 0, 1))
		}
	}
	for memberCount := 2; memberCount <= 10; memberCount++ {
		fleet.AdvanceClock(fleet.now + 2*time.Second)
		for _, class := range classes {
			fleet.SetMemberCount(fleet.now, class, memberCount)
		}
	}
	require.InDelta(t, 0.9*initialMemberCount*memberKbps, placeMeeting(t, fleet, 0, 1).load.Reserved, memberKbps)
	for range 2 {
		fleet.AdvanceClock(fleet.now + undeclaredHoldTime)
	}
	require.InDelta(t, 9*memberKbps, placeMeeting(t, fleet, 0, 1).load.Reserved, memberKbps, "the final sizes replace the predicted ones")
}

func TestGrowthOmitsTheFixedCostOfAMeeting(t *testing.T) {
	const memberCount, declaredSize, fixedKbps = 10, 40, 4 * memberKbps
	fleet := newTestFleet(1)
	meeting := placeMeeting(t, fleet, declaredSize, memberCount)
	load := &clusterpb.MeetingLoad{MeetingId: meeting.ID, MemberCount: memberCount, CommittedKbps: memberCount*memberKbps + fixedKbps, FixedKbps: fixedKbps}
	fleet.ApplyReport(fleet.now, fleet.forwarders[1], fleet.now, &clusterpb.ForwarderLoad{Meetings: []*clusterpb.MeetingLoad{load}})
	require.InDelta(t, declaredSize*memberKbps+fixedKbps, meeting.load.Reserved, 1)
	fleet.RemoveMeeting(meeting)
	require.Zero(t, fleet.memberCost.fixedKbps)
}

func TestMeetingSpansForwardersThatHaveCapacityForOneMember(t *testing.T) {
	fleet := newTestFleet(0)
	for incarnation := range uint64(2) {
		fleet.AddForwarder(incarnation+1, fleet.zones[0], 2*memberKbps)
	}
	meeting := placeMeeting(t, fleet, 0, 1)
	require.NoError(t, fleet.ExtendMeeting(fleet.now, meeting, 1, memberKbps, false))
	require.Len(t, meeting.Shares, 2)
	require.False(t, meeting.IsMoving())
}
