package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherOfTwoForwardersUsesItsBaseReserveForAStarvedOne(t *testing.T) {
	fleet := newTestFleet(2)
	for range 10 {
		placeMeeting(t, fleet, 34, 34)
		runMoves(fleet, time.Minute)
	}
	starved := fleet.forwarders[1]
	report := buildReport(starved, true)
	report.Starved, report.CapacityKbps = true, forwarderKbps/2
	fleet.ApplyReport(fleet.now, starved, fleet.now, report)
	require.Len(t, fleet.PlanRelief(fleet.now, starved), 1, "the other forwarder goes from 85% to 102% of its capacity")
}

func TestMeetingAboveOneForwarderUsesAReturnedOneWhileTilesAreWithheld(t *testing.T) {
	for name, testCase := range map[string]struct {
		withholdsTiles    bool
		returnedKbps      int64
		expectedMoveCount int
	}{
		"idle forwarder":          {true, forwarderKbps, 1},
		"too little capacity":     {true, forwarderKbps / 5, 0},
		"only enhancement layers": {false, forwarderKbps, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(2)
			meeting := placeMeeting(t, fleet, 280, 280)
			fleet.AdvanceClock(time.Hour)
			removeForwarders(fleet, []uint64{2})
			fleet.AddForwarder(3, fleet.zones[0], testCase.returnedKbps)
			survivor, returned, moveCount := fleet.forwarders[1], fleet.forwarders[3], 0
			for range 2 * urgentMoveCooldown / time.Second {
				fleet.AdvanceClock(fleet.now + time.Second)
				report := buildReport(survivor, true)
				report.WithholdsTiles = testCase.withholdsTiles
				fleet.ApplyReport(fleet.now, survivor, fleet.now, report)
				report = buildReport(returned, false)
				report.CapacityKbps = uint64(testCase.returnedKbps)
				fleet.ApplyReport(fleet.now, returned, fleet.now, report)
				moveCount += len(fleet.PlanMoves(fleet.now))
			}
			require.Equal(t, testCase.expectedMoveCount, moveCount)
			if moveCount > 0 {
				require.NoError(t, fleet.ExtendMeeting(fleet.now, meeting, 80, 80*memberKbps, true))
				require.False(t, meeting.IsMoving(), "the members that the target refuses stay")
				require.Len(t, meeting.Shares, 2)
			}
			requireConsistentLoads(t, fleet)
		})
	}
}
