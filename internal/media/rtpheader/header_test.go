package rtpheader

import (
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"
)

var testIDs = ExtensionIDs{TransportSequence: 3, Position: 14, AudioLevel: 1}

var testHeader = Header{
	Position: NewPosition(2, 70000), Timestamp: 90000, SSRC: 11, SourceID: 22, Size: DownlinkBytes,
	SequenceNumber: 65535, TransportSequence: 0x0102, PayloadType: 98, AudioLevel: 30, Marker: true, HasPadding: true,
	HasTransportSequence: true, HasPosition: true, HasAudioLevel: true,
}

func TestDownlinkPacketIsReadByPionAndByParse(t *testing.T) {
	packet := append(make([]byte, DownlinkBytes), "payload-----"...)
	testHeader.PutDownlink(packet, testIDs)
	PutPadding(packet[len(packet)-5:])

	var reference rtp.Packet
	require.NoError(t, reference.Unmarshal(packet))
	require.Equal(t, []uint32{22}, reference.CSRC)
	require.Equal(t, []byte{1, 2}, reference.GetExtension(testIDs.TransportSequence))
	require.Equal(t, []byte{0, 2, 0, 1, 0x11, 0x70}, reference.GetExtension(testIDs.Position))
	require.Equal(t, "payload", string(reference.Payload))

	var parsed Header
	require.NoError(t, parsed.Parse(packet, testIDs))
	require.Equal(t, testHeader, parsed)
	payload, err := parsed.ExtractPayload(packet)
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))
	for length := range DownlinkBytes {
		require.ErrorIs(t, parsed.Parse(packet[:length], testIDs), ErrMalformed)
	}
}

func TestExtensionWithoutIDIsOmitted(t *testing.T) {
	var parsed Header
	require.NoError(t, parsed.Parse(testHeader.AppendUplink(nil, ExtensionIDs{AudioLevel: 1}), testIDs))
	require.Equal(t, UplinkBytes, parsed.Size)
	require.False(t, parsed.HasTransportSequence)
	require.Equal(t, testHeader.AudioLevel, parsed.AudioLevel)
}

func TestTwoByteExtensionsAreParsed(t *testing.T) {
	reference := rtp.Header{Version: 2, Extension: true, ExtensionProfile: twoByteProfile}
	require.NoError(t, reference.SetExtension(20, make([]byte, 90)))
	require.NoError(t, reference.SetExtension(testIDs.TransportSequence, []byte{1, 2}))
	packet, err := reference.Marshal()
	require.NoError(t, err)
	var parsed Header
	require.NoError(t, parsed.Parse(packet, testIDs))
	require.Equal(t, uint16(0x0102), parsed.TransportSequence)
	require.Len(t, packet, parsed.Size)
}

func FuzzParse(f *testing.F) {
	f.Add(append(testHeader.AppendUplink(nil, testIDs), 1))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var parsed Header
		if parsed.Parse(packet, testIDs) == nil {
			payload, _ := parsed.ExtractPayload(packet)
			require.LessOrEqual(t, parsed.Size+len(payload), len(packet))
		}
	})
}
