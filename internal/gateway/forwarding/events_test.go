package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRehomedPublisherKeepsItsLayersUntilItsViewersHaveSubscribed(t *testing.T) {
	f, camera := newMoveFixture(true), signaling.MakeSourceID(speakerIndex, signaling.SourceCamera)
	relayDemand := func(id, layerCount uint32, isMinimum bool) uint8 {
		demand := &clusterpb.LayerDemand{
			Transport: &clusterpb.TransportKey{MemberIndex: speakerIndex, TransportId: id}, SourceId: uint32(camera), LayerCount: layerCount, IsMinimum: isMinimum,
		}
		f.HandleEvent(f.now, uint64(id), &clusterpb.Event{Kind: &clusterpb.Event_LayerDemand{LayerDemand: demand}})
		f.advanceTime(0)
		require.Len(t, f.messages[speakerIndex], 1)
		return f.messages[speakerIndex][0].LayerDemand.LayerCount
	}
	require.EqualValues(t, 2, relayDemand(1, 2, false))
	f.setAssignment(assignForwarders(0, 2))
	require.EqualValues(t, 2, relayDemand(2, 1, true))
	require.EqualValues(t, 3, relayDemand(2, 3, true))
	require.EqualValues(t, 1, relayDemand(2, 1, false))
}
