package meeting

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *fakeCluster) abandonFirstForwarder() {
	abandoned := assignForwarder(1)
	abandoned.Leaving, abandoned.Abandoned = true, true
	c.setForwarders(abandoned, assignForwarder(2))
}

func TestEmptyMeetingWithAbandonedForwarderAdmitsJoins(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.update(func() { c.forwarders[1].isSilent = true })
		c.abandonFirstForwarder()
		c.advance(2 * emptyTimeout)
		require.False(t, c.owner.isRejecting.Load())
		require.True(t, c.forwarders[2].transports[c.addTeacher().getTransportKey()])
	})
}

func TestEndingIsCanceledWhenItsForwarderIsAbandoned(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.update(func() { c.forwarders[1].isSilent = true })
		c.advance(2 * emptyTimeout)
		c.abandonFirstForwarder()
		c.advance(tickInterval)
		require.False(t, c.owner.isRejecting.Load())
		require.True(t, c.forwarders[2].transports[c.addTeacher().getTransportKey()])
		require.Zero(t, c.endCount)
	})
}
