package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestRehomedPublisherKeepsItsLayersUntilItsViewersHaveSubscribed(t *testing.T) {
	f, camera := newMoveFixture(true), signaling.MakeSourceID(speakerIndex, signaling.SourceCamera)
	relayDemand := func(id, layerCount uint32, isMinimum bool) (layerCounts []uint8) {
		demand := &clusterpb.LayerDemand{
			Transport: &clusterpb.TransportKey{MemberIndex: speakerIndex, TransportId: id}, SourceId: uint32(camera), LayerCount: layerCount, IsMinimum: isMinimum,
		}
		f.HandleEvent(f.now, uint64(id), &clusterpb.Event{Kind: &clusterpb.Event_LayerDemand{LayerDemand: demand}})
		f.advanceTime(0)
		for _, message := range f.messages[speakerIndex] {
			layerCounts = append(layerCounts, message.LayerDemand.LayerCount)
		}
		return layerCounts
	}
	require.Equal(t, []uint8{2}, relayDemand(1, 2, false))
	f.setAssignment(assignForwarders(0, 2))
	require.Empty(t, relayDemand(2, 1, true), "the client keeps its 2 layers")
	require.Equal(t, []uint8{3}, relayDemand(2, 3, true))
	require.Equal(t, []uint8{1}, relayDemand(2, 1, false))
}
