package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
)

// A gallery's base layers reserve 1,592 kbps, and take 232 kbps with one tile. The base capacity is 2,125 kbps.
const gallerySlotCount, galleryEgressKbps = 9, 2500

func makeGalleryTiles(tileCount uint32) (tiles []*clusterpb.Tile) {
	for slot := range tileCount {
		tiles = append(tiles, makeTile(slot, 100+slot, 0))
	}
	return tiles
}

func makeGalleryKey(memberIndex uint32) *clusterpb.TransportKey {
	return &clusterpb.TransportKey{MemberIndex: memberIndex, TransportId: 1}
}

func (f *testForwarder) admitGallery(memberIndex uint32, isPreemptible bool) *clusterpb.Event {
	return f.executeAdmit(&clusterpb.Admit{
		Transport: makeGalleryKey(memberIndex), AdmissionClass: rehomingClass, IsPreemptible: isPreemptible,
		SlotLayers: make([]uint32, gallerySlotCount), Tiles: makeGalleryTiles(1),
		Parameters: &clusterpb.TransportParameters{RemoteFingerprint: make([]byte, 32), VideoSlotCount: gallerySlotCount},
	})
}

// subscribeGallery returns the number of transports that have video afterwards.
func (f *testForwarder) subscribeGallery(memberIndex, tileCount uint32) int {
	f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Subscribe{Subscribe: &clusterpb.Subscribe{Transport: makeGalleryKey(memberIndex), Tiles: makeGalleryTiles(tileCount)}}})
	videoCount := int(f.registry.collectLoad(time.Now()).Meetings[0].MemberCount)
	for _, p := range f.registry.preemptible {
		if p.transport.degradation == degradationAudioOnly {
			videoCount--
		}
	}
	return videoCount
}

// startOvercommittedForwarder has member 1 with a reservation, and members 2 to 4 without.
func startOvercommittedForwarder(t *testing.T) *testForwarder {
	f := startTestForwarder(t, 1, 1, galleryEgressKbps)
	syncAll([]*testForwarder{f})
	require.NotNil(t, f.admitGallery(1, false).GetAdmitted())
	for memberIndex := uint32(2); memberIndex <= 4; memberIndex++ {
		requireRefusal(t, f.admitGallery(memberIndex, false), signaling.CodeOverloaded, "base egress")
		require.NotNil(t, f.admitGallery(memberIndex, true).GetAdmitted())
	}
	return f
}

func TestReservedTilesPreemptTheNewestPreemptibleTransport(t *testing.T) {
	f := startOvercommittedForwarder(t)
	require.Equal(t, 4, f.subscribeGallery(1, gallerySlotCount-1))
	require.Equal(t, 3, f.subscribeGallery(1, gallerySlotCount))
	require.Equal(t, 4, f.findLastPreemptedMember())
	require.Equal(t, 4, f.subscribeGallery(1, 1))
}

func TestForwarderAsksForReliefWhileItWithholdsTiles(t *testing.T) {
	f := startOvercommittedForwarder(t)
	for _, tileCount := range []uint32{gallerySlotCount - 1, gallerySlotCount, 1} {
		f.subscribeGallery(1, tileCount)
		report := f.registry.collectLoad(time.Now())
		require.Equal(t, tileCount == gallerySlotCount, report.Shedding, "%d tiles", tileCount)
		require.Equal(t, report.Shedding, report.WithholdsTiles, "%d tiles", tileCount)
	}
}

func TestPreemptibleTransportGetsAReservationOnceItFits(t *testing.T) {
	f := startOvercommittedForwarder(t)
	f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Commit{Commit: makeGalleryKey(4)}})
	for _, memberIndex := range []uint32{1, 2, 3} {
		f.releaseGallery(memberIndex)
	}
	require.Equal(t, 1, f.subscribeGallery(4, 1))
	require.Len(t, f.registry.preemptible, 1, "member 1 may reconnect")
	f.registry.collectLoad(time.Now().Add(reservationRetentionTime))
	require.Equal(t, 1, f.subscribeGallery(4, 1))
	require.Empty(t, f.registry.preemptible)
	require.Empty(t, f.registry.retainedReservations)
}

