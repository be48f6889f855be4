package forwarding

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestNewOwnerReleasesTheReplacedTransportOfAnUnfinishedMove(t *testing.T) {
	for _, hasResumed := range []bool{true, false} {
		now := time.Hour
		c := New(now, assignForwarders(1, 1, 2), []Member{{Index: viewerIndex, HasMedia: true}})
		syncCommands := c.Flush(now).Commands
		if hasResumed {
			c.Resume(viewerIndex, []signaling.TransportReference{{TransportID: 2, Forwarder: 2}, {TransportID: 1, Forwarder: 1}})
		}
		for _, command := range syncCommands {
			key := &clusterpb.TransportKey{MemberIndex: viewerIndex, TransportId: uint32(command.ForwarderIncarnation)}
			c.HandleEvent(now, command.ForwarderIncarnation, &clusterpb.Event{
				RequestId: command.RequestId, Kind: &clusterpb.Event_MeetingSynced{MeetingSynced: &clusterpb.MeetingSynced{Transports: []*clusterpb.TransportKey{key}}},
			})
		}
		c.Flush(now)
		c.Tick(now + handoverTimeout)
		require.True(t, slices.ContainsFunc(c.Flush(now+handoverTimeout).Commands, func(command *clusterpb.Command) bool {
			return command.ForwarderIncarnation == 1 && command.GetCloseMeeting() != nil
		}), "hasResumed is %t", hasResumed)
		require.EqualValues(t, 2, c.DescribeDownlink(viewerIndex).Forwarder)
	}
}
