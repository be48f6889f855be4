package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestMemberLearnsOfGatewayThatStartsAfterItsJoin(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		// setGateways returns the resulting announcement, or nil.
		setGateways := func(urls ...string) []string {
			student.receive().messages = nil
			c.update(func() { c.gatewayURLs = urls })
			c.advance(tickInterval)
			if message := student.findLast(func(message *signaling.ServerMessage) bool { return message.Gateways != nil }); message.Gateways != nil {
				return message.Gateways.GatewayURLs
			}
			return nil
		}
		require.Equal(t, []string{"a", "b"}, setGateways("a", "b"))
		require.Nil(t, setGateways("b", "a"))
		require.Nil(t, setGateways("a"))
		require.Equal(t, []string{"a", "c"}, setGateways("a", "c"))
	})
}
