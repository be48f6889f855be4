package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	memberKbps    = 1000
	forwarderKbps = 200 * memberKbps
)

// newTestFleet has home zones named zone-0, zone-1, ... with the given numbers of forwarders.
func newTestFleet(forwarderCounts ...int) *Fleet {
	fleet := NewFleet(0, Options{FailoverReserve: 0.1, Rebalancing: true})
	for zoneIndex, count := range forwarderCounts {
		zone := fleet.AddZone(fmt.Sprint("zone-", zoneIndex), false)
		for range count {
			fleet.AddForwarder(uint64(len(fleet.forwarders)+1), zone, forwarderKbps)
		}
	}
	return fleet
}

func newRequest(fleet *Fleet, declaredSize int) Request {
	return Request{MeetingID: fmt.Sprint("meeting-", len(fleet.meetings)), OriginZone: fleet.zones[0], DeclaredSize: declaredSize, FirstMemberKbps: memberKbps}
}

func placeMeeting(t testing.TB, fleet *Fleet, declaredSize, memberCount int) *Meeting {
	meeting, err := fleet.PlaceMeeting(fleet.now, newRequest(fleet, declaredSize))
	require.NoError(t, err)
	fleet.SetMemberCount(fleet.now, meeting, memberCount)
	return meeting
}

// buildReport lists every meeting as being wholly on its last forwarder.
func buildReport(forwarder *Forwarder, isShedding bool) *clusterpb.ForwarderLoad {
	report := &clusterpb.ForwarderLoad{CapacityKbps: forwarderKbps, Shedding: isShedding}
	for _, share := range forwarder.shares {
		if meeting := share.Meeting; share == meeting.Shares[len(meeting.Shares)-1] {
			entry := &clusterpb.MeetingLoad{MeetingId: meeting.ID, MemberCount: uint32(meeting.GetMemberCount()), CommittedKbps: uint64(meeting.GetMemberCount()) * memberKbps}
			report.Meetings, report.CommittedKbps = append(report.Meetings, entry), report.CommittedKbps+entry.CommittedKbps
		}
	}
	return report
}

func reportLoad(fleet *Fleet, forwarder *Forwarder, isShedding bool) {
	fleet.ApplyReport(fleet.now, forwarder, fleet.now, buildReport(forwarder, isShedding))
}

// runMoves completes every move at once for duration, and returns their number.
func runMoves(fleet *Fleet, duration time.Duration) (moveCount int) {
	for end := fleet.now + duration; fleet.now < end; {
		fleet.AdvanceClock(fleet.now + time.Second)
		fleet.UpdateReserve()
		for _, zone := range fleet.zones {
			for _, forwarder := range zone.forwarders {
				reportLoad(fleet, forwarder, false)
			}
		}
		for _, meeting := range fleet.PlanMoves(fleet.now) {
			moveCount++
			for _, share := range slices.Clone(meeting.Shares) {
				if share.IsLeaving {
					fleet.CompleteMove(fleet.now, share)
				}
			}
		}
	}
	return moveCount
}

func TestBurstSpreadsEvenlyBeforeAnyReport(t *testing.T) {
	fleet := newTestFleet(10)
	for range 40 {
		placeMeeting(t, fleet, 0, 1)
	}
	for _, forwarder := range fleet.forwarders {
		require.Len(t, forwarder.shares, 4)
	}
}

func TestReservationDecaysAndLateGrowthRenewsIt(t *testing.T) {
	fleet := newTestFleet(1)
	meeting := placeMeeting(t, fleet, 0, 2)
	require.EqualValues(t, initialMemberCount*memberKbps, meeting.load.Reserved)
	fleet.AdvanceClock(time.Minute)
	require.Equal(t, Load{2 * memberKbps, 2 * memberKbps, 2 * memberKbps}, fleet.forwarders[1].GetLoad())
	fleet.SetMemberCount(time.Minute, meeting, 3)
	require.EqualValues(t, initialMemberCount*memberKbps, fleet.forwarders[1].GetLoad().Reserved)
}

