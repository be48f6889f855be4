package vp9

import (
	"bytes"
	"testing"

	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"
)

func TestWrittenDescriptorIsReadByPionAndByParse(t *testing.T) {
	for _, written := range []Descriptor{
		{PictureID: 0x7abc, StartOfFrame: true, SpatialLayerCount: 2, Resolutions: [8]Resolution{{320, 180}, {640, 360}}},
		{PictureID: 5, SpatialLayer: 2, EndOfFrame: true, InterPicturePredicted: true, InterLayerPredicted: true, ReferenceDistance: 3},
	} {
		payload := append(written.Append(nil), "frame"...)
		var reference codecs.VP9Packet
		frame, err := reference.Unmarshal(payload)
		require.NoError(t, err)
		require.Equal(t, "frame", string(frame))
		require.Equal(t, written.PictureID, reference.PictureID)
		require.Equal(t, written.SpatialLayer, reference.SID)

		var parsed Descriptor
		size, err := parsed.Parse(payload)
		require.NoError(t, err)
		require.Equal(t, written, parsed)
		require.Equal(t, written.SpatialLayer == 0, parsed.IsKeyframeStart())
		for length := range size {
			_, err := parsed.Parse(payload[:length])
			require.ErrorIs(t, err, ErrMalformed)
		}
	}
}

func TestOffsetIndexesWrapsInNonFlexibleMode(t *testing.T) {
	// Picture ID 0x7fff, TL0PICIDX 255, and a structure with one picture group entry of one reference.
	payload := []byte{0xaa, 0xff, 0xff, 0x00, 0xff, 0x08, 0x01, 0x04, 0x01, 0x42}
	OffsetIndexes(payload, 3, 2)
	var parsed Descriptor
	size, err := parsed.Parse(payload)
	require.NoError(t, err)
	require.Equal(t, 9, size)
	require.Equal(t, Descriptor{PictureID: 2, TemporalBaseIndex: 1, StartOfFrame: true, SpatialLayerCount: 1}, parsed)
}

func FuzzParse(f *testing.F) {
	f.Add((&Descriptor{SpatialLayerCount: 3}).Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var parsed Descriptor
		size, err := parsed.Parse(payload)
		if err != nil {
			return
		}
		rewritten := bytes.Clone(payload)
		OffsetIndexes(rewritten, 1000, 7)
		rewrittenSize, err := parsed.Parse(rewritten)
		require.NoError(t, err)
		require.Equal(t, payload[size:], rewritten[rewrittenSize:])
	})
}

func TestAddLayerIndexesToChromiumsSingleLayerPayload(t *testing.T) {
	payload := AddLayerIndexes([]byte{0xdc, 0xcf, 0xfc, 0x02, 0x87})
	var reference codecs.VP9Packet
	frame, err := reference.Unmarshal(payload)
	require.NoError(t, err)
	require.Equal(t, []byte{0x87}, frame)
	require.True(t, reference.L)
	require.Equal(t, []uint8{1}, reference.PDiff)
	require.Equal(t, bytes.Clone(payload), AddLayerIndexes(payload))
}
