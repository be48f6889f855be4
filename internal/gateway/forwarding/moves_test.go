package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestPredecessorKeepsOnlyMainAndAwaitedTiles(t *testing.T) {
	assignment := &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{
		{Node: &clusterpb.Node{Incarnation: 1}, Leaving: true}, {Node: &clusterpb.Node{Incarnation: 2}},
	}}
	c := New(0, assignment, []Member{{Index: 1}})
	c.Resume(1, []signaling.TransportReference{{TransportID: 1, Forwarder: 1}, {TransportID: 2, Forwarder: 2}})
	c.Subscribe(1, &signaling.Subscribe{Tiles: []signaling.Tile{{Slot: 0, SourceID: 9}, {Slot: 1, SourceID: 13}, {Slot: 2, SourceID: 17}}})
	old, successor := c.members[1].transports[0], c.members[1].transports[1]
	old.hasKeys, successor.hasKeys = true, true
	c.Flush(0)

	awaited := &clusterpb.AwaitedTiles{Transport: successor.getKey(), SourceIds: []uint32{17}}
	c.HandleEvent(0, 2, &clusterpb.Event{Kind: &clusterpb.Event_AwaitedTiles{AwaitedTiles: awaited}})
	c.HandleEvent(0, 1, &clusterpb.Event{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: &clusterpb.ViewerStatus{Transport: old.getKey()}}})
	effects := c.Flush(0)
	require.Len(t, effects.Commands, 1)
	require.EqualValues(t, 1, effects.Commands[0].ForwarderIncarnation)
	var sourceIDs []uint32
	for _, tile := range effects.Commands[0].GetSubscribe().GetTiles() {
		sourceIDs = append(sourceIDs, tile.SourceId)
	}
	require.Equal(t, []uint32{9, 17}, sourceIDs)
	require.Empty(t, effects.Messages, "the predecessor's status omits tiles, so it must not replace the successor's")
}
