package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// leaveUnreached moves meeting off its only forwarder, and returns that one.
func leaveUnreached(t *testing.T, fleet *Fleet, meeting *Meeting) *Forwarder {
	share := meeting.Shares[0]
	require.True(t, fleet.LeaveUnreachedForwarder(fleet.now, meeting, share.Forwarder.Incarnation))
	fleet.CompleteMove(fleet.now, share)
	return share.Forwarder
}

func TestDrainPrefersForwardersThatAllMeetingsReach(t *testing.T) {
	for _, forwarderCount := range []int{3, 2} {
		fleet := newTestFleet(forwarderCount)
		var meetings []*Meeting
		for range forwarderCount {
			meetings = append(meetings, placeMeeting(t, fleet, 20, 20))
		}
		runMoves(fleet, time.Minute)
		unreached := leaveUnreached(t, fleet, meetings[0])
		meetings[1].Shares[0].Forwarder.SetState(ForwarderState{IsDraining: true})
		runMoves(fleet, 2*time.Second)
		require.Equal(t, forwarderCount == 2, meetings[1].FindShare(unreached.Incarnation) != nil, "forwarderCount is %d", forwarderCount)
	}
}

func TestOptionalMovesAvoidUnreachedForwarder(t *testing.T) {
	for name, prepareMove := range map[string]func(fleet *Fleet, source, unreached *Forwarder){
		"balance": func(fleet *Fleet, source, _ *Forwarder) {
			for _, share := range source.shares {
				fleet.SetMemberCount(fleet.now, share.Meeting, 40)
			}
		},
		"consolidation": func(fleet *Fleet, source, unreached *Forwarder) {
			meeting := source.shares[len(source.shares)-1].Meeting
			fleet.attachShare(meeting, unreached, 0)
			meeting.Shares[0], meeting.Shares[1] = meeting.Shares[1], meeting.Shares[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(1)
			first := placeMeeting(t, fleet, 20, 20)
			fleet.AddForwarder(2, fleet.zones[0], forwarderKbps)
			unreached := leaveUnreached(t, fleet, first)
			unreachedUntil := fleet.now + unreachedTimeout
			unreached.SetState(ForwarderState{IsDraining: true})
			for range 3 {
				placeMeeting(t, fleet, 20, 20)
			}
			unreached.SetState(ForwarderState{})
			prepareMove(fleet, fleet.forwarders[2], unreached)
			runMoves(fleet, unreachedUntil-fleet.now-time.Second)
			require.Zero(t, buildReport(unreached, false).CommittedKbps)
			if name == "balance" {
				require.Positive(t, runMoves(fleet, 10*time.Second))
			}
		})
	}
}