func (f *testForwarder) releaseGallery(memberIndex uint32) {
	f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Release{Release: makeGalleryKey(memberIndex)}})
}

func (f *testForwarder) findLastPreemptedMember() int {
	event := f.findLastEvent(func(event *clusterpb.Event) bool { return len(event.GetLayoutState().GetWithheldSourceIds()) > 0 })
	return int(event.GetLayoutState().GetTransport().GetMemberIndex())
}

func TestReplacedTransportKeepsItsReservation(t *testing.T) {
	// A gateway skips the request for a reservation just after the forwarder has refused one to another member.
	for _, isPreemptible := range []bool{true, false} {
		f := startOvercommittedForwarder(t)
		for range 2 {
			f.releaseGallery(1)
			f.registry.collectLoad(time.Now())
			require.NotNil(t, f.admitGallery(1, isPreemptible).GetAdmitted())
		}
		require.Equal(t, 3, f.subscribeGallery(1, gallerySlotCount))
		require.Equal(t, 4, f.findLastPreemptedMember())
	}
}

func TestReplacedTransportPreemptsTheMemberThatTookItsCapacity(t *testing.T) {
	f := startOvercommittedForwarder(t)
	f.releaseGallery(1)
	f.subscribeGallery(2, gallerySlotCount)
	require.Zero(t, f.findLastPreemptedMember())
	require.NotNil(t, f.admitGallery(1, false).GetAdmitted())
	require.Equal(t, 2, f.findLastPreemptedMember())
}

func TestReplacedPreemptibleTransportGetsNoReservation(t *testing.T) {
	f := startOvercommittedForwarder(t)
	f.releaseGallery(2)
	requireRefusal(t, f.admitGallery(2, false), signaling.CodeOverloaded, "base egress")
}

func TestFirstTransportTakesOverTheReservationWithoutMedia(t *testing.T) {
	f := startTestForwarder(t, 1, 1, galleryEgressKbps)
	syncAll([]*testForwarder{f})
	key := &clusterpb.TransportKey{MemberIndex: 1}
	require.NotNil(t, f.executeAdmit(&clusterpb.Admit{Transport: key, AdmissionClass: rehomingClass, SlotLayers: make([]uint32, gallerySlotCount)}).GetAdmitted())
	require.NotNil(t, f.admitGallery(2, true).GetAdmitted())
	require.NotNil(t, f.admitGallery(1, true).GetAdmitted())
	f.execute(&clusterpb.Command{Kind: &clusterpb.Command_Release{Release: key}})
	f.subscribeGallery(2, gallerySlotCount)
	require.Equal(t, 2, f.subscribeGallery(1, gallerySlotCount))
	require.Equal(t, 2, f.findLastPreemptedMember())
}

func TestRefusedHandshakeLeavesRetainedReservationUnchanged(t *testing.T) {
	f := startOvercommittedForwarder(t)
	f.releaseGallery(1)
	// A handshake that ends in an hour makes every join wait too long.
	require.NoError(t, f.registry.budget.AdmitHandshake(f.registry.system.ReadClock()+time.Hour, budget.KindRehoming, budget.Cost{}))
	expectedCost := f.registry.budget.GetCommitted()
	requireRefusal(t, f.executeAdmit(&clusterpb.Admit{
		Transport: makeGalleryKey(1), AdmissionClass: clusterpb.AdmissionClass_ADMISSION_CLASS_RUNNING_MEETING, SlotLayers: make([]uint32, gallerySlotCount),
		Parameters: &clusterpb.TransportParameters{RemoteFingerprint: make([]byte, 32), VideoSlotCount: gallerySlotCount},
	}), signaling.CodeOverloaded, "handshake would wait")
	require.NotNil(t, f.admitGallery(1, false).GetAdmitted())
	require.Equal(t, expectedCost, f.registry.budget.GetCommitted())
}
