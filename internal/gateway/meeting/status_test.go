package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestEstimateIsHeldAfterOfferButSuspensionIsNot(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		require.NotNil(t, student.receive().offerTransport().Answer)
		getEstimateKbps := func() uint32 {
			return student.findLast(func(message *signaling.ServerMessage) bool { return message.ViewerStatus != nil }).ViewerStatus.EstimateKbps
		}
		reportStatus := func(estimateKbps uint32, suspendedSourceIDs ...uint32) {
			key := &clusterpb.TransportKey{MemberIndex: student.index, TransportId: 2}
			status := &clusterpb.ViewerStatus{Transport: key, EstimateKbps: estimateKbps, SuspendedSourceIds: suspendedSourceIDs}
			c.owner.forwarders.HandleForwarderEvents(1, &clusterpb.Event{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: status}})
			c.advance(stepDuration)
		}
		reportStatus(100, 9)
		require.EqualValues(t, 100, getEstimateKbps())
		for _, estimateKbps := range []uint32{200, 300, 400} {
			reportStatus(estimateKbps)
			require.EqualValues(t, 200, getEstimateKbps())
		}
		c.advance(statusHoldTime)
		require.EqualValues(t, 400, getEstimateKbps())
		// A small rise is no news, but any fall is.
		for _, step := range [][2]uint32{{500, 400}, {390, 390}, {600, 600}} {
			reportStatus(step[0])
			require.Equal(t, step[1], getEstimateKbps())
		}
	})
}
