package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestPreemptionReleasesViewersBeforePublisher(t *testing.T) {
	knownbug.ExpectFailure(t, "preemption-ignores-roles", "the publisher is preempted", func(t *testing.T) {
		const publisherIndex = 4
		f := startTestForwarder(t, 1, 1, galleryEgressKbps)
		syncAll([]*testForwarder{f})
		require.NotNil(t, f.admitGallery(1, false).GetAdmitted())
		for memberIndex := uint32(2); memberIndex <= publisherIndex; memberIndex++ {
			require.NotNil(t, f.executeAdmit(&clusterpb.Admit{
				Transport: makeGalleryKey(memberIndex), AdmissionClass: rehomingClass, IsPreemptible: true, HasNoSource: memberIndex != publisherIndex,
				SlotLayers: make([]uint32, gallerySlotCount), Tiles: makeGalleryTiles(1),
				Parameters: &clusterpb.TransportParameters{RemoteFingerprint: make([]byte, 32), VideoSlotCount: gallerySlotCount},
			}).GetAdmitted())
		}
		require.Equal(t, 3, f.subscribeGallery(1, gallerySlotCount))
		require.NotEqual(t, publisherIndex, f.findLastPreemptedMember(), "the publisher is preempted before members without a source")
	})
}
