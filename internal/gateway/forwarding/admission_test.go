package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func newAssignment(reserve *clusterpb.Reserve) *clusterpb.Assignment {
	return &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: &clusterpb.Node{Incarnation: 1}}}, Reserve: reserve}
}

func TestChangedReserveRetriesTheForwarderThatRefused(t *testing.T) {
	c := New(0, newAssignment(&clusterpb.Reserve{}), nil)
	waiting := &transport{state: stateWaiting, admission: &admission{refusedBy: []uint64{1}}}
	c.forwarders[0].fullUntil[waiting.class], c.waiting = refusalInterval, []*transport{waiting}

	c.SetAssignment(0, newAssignment(&clusterpb.Reserve{}))
	_, areAllFull := c.selectForwarder(0, waiting)
	require.True(t, areAllFull)

	c.SetAssignment(0, newAssignment(&clusterpb.Reserve{ExtraShare: 0.2}))
	selected, _ := c.selectForwarder(0, waiting)
	require.Same(t, c.forwarders[0], selected)
}

func TestClientLearnsOfARefusedLayoutAndOfItsEnd(t *testing.T) {
	c := New(0, newAssignment(nil), []Member{{Index: 1}})
	active := c.recoverTransport(c.members[1], 1, c.forwarders[0])
	for _, isRefused := range []bool{true, false} {
		state := &clusterpb.LayoutState{Transport: active.getKey(), IsRefused: isRefused}
		c.HandleEvent(0, 1, &clusterpb.Event{Kind: &clusterpb.Event_LayoutState{LayoutState: state}})
		messages := c.Flush(0).Messages
		require.Len(t, messages, 1)
		require.Equal(t, isRefused, messages[0].Message.ViewerStatus.LayoutRefused)
	}
}
