package rtcppacket

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

var testMapping = ClockMapping{NTPTime: 0x0102030405060708, Timestamp: 9}

func buildCompound() []byte {
	compound := AppendSenderReport(nil, 7, testMapping, 10, 11)
	compound = AppendNACK(compound, 1, 8, []uint32{65535, 65536, 65551, 65552})
	compound = AppendPictureLoss(compound, 1, 9)
	return AppendReceiverReport(compound, 1, 7, 0, 100, testMapping.NTPTime, time.Second)
}

func TestWrittenPacketsAreReadByPion(t *testing.T) {
	packets, err := rtcp.Unmarshal(buildCompound())
	require.NoError(t, err)
	require.Equal(t, testMapping.NTPTime, packets[0].(*rtcp.SenderReport).NTPTime)
	require.Equal(t, []rtcp.NackPair{{PacketID: 65535, LostPackets: 0x8001}, {PacketID: 16}}, packets[1].(*rtcp.TransportLayerNack).Nacks)
	require.Equal(t, &rtcp.PictureLossIndication{SenderSSRC: 1, MediaSSRC: 9}, packets[2])
	require.Equal(t, []rtcp.ReceptionReport{{SSRC: 7, LastSequenceNumber: 100, LastSenderReport: 0x03040506, Delay: 65536}},
		packets[3].(*rtcp.ReceiverReport).Reports)
}

func TestRateLimitIsReadByPion(t *testing.T) {
	packets, err := rtcp.Unmarshal(AppendRateLimit(nil, 1, 9, 2048))
	require.NoError(t, err)
	require.Equal(t, []rtcp.Packet{&rtcp.ReceiverEstimatedMaximumBitrate{SenderSSRC: 1, Bitrate: 2_048_000, SSRCs: []uint32{9}}}, packets)
}

func TestCompoundIsSplitByKind(t *testing.T) {
	fullIntra, err := (&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 12}}}).Marshal()
	require.NoError(t, err)
	var packets []Packet
	for packet, remainder, ok := SplitCompound(append(buildCompound(), fullIntra...)); ok; packet, remainder, ok = SplitCompound(remainder) {
		packets = append(packets, packet)
	}
	for index, expected := range []Packet{
		{nil, 7, KindSenderReport}, {nil, 8, KindNACK}, {nil, 9, KindKeyframeRequest}, {nil, 0, KindOther}, {nil, 12, KindKeyframeRequest},
	} {
		require.Equal(t, expected, Packet{nil, packets[index].MediaSSRC, packets[index].Kind})
	}
	require.Equal(t, testMapping, packets[0].GetClockMapping())
	require.Equal(t, []uint16{65535, 0, 15, 16}, slices.Collect(packets[1].IterateLostSequences))
}

func FuzzSplitCompound(f *testing.F) {
	f.Add(buildCompound())
	f.Fuzz(func(t *testing.T, compound []byte) {
		for packet, remainder, ok := SplitCompound(compound); ok; packet, remainder, ok = SplitCompound(remainder) {
			switch packet.Kind {
			case KindNACK:
				require.LessOrEqual(t, len(slices.Collect(packet.IterateLostSequences)), 17*len(packet.Bytes)/4)
			case KindSenderReport:
				packet.GetClockMapping()
			}
		}
	})
}