func TestLeavesFreeCapacityBeforeTheNextReport(t *testing.T) {
	fleet := newTestFleet(1)
	meeting := placeMeeting(t, fleet, 0, 100)
	runMoves(fleet, time.Minute)
	fleet.SetMemberCount(fleet.now, meeting, 10)
	require.EqualValues(t, 10*memberKbps, fleet.forwarders[1].GetLoad().Reserved)
}

func TestMeetingsSpillOnlyWhenOriginZoneFills(t *testing.T) {
	fleet := newTestFleet(1, 1)
	var zoneNames []string
	for range 7 {
		zoneNames = append(zoneNames, placeMeeting(t, fleet, 25, 25).GetZoneName())
	}
	require.Equal(t, append(slices.Repeat([]string{"zone-0"}, 6), "zone-1"), zoneNames)
	_, err := fleet.PlaceMeeting(0, Request{MeetingID: "pinned", OriginZone: fleet.AddZone("empty", true), IsPinned: true, FirstMemberKbps: memberKbps})
	require.ErrorIs(t, err, ErrNoCapacity)
}

func TestDeclaredAssemblySpansForwardersOfItsOriginZone(t *testing.T) {
	fleet := newTestFleet(5, 5)
	meeting := placeMeeting(t, fleet, 500, 1)
	require.Len(t, meeting.Shares, 5)
	var allottedKbps int64
	for _, share := range meeting.Shares {
		require.Same(t, fleet.zones[0], share.Forwarder.zone)
		allottedKbps += share.AllottedKbps
	}
	require.InDelta(t, 500*memberKbps, allottedKbps, memberKbps)
}

func TestGrowingAssemblySpreadsBeforeItsForwarderFills(t *testing.T) {
	fleet := newTestFleet(5)
	meeting := placeMeeting(t, fleet, 0, 1)
	for memberCount := 2; memberCount <= 400; memberCount++ {
		fleet.SetMemberCount(fleet.now+100*time.Millisecond, meeting, memberCount)
		fleet.ExtendGrowingMeetings()
		require.True(t, memberCount > 90 || len(meeting.Shares) == 1, "%d members fit one forwarder", memberCount)
		for _, forwarder := range fleet.forwarders {
			require.LessOrEqual(t, forwarder.getUtilization(), maxSpreadUtilization)
		}
	}
}

func TestBalancingConvergesWithFewMoves(t *testing.T) {
	fleet := newTestFleet(2)
	for range 12 {
		placeMeeting(t, fleet, 0, 0)
	}
	for _, meeting := range fleet.meetings {
		fleet.SetMemberCount(0, meeting, map[uint64]int{1: 29, 2: 10}[meeting.Shares[0].Forwarder.Incarnation])
	}
	require.Equal(t, 2, runMoves(fleet, time.Minute))
	require.Zero(t, runMoves(fleet, time.Hour))
}

func TestReliefMatchesTheCauseOfShedding(t *testing.T) {
	for name, testCase := range map[string]struct {
		isStarved         bool
		duration          time.Duration
		expectedMoveCount int
	}{
		"passing stall":  {false, sustainedTime - time.Second, 0},
		"lasting stalls": {false, sustainedTime, 1},
		"lost CPU":       {true, 0, 4},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(3)
			for range 12 {
				placeMeeting(t, fleet, 0, 20)
			}
			runMoves(fleet, time.Minute)
			shedding, moveCount := fleet.forwarders[1], 0
			for end := fleet.now + testCase.duration; fleet.now <= end; fleet.now += time.Second {
				report := buildReport(shedding, true)
				report.Starved = testCase.isStarved
				fleet.ApplyReport(fleet.now, shedding, fleet.now, report)
				moveCount += len(fleet.PlanMoves(fleet.now))
			}
			require.Equal(t, testCase.expectedMoveCount, moveCount)
			require.Empty(t, fleet.PlanRelief(fleet.now+2*time.Second, shedding), "the report predates the moves")
			if testCase.isStarved {
				require.NotSame(t, shedding, placeMeeting(t, fleet, 0, 1).Shares[0].Forwarder)
			}
		})
	}
}

