package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestOwnerInCutOffZoneClosesTheConnectionsOfASilentMajority(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second, third := c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		setCutOff := func(isCutOff bool) {
			c.owner.queueTask(func() { c.owner.services.IsZoneCutOff = func() bool { return isCutOff } })
			c.advance(stepDuration)
		}
		reportSilence := func(student *participant) {
			student.notify(signaling.ClientMessage{ReportSilence: &student.transport})
			c.advance(stepDuration)
		}
		setCutOff(true)
		reportSilence(first)
		setCutOff(false)
		reportSilence(second)
		require.Empty(t, first.findErrorCode())
		setCutOff(true)
		require.Equal(t, signaling.CodeOutcomeUnknown, first.findErrorCode())
		require.Equal(t, signaling.CodeOutcomeUnknown, second.findErrorCode())
		require.Empty(t, third.findErrorCode())
	})
}

func TestOwnerInCutOffZoneKeepsAClientWhoseSilenceHasEnded(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second, third := c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		third.notify(signaling.ClientMessage{ReportSilence: &third.transport})
		c.owner.forwarders.HandleForwarderEvent(third.transport.Forwarder, &clusterpb.Event{Kind: &clusterpb.Event_TransportState{TransportState: &clusterpb.TransportState{
			Transport: &clusterpb.TransportKey{MemberIndex: third.index, TransportId: 1}, Connected: true,
		}}})
		c.advance(3 * time.Second)
		c.owner.queueTask(func() { c.owner.services.IsZoneCutOff = func() bool { return true } })
		first.notify(signaling.ClientMessage{ReportSilence: &first.transport})
		second.notify(signaling.ClientMessage{ReportSilence: &second.transport})
		c.advance(time.Second)
		require.Equal(t, signaling.CodeOutcomeUnknown, first.findErrorCode())
		require.Empty(t, third.findErrorCode())
	})
}
