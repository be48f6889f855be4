package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestPreemptibleTransportsDegradeInOrderWithTeachersLast(t *testing.T) {
	const teacherIndex, publisherIndex, viewerIndex = 4, 3, 2
	f := startTestForwarder(t, 1, 1, galleryEgressKbps)
	syncAll([]*testForwarder{f})
	admit := func(memberIndex uint32, role priority) *clusterpb.Event {
		return f.executeAdmit(&clusterpb.Admit{
			Transport: makeGalleryKey(memberIndex), AdmissionClass: rehomingClass, IsPreemptible: true,
			IsTeacher: role == priorityTeacher, HasNoSource: role != priorityPublisher,
			SlotLayers: make([]uint32, gallerySlotCount), Tiles: makeGalleryTiles(2),
			Parameters: &clusterpb.TransportParameters{RemoteFingerprint: make([]byte, 32), VideoSlotCount: gallerySlotCount},
		})
	}
	// requireWithheldCounts checks the announced withheld tiles of each preemptible member that has a transport.
	requireWithheldCounts := func(expected map[uint32]int) {
		t.Helper()
		actual := map[uint32]int{}
		for _, p := range f.registry.preemptible {
			if !f.registry.isReleased(p) {
				actual[p.key.MemberIndex] = len(p.transport.layoutState.GetWithheldSourceIds())
			}
		}
		require.Equal(t, expected, actual)
	}
	subscribeReserved := func(tileCount uint32) {
		f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Subscribe{Subscribe: &clusterpb.Subscribe{Transport: makeGalleryKey(1), Tiles: makeGalleryTiles(tileCount)}}})
	}
	require.NotNil(t, f.admitGallery(1, false).GetAdmitted())
	require.NotNil(t, admit(viewerIndex, priorityViewer).GetAdmitted())
	require.NotNil(t, admit(publisherIndex, priorityPublisher).GetAdmitted())
	require.NotNil(t, admit(teacherIndex, priorityTeacher).GetAdmitted())
	for step, expected := range [][3]int{{0, 0, 0}, {1, 0, 0}, {1, 1, 0}, {1, 1, 1}, {2, 1, 1}} {
		subscribeReserved(uint32(5 + step))
		requireWithheldCounts(map[uint32]int{viewerIndex: expected[0], publisherIndex: expected[1], teacherIndex: expected[2]})
	}

	// The remaining 533 kbps hold the audio of eight members.
	for memberIndex := uint32(5); memberIndex <= 9; memberIndex++ {
		require.NotNil(t, admit(memberIndex, priorityViewer).GetAdmitted())
	}
	requireRefusal(t, admit(10, priorityViewer), signaling.CodeOverloaded, "base egress")
	require.NotNil(t, admit(10, priorityPublisher).GetAdmitted())
	require.NotNil(t, admit(11, priorityTeacher).GetAdmitted())
	requireWithheldCounts(map[uint32]int{2: 2, 3: 2, 4: 2, 5: 2, 6: 2, 7: 2, 10: 2, 11: 2})
	event := f.findLastEvent(func(event *clusterpb.Event) bool { return event.GetTransportState().GetIsPreempted() })
	require.EqualValues(t, 8, event.GetTransportState().GetTransport().GetMemberIndex())

	subscribeReserved(6)
	f.registry.collectLoad(time.Now())
	requireWithheldCounts(map[uint32]int{2: 2, 3: 2, 4: 1, 5: 2, 6: 2, 7: 2, 10: 2, 11: 1})
}