func TestWidespreadSheddingRelievesOnlyTheFirstForwarder(t *testing.T) {
	fleet := newTestFleet(9)
	for range 18 {
		placeMeeting(t, fleet, 0, 20)
	}
	runMoves(fleet, time.Minute)
	moveCount := 0
	for range 10 {
		fleet.AdvanceClock(fleet.now + time.Second)
		for _, forwarder := range fleet.zones[0].forwarders[:6] {
			fleet.ApplyReport(fleet.now, forwarder, fleet.now, &clusterpb.ForwarderLoad{Starved: true, Shedding: true})
			moveCount += len(fleet.PlanRelief(fleet.now, forwarder))
		}
	}
	require.Equal(t, 2, moveCount)
}

func TestRefusedRehomingTriesEveryForwarderAndThenCancelsTheMove(t *testing.T) {
	fleet := newTestFleet(3)
	meeting := placeMeeting(t, fleet, 0, 20)
	runMoves(fleet, time.Minute)
	fleet.ApplyReport(fleet.now, fleet.forwarders[1], fleet.now, &clusterpb.ForwarderLoad{Starved: true, Shedding: true})
	require.Len(t, fleet.PlanMoves(fleet.now), 1)
	fleet.ApplyReport(fleet.now, fleet.forwarders[3], fleet.now, &clusterpb.ForwarderLoad{CapacityKbps: memberKbps / 2})

	require.NoError(t, fleet.ExtendMeeting(fleet.now, meeting, 1, memberKbps, true))
	require.True(t, meeting.IsMoving() && meeting.FindShare(3) != nil)
	require.NoError(t, fleet.ExtendMeeting(fleet.now, meeting, 1, memberKbps, true))
	require.False(t, meeting.IsMoving())
	require.ErrorIs(t, fleet.ExtendMeeting(fleet.now, meeting, 1, memberKbps, true), ErrNoCapacity)
	requireConsistentLoads(t, fleet)
}

// removeForwarders drops incarnations as the leader does after their expiry, and returns the meetings of their shares.
func removeForwarders(fleet *Fleet, incarnations []uint64) (affected []*Meeting) {
	for _, incarnation := range incarnations {
		fleet.forwarders[incarnation].SetState(ForwarderState{IsUnavailable: true})
	}
	for _, incarnation := range incarnations {
		for _, share := range slices.Clone(fleet.forwarders[incarnation].shares) {
			fleet.RemoveShares(fleet.now, share.Meeting, []*Share{share})
			affected = append(affected, share.Meeting)
		}
		fleet.RemoveForwarder(fleet.forwarders[incarnation])
	}
	return affected
}

func TestAssemblySharesItsLostForwarderEvenly(t *testing.T) {
	fleet := newTestFleet(10)
	meeting := placeMeeting(t, fleet, 1150, 1150)
	fleet.AdvanceClock(time.Hour)
	removeForwarders(fleet, []uint64{1})
	require.Len(t, meeting.Shares, 9)
	for _, forwarder := range fleet.forwarders {
		require.Less(t, forwarder.getUtilization(), 1150.0/9/200+spreadUtilizationStep)
	}
}

