package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestDistantSpeakerWaitsForKeyframeUnlessItsForwarderIsLate(t *testing.T) {
	for roundTripMs, isImmediate := range map[uint32]bool{0: true, 40: true, 250: false} {
		f := newMoveFixture(true)
		// A transport's first status has no round trip.
		for _, reportedMs := range []uint32{roundTripMs, 0} {
			status := &clusterpb.ViewerStatus{Transport: &clusterpb.TransportKey{MemberIndex: speakerIndex, TransportId: 1}, RoundTripMs: reportedMs}
			f.HandleEvent(f.now, 1, &clusterpb.Event{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: status}})
		}
		f.advanceTime(0)
		f.setAssignment(assignForwarders(1, 1, 2))
		handOver := findCommand(f, speakerIndex, (*clusterpb.Command).GetHandOver)
		require.Equal(t, isImmediate, handOver.IsImmediate)
		require.True(t, handOver.IsImmediateIfLate)
		require.Equal(t, isImmediate, len(f.messages[speakerIndex]) > 0)
		require.False(t, findCommand(f, viewerIndex, (*clusterpb.Command).GetHandOver).IsImmediateIfLate)
	}
}
