package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberOfAFallbackTriesItsSuccessorFirst(t *testing.T) {
	f := newMoveFixture(false)
	assignFallback := func(incarnation uint64) {
		assignment := assignForwarders(0, 1, incarnation)
		assignment.Forwarders[1].IsFallback = true
		f.setAssignment(assignment)
	}
	replaceTransport := func(transportID uint16) uint64 {
		f.openTransport(viewerIndex, transportID, nil)
		return f.members[viewerIndex].findNewestTransport().forwarder.incarnation
	}
	assignFallback(2)
	require.Equal(t, []uint64{1, 2}, []uint64{replaceTransport(2), replaceTransport(3)})
	f.reportConnected(2, viewerIndex, 3, false)
	assignFallback(3)
	require.Equal(t, []uint64{3, 1}, []uint64{replaceTransport(4), replaceTransport(5)})
	f.reportConnected(1, viewerIndex, 5, false)
	require.Equal(t, uint64(1), replaceTransport(6))
}
