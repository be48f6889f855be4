package forwarding

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func assignAbandonedForwarder() *clusterpb.Assignment {
	assignment := assignForwarders(1, 1, 2)
	assignment.Forwarders[0].Abandoned = true
	return assignment
}

func TestSuccessorAdoptsWithoutWaitingForAbandonedForwarder(t *testing.T) {
	f := newMoveFixture(true)
	f.setAssignment(assignAbandonedForwarder())
	f.expectMessage(t, viewerIndex, signaling.ServerMessage{Adopt: &signaling.Adopt{TransportID: 2, Forwarder: 2, ICEPassword: "password"}})
	require.True(t, slices.ContainsFunc(f.commands, func(command *clusterpb.Command) bool {
		return command.ForwarderIncarnation == 1 && command.GetCloseMeeting() != nil
	}))
}

func TestNewOwnerRehomesMembersOfAbandonedForwarderAndKeepsEnforcing(t *testing.T) {
	c := New(1, assignAbandonedForwarder(), []Member{{Index: viewerIndex, HasMedia: true}})
	c.Resume(viewerIndex, []signaling.TransportReference{{TransportID: 1, Forwarder: 1}})
	c.Connect(viewerIndex)
	c.RequestEnforcement(true)
	effects := c.Flush(1)
	require.Equal(t, []MemberMessage{{viewerIndex, &signaling.ServerMessage{Rehome: &signaling.Rehome{}}}}, effects.Messages)
	for range 3 {
		for _, command := range effects.Commands {
			if command.ForwarderIncarnation == 2 && command.RequestId != 0 {
				c.HandleEvent(1, 2, &clusterpb.Event{RequestId: command.RequestId})
			}
		}
		effects = c.Flush(1)
		require.Empty(t, effects.Stopped)
	}
	require.True(t, c.IsEnforcing(), "the abandoned forwarder may still send")
	c.SetAssignment(1, assignForwarders(0, 2))
	require.False(t, c.IsEnforcing())
}

func TestOnlyAMajorityOfSilentClientsReachesTheLeader(t *testing.T) {
	f := newMoveFixture(true)
	f.ReportMediaTimeout(f.now, viewerIndex, 1)
	require.Empty(t, f.Flush(f.now).TimedOutForwarders)
	f.HandleStreamReset(f.now, 1)
	f.now += timeoutCheckInterval
	require.Empty(t, f.Flush(f.now).TimedOutForwarders, "the forwarder may only be cut off from the owner")
	f.ReportMediaTimeout(f.now, speakerIndex, 1)
	require.Equal(t, []uint64{1}, f.Flush(f.now+timeoutCheckInterval).TimedOutForwarders)
	require.Empty(t, f.Flush(f.now+timeoutCheckInterval+1).TimedOutForwarders)
	require.Empty(t, f.Flush(f.now+2*timeoutReportLifetime).TimedOutForwarders)
}
