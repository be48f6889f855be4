package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillFleet places settled classes of 20 until one is refused, and returns their number.
func fillFleet(fleet *Fleet) (meetingCount int) {
	for ; ; meetingCount++ {
		meeting, err := fleet.PlaceMeeting(fleet.now, newRequest(fleet, 20))
		if err != nil {
			return meetingCount
		}
		fleet.SetMemberCount(fleet.now, meeting, 20)
	}
}

func TestBootingZonePermitsABoundedOvercommit(t *testing.T) {
	for isCPUBound, expectedCount := range map[bool]int{false: 5, true: 0} {
		fleet := newTestFleet(1)
		fleet.forwarders[1].IsCPUBound = isCPUBound
		require.Equal(t, 9, fillFleet(fleet))
		fleet.NoteBootingZone(fleet.now)
		require.Equal(t, expectedCount, fillFleet(fleet))

		meeting := fleet.meetings["meeting-0"]
		require.NoError(t, fleet.ExtendMeeting(fleet.now, meeting, Extension{WaitingMemberCount: 1, RequiredKbps: memberKbps}))
		require.GreaterOrEqual(t, meeting.Shares[0].GuaranteedKbps, int64(21*memberKbps))
		requireConsistentLoads(t, fleet)
	}
}

func TestOvercommitMovesToTheBootedZoneAtOnce(t *testing.T) {
	fleet := newTestFleet(4, 0)
	fleet.NoteBootingZone(fleet.now)
	fillFleet(fleet)
	for index := range uint64(4) {
		fleet.AddForwarder(10+index, fleet.zones[1], forwarderKbps)
	}
	require.Equal(t, 20, runMoves(fleet, bootGraceTime))
	for _, forwarder := range fleet.forwarders {
		require.LessOrEqual(t, forwarder.getUtilization(), fleet.getUsableShare())
	}
}

func TestMembersUseTheReserveOnlyAfterAFailover(t *testing.T) {
	fleet := newTestFleet(1)
	fillFleet(fleet)
	join := Extension{WaitingMemberCount: 1, RequiredKbps: memberKbps}
	require.ErrorIs(t, fleet.ExtendMeeting(fleet.now, fleet.meetings["meeting-0"], join), ErrNoCapacity)

	fleet.AddForwarder(2, fleet.zones[0], forwarderKbps)
	displaced := placeMeeting(t, fleet, 2, 2)
	fleet.RemoveForwarders([]uint64{2})
	require.GreaterOrEqual(t, displaced.Shares[0].GuaranteedKbps, int64(2*memberKbps))
	require.NoError(t, fleet.ExtendMeeting(fleet.now, fleet.meetings["meeting-0"], join))
	require.Zero(t, fillFleet(fleet), "new meetings are still refused")
	require.ErrorIs(t, fleet.ExtendMeeting(fleet.now+failoverShortageTime, fleet.meetings["meeting-1"], join), ErrNoCapacity)
}

func TestRefusalWithinAGuaranteeDoesNotRaiseIt(t *testing.T) {
	fleet := newTestFleet(1)
	fillFleet(fleet)
	fleet.NoteBootingZone(time.Minute)
	join := Extension{WaitingMemberCount: 1, RequiredKbps: memberKbps}
	require.NoError(t, fleet.ExtendMeeting(time.Minute, fleet.meetings["meeting-0"], join))
	require.ErrorIs(t, fleet.ExtendMeeting(time.Minute, fleet.meetings["meeting-0"], join), ErrNoCapacity)
}

func TestPassingDipOfCPUCapacityDoesNotSplitAClass(t *testing.T) {
	for isShedding, expectedShareCount := range map[bool]int{false: 1, true: 2} {
		fleet := newTestFleet(2)
		meeting := placeMeeting(t, fleet, 0, 20)
		reportCPU(fleet, meeting.Shares[0].Forwarder, 0.96, forwarderKbps*85/100, isShedding)
		require.NoError(t, fleet.ExtendMeeting(fleet.now, meeting, Extension{WaitingMemberCount: 1, RequiredKbps: memberKbps}))
		require.Len(t, meeting.Shares, expectedShareCount)
	}
}
