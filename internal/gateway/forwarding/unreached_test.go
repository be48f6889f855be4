package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberWhoseTransportsDoNotConnectTriesEachForwarderInTurn(t *testing.T) {
	f := newMoveFixture(false)
	f.setAssignment(assignForwarders(0, 1, 2, 3))
	replaceTransport := func(transportID uint16) uint64 {
		f.CloseTransport(viewerIndex, transportID-1)
		f.openTransport(viewerIndex, transportID, nil)
		return f.members[viewerIndex].findNewestTransport().forwarder.incarnation
	}
	for index, expectedForwarder := range []uint64{1, 2, 3, 1} {
		require.Equal(t, expectedForwarder, replaceTransport(uint16(index+2)))
	}
	f.reportConnected(1, viewerIndex, 5, false)
	require.Equal(t, uint64(1), replaceTransport(6))
}

func TestFallbackTakesOnlyMembersWhoHaveTriedTheOtherForwarders(t *testing.T) {
	f := newMoveFixture(false)
	assignment := assignForwarders(1, 1, 2, 3)
	assignment.Forwarders[1].IsFallback = true
	f.setAssignment(assignment)
	f.findForwarder(3).isSuspect = true
	for index, expectedForwarder := range []uint64{3, 2, 3} {
		f.openTransport(viewerIndex, uint16(index+2), nil)
		require.Equal(t, expectedForwarder, f.members[viewerIndex].findNewestTransport().forwarder.incarnation)
	}
}