func TestLoadSumsStayConsistent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := newTestFleet(3, 2)
		var meetings []*Meeting
		drawMeeting := func(t *rapid.T) *Meeting {
			index := rapid.IntRange(0, 20).Filter(func(index int) bool { return index < len(meetings) }).Draw(t, "meeting")
			return meetings[index]
		}
		drawForwarder := func(t *rapid.T) *Forwarder {
			zone := fleet.zones[rapid.IntRange(0, 1).Draw(t, "zone")]
			return zone.forwarders[rapid.IntRange(0, len(zone.forwarders)-1).Draw(t, "forwarder")]
		}
		lastID := uint64(100)
		t.Repeat(map[string]func(*rapid.T){
			"place": func(t *rapid.T) {
				lastID++
				request := Request{MeetingID: fmt.Sprint(lastID), OriginZone: fleet.zones[0], DeclaredSize: rapid.IntRange(0, 600).Draw(t, "declared"), FirstMemberKbps: memberKbps}
				if meeting, err := fleet.PlaceMeeting(fleet.now, request); err == nil {
					meetings = append(meetings, meeting)
				}
			},
			"resize": func(t *rapid.T) {
				fleet.SetMemberCount(fleet.now, drawMeeting(t), rapid.IntRange(0, 300).Draw(t, "members"))
			},
			"extend": func(t *rapid.T) {
				_ = fleet.ExtendMeeting(fleet.now, drawMeeting(t), 1, memberKbps, rapid.Bool().Draw(t, "rehoming"))
			},
			"end": func(t *rapid.T) {
				meeting := drawMeeting(t)
				fleet.RemoveMeeting(meeting)
				meetings = removeElement(meetings, meeting)
			},
			"report": func(t *rapid.T) { reportLoad(fleet, drawForwarder(t), rapid.Bool().Draw(t, "shedding")) },
			"drain": func(t *rapid.T) {
				drawForwarder(t).SetState(ForwarderState{IsDraining: rapid.Bool().Draw(t, "draining")})
			},
			"crash": func(t *rapid.T) {
				dead := drawForwarder(t)
				removeForwarders(fleet, []uint64{dead.Incarnation})
				lastID++
				fleet.AddForwarder(lastID, dead.zone, forwarderKbps)
				fleet.ServeUnservedMeetings()
			},
			"spread":  func(*rapid.T) { fleet.ExtendGrowingMeetings() },
			"plan":    func(*rapid.T) { fleet.PlanMoves(fleet.now) },
			"settle":  func(*rapid.T) { runMoves(fleet, 5*time.Second) },
			"standby": func(t *rapid.T) { drawForwarder(t).SetState(ForwarderState{IsDraining: true, IsStandby: true}) },
			"exclude": func(t *rapid.T) { fleet.zones[1].SetExcluded(rapid.Bool().Draw(t, "excluded")) },
			"add": func(t *rapid.T) {
				lastID++
				fleet.AddForwarder(lastID, drawForwarder(t).zone, rapid.Int64Range(forwarderKbps/2, 4*forwarderKbps).Draw(t, "capacity"))
			},
			"": func(t *rapid.T) {
				requireConsistentLoads(t, fleet)
				requireIndexEqualsScan(t, fleet)
			},
		})
	})
}

func requireConsistentLoads(t require.TestingT, fleet *Fleet) {
	for _, forwarder := range fleet.forwarders {
		load, leavingKbps, splitShareCount := Load{}, int64(0), 0
		for _, share := range forwarder.shares {
			require.Same(t, share, share.Meeting.FindShare(forwarder.Incarnation))
			load.add(share.load, 1)
			splitShareCount += min(len(share.Meeting.Shares)-1, 1)
			if share.IsLeaving {
				leavingKbps += share.reportedKbps
			}
		}
		require.Equal(t, load, forwarder.load)
		require.Equal(t, splitShareCount, forwarder.splitShareCount)
		require.Equal(t, leavingKbps, forwarder.leavingKbps)
		require.True(t, 0 <= load.Present && load.Present <= load.Imminent && load.Imminent <= load.Reserved, "%+v", load)
	}
	var demandKbps int64
	for _, meeting := range fleet.meetings {
		demandKbps += meeting.load.Imminent
		isServed := slices.ContainsFunc(meeting.Shares, func(share *Share) bool { return !share.IsLeaving })
		require.True(t, isServed || fleet.unservedMeetings[meeting.ID] != nil)
	}
	require.Equal(t, demandKbps, fleet.zones[0].demandKbps)
}

func BenchmarkPlaceMeeting(b *testing.B) {
	fleet := newTestFleet(400, 400, 400, 400, 400, 400)
	for b.Loop() {
		meeting, _ := fleet.PlaceMeeting(0, Request{MeetingID: "meeting", OriginZone: fleet.zones[0], FirstMemberKbps: memberKbps})
		fleet.RemoveMeeting(meeting)
		fleet.AdvanceClock(0)
	}
}
