package forwarder

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

// The second publisher has the same SSRCs as the first, and names the first one's source ID as its CSRC.
func TestPacketBelongsToItsTransportWhateverItsHeaderSays(t *testing.T) {
	f, first := startSingleForwarder(t)
	second := joinClient(f, 2, 1)
	syncAll([]*testForwarder{f}, first, second)
	viewer := joinClient(f, 3, 1, makeTile(0, 1, 0), makeTile(1, 2, 0))
	marker := []byte("from the second publisher")
	descriptor := vp9.Descriptor{StartOfFrame: true, EndOfFrame: true, SpatialLayerCount: 1}
	secondSlotSSRC := signaling.GetVideoSlotSSRC(1)
	waitUntil(t, "the second publisher's packets arrive in its own slot", func() bool {
		second.update(func() {
			second.indexes[videoSSRC]++
			descriptor.PictureID++
			index := second.indexes[videoSSRC]
			header := rtpheader.Header{
				SSRC: videoSSRC, SourceID: makeTile(0, 1, 0).SourceId, PayloadType: vp9Type, Marker: true,
				SequenceNumber: uint16(index), TransportSequence: uint16(index), Timestamp: 3000 * uint32(index),
			}
			encodedHeader := make([]byte, rtpheader.DownlinkBytes)
			header.PutDownlink(encodedHeader, testExtensionIDs)
			second.sendDatagram(second.sender.SealRTP(append(descriptor.Append(encodedHeader), marker...), len(encodedHeader), index))
		})
		return len(viewer.getPackets(secondSlotSSRC)) >= 10
	})
	viewer.waitForPictures(first, 0)
	for _, packet := range viewer.getPackets(secondSlotSSRC) {
		require.Equal(t, makeTile(1, 2, 0).SourceId, packet.SourceID)
	}
	for _, packet := range viewer.getPackets(mainSSRC) {
		require.False(t, bytes.Contains(packet.payload, marker))
	}
}
