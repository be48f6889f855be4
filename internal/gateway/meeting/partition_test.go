package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestOwnerInPartitionedZoneClosesTheConnectionsOfASilentMajority(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second, third := c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		setPartitioned := func(isPartitioned bool) {
			c.owner.queueTask(func() { c.owner.services.IsZonePartitioned = func() bool { return isPartitioned } })
			c.advance(stepDuration)
		}
		reportSilence := func(student *participant) {
			student.notify(signaling.ClientMessage{ReportSilence: &student.transport})
			c.advance(stepDuration)
		}
		setPartitioned(true)
		reportSilence(first)
		setPartitioned(false)
		reportSilence(second)
		require.Empty(t, first.findErrorCode())
		setPartitioned(true)
		require.Equal(t, signaling.CodeOutcomeUnknown, first.findErrorCode())
		require.Equal(t, signaling.CodeOutcomeUnknown, second.findErrorCode())
		require.Empty(t, third.findErrorCode())
	})
}

func TestOwnerInPartitionedZoneKeepsAClientWhoseSilenceHasEnded(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second, third := c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		third.notify(signaling.ClientMessage{ReportSilence: &third.transport})
		c.owner.forwarders.HandleForwarderEvents(third.transport.Forwarder, &clusterpb.Event{Kind: &clusterpb.Event_TransportState{TransportState: &clusterpb.TransportState{
			Transport: &clusterpb.TransportKey{MemberIndex: third.index, TransportId: 1}, Connected: true,
		}}})
		c.advance(3 * time.Second)
		c.owner.queueTask(func() { c.owner.services.IsZonePartitioned = func() bool { return true } })
		first.notify(signaling.ClientMessage{ReportSilence: &first.transport})
		second.notify(signaling.ClientMessage{ReportSilence: &second.transport})
		c.advance(time.Second)
		require.Equal(t, signaling.CodeOutcomeUnknown, first.findErrorCode())
		require.Empty(t, third.findErrorCode())
	})
}

func TestOwnerThatMayBePartitionedRedirectsTheMinorityOnce(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second, third := c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		reportTimeouts := func(mayBePartitioned bool, students ...*participant) {
			c.owner.queueTask(func() { c.owner.services.MayBePartitioned = func() bool { return mayBePartitioned } })
			for _, student := range students {
				c.owner.forwarders.HandleForwarderEvents(student.transport.Forwarder, &clusterpb.Event{Kind: &clusterpb.Event_FeedbackTimeout{
					FeedbackTimeout: &clusterpb.TransportKey{MemberIndex: student.index, TransportId: 1},
				}})
			}
			c.advance(time.Second)
		}
		reportTimeouts(true, first)
		reportTimeouts(false, first, second)
		require.Empty(t, third.findErrorCode())
		reportTimeouts(true, first, second)
		require.True(t, third.findLast(func(message *signaling.ServerMessage) bool { return message.Error != nil }).Error.OtherZone)

		third.resume()
		reportTimeouts(true, first, second)
		require.Empty(t, third.findErrorCode(), "the client reaches only this zone")
	})
}
