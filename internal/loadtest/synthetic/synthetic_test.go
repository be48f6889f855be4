package synthetic

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const memberIndex = 7

var testConfig = Config{
	CumulativeLayerKbps: []float64{150, 500, 1200}, FrameRate: 30, MaxPayloadBytes: 1170, FrameSizeVariation: 0.2, KeyframeSizeRatio: 6,
	PeriodicKeyframeInterval: 100 * time.Second, MinKeyframeInterval: 300 * time.Millisecond, AudioKbps: 32,
}

// testSession turns each published picture into the packets that a viewer of all layers gets.
type testSession struct {
	encoder *Encoder
	now     time.Duration
	target  client.EncoderTarget
	packets []client.Packet
	audio   client.AudioFrame
}

func newTestSession(config Config) *testSession {
	return &testSession{encoder: NewEncoder(config, 1), target: client.EncoderTarget{Connected: true, DemandedLayerCount: 3, LayerCount: 3}}
}

func (s *testSession) GetMemberIndex() uint32 { return memberIndex }

func (s *testSession) SetLayerRates(signaling.SourceKind, [signaling.LayerCount]int32) error {
	return nil
}

func (s *testSession) GetEncoderTarget(time.Duration, signaling.SourceKind) client.EncoderTarget {
	return s.target
}

func (s *testSession) PublishAudio(_ time.Duration, frame client.AudioFrame) error {
	s.audio, s.audio.Data = frame, bytes.Clone(frame.Data)
	return nil
}

func (s *testSession) PublishPicture(_ time.Duration, kind signaling.SourceKind, picture *client.Picture) error {
	s.packets = nil
	for layer, frame := range picture.Frames {
		split := client.SplitFrame(len(frame), testConfig.MaxPayloadBytes, picture.Keyframe)
		for index := range split.PacketCount {
			start, end := split.GetRange(index)
			s.packets = append(s.packets, client.Packet{
				Data: bytes.Clone(frame[start:end]), SourceID: signaling.MakeSourceID(memberIndex, kind), Layer: uint8(layer),
				StartOfFrame: index == 0, EndOfFrame: end == len(frame), EndOfPicture: end == len(frame) && layer == len(picture.Frames)-1,
			})
		}
	}
	return nil
}

func (s *testSession) capturePictures(count int) (infos []PictureInfo) {
	for range count {
		s.now += time.Second / 30
		if info, isPublished := s.encoder.PublishPicture(s.now, s); isPublished {
			infos = append(infos, info)
		}
	}
	return infos
}

// capturePackets returns the next picture's packets up to topLayer, as a forwarder would send them.
func (s *testSession) capturePackets(topLayer uint8) []client.Packet {
	s.capturePictures(1)
	packets := slices.DeleteFunc(s.packets, func(packet client.Packet) bool { return packet.Layer > topLayer })
	packets[len(packets)-1].EndOfPicture = true
	return packets
}

func decodePackets(decoder *Decoder, packets []client.Packet) (picture *Picture) {
	for _, packet := range packets {
		picture = decoder.DecodePacket(0, &packet)
	}
	return picture
}

func TestKeepLayerRatesWithAndWithoutFrequentKeyframes(t *testing.T) {
	for _, period := range []time.Duration{0, time.Second} {
		config := testConfig
		config.PeriodicKeyframeInterval = period
		var totalBytes [signaling.LayerCount]float64
		for _, info := range newTestSession(config).capturePictures(3000) {
			for layer, size := range info.LayerBytes {
				totalBytes[layer] += float64(size)
			}
		}
		for layer, expectedKbps := range []float64{150, 350, 700} {
			require.InEpsilon(t, expectedKbps, totalBytes[layer]*8/1000/100, 0.01)
		}
	}
}

func TestDrawConfiguredFrameSizeVariationAndKeyframeRatio(t *testing.T) {
	var sum, squareSum float64
	for _, info := range newTestSession(testConfig).capturePictures(2100)[100:] {
		sum, squareSum = sum+float64(info.LayerBytes[2]), squareSum+math.Pow(float64(info.LayerBytes[2]), 2)
	}
	require.InDelta(t, 0.2, math.Sqrt(squareSum*2000/(sum*sum)-1), 0.015)

	config := testConfig
	config.FrameSizeVariation = 0
	infos := newTestSession(config).capturePictures(2)
	require.Equal(t, [3]int{3750, 8750, 17500}, infos[0].LayerBytes)
	require.Less(t, infos[1].LayerBytes[0], 625)
}

func TestDelayRequestedKeyframesAndChangeLayersOnlyWithThem(t *testing.T) {
	session := newTestSession(testConfig)
	infos := session.capturePictures(1)
	session.target.LayerCount = 1
	infos = append(infos, session.capturePictures(14)...)
	session.target.KeyframeRequested = true
	infos = append(infos, session.capturePictures(10)...)
	for index, info := range infos {
		require.EqualValues(t, index+1, info.Number)
		require.Equal(t, index%10 == 0, info.Keyframe)
		require.Equal(t, index >= 10, info.LayerCount == 1)
	}
	session.target.KeyframeRequired = true
	require.True(t, session.capturePictures(1)[0].Keyframe)
}

func TestSkipPicturesThatCannotOrNeedNotBeSent(t *testing.T) {
	config := testConfig
	config.PauseWhenUnwatched = true
	for _, target := range []client.EncoderTarget{
		{DemandedLayerCount: 3, LayerCount: 3},
		{Connected: true, LayerCount: 1},
		{Connected: true, DemandedLayerCount: 3, LayerCount: 3, QueueDelay: time.Second},
	} {
		session := newTestSession(config)
		session.target = target
		require.Empty(t, session.capturePictures(3))
	}
}

func TestPublishStampedAudio(t *testing.T) {
	session := newTestSession(testConfig)
	require.True(t, session.encoder.PublishAudio(time.Second, session))
	require.Len(t, session.audio.Data, 80)
	expected := Stamp{CaptureTime: time.Second, Number: 1, PacketCount: 1, MemberIndex: memberIndex, SentLayerCount: 1}
	require.Equal(t, []Stamp{expected}, slices.Collect(IterateStamps(session.audio.Data, true)))
	session.audio.Data[79]++
	require.Empty(t, slices.Collect(IterateStamps(session.audio.Data, true)))
}

func TestDecodeOnlyPicturesWithIntactReferenceChain(t *testing.T) {
	session, decoder := newTestSession(testConfig), new(Decoder)
	picture := decodePackets(decoder, session.capturePackets(1))
	require.True(t, picture.Decodable && picture.Keyframe)
	require.Equal(t, session.now, picture.CaptureTime)
	require.EqualValues(t, [2]uint8{1, 3}, [2]uint8{picture.Layer, picture.SentLayerCount})
	require.True(t, decodePackets(decoder, session.capturePackets(1)).Decodable)
	require.False(t, decodePackets(decoder, session.capturePackets(2)).Decodable, "layer 2 has no reference")
	require.False(t, decodePackets(decoder, session.capturePackets(1)).Decodable, "the previous picture was not decoded")

	session.target.KeyframeRequired = true
	require.Nil(t, decodePackets(decoder, slices.Delete(session.capturePackets(2), 1, 2)), "a packet is missing")
	require.True(t, decodePackets(decoder, session.capturePackets(2)).Decodable)
}

func TestReportCorruptPayloadAndFalseHeaders(t *testing.T) {
	for name, modify := range map[string]func(packets []client.Packet){
		"payload": func(packets []client.Packet) { packets[1].Data[100] ^= 1 },
		"length":  func(packets []client.Packet) { packets[1].Data = packets[1].Data[:10] },
		"layer":   func(packets []client.Packet) { packets[1].Layer = 1 },
		"source":  func(packets []client.Packet) { packets[0].SourceID += 4 },
	} {
		packets := newTestSession(testConfig).capturePackets(2)
		modify(packets)
		picture := decodePackets(new(Decoder), packets)
		require.True(t, picture.Corrupt, name)
		require.False(t, picture.Decodable, name)
		require.Equal(t, picture, decodePackets(new(Decoder), trimPackets(packets)), name)
	}
}

func trimPackets(packets []client.Packet) []client.Packet {
	for index := range packets {
		TrimToStamp(&packets[index])
	}
	return packets
}

func TestDecodeTrimmedPacketsLikeWholeOnes(t *testing.T) {
	packets := newTestSession(testConfig).capturePackets(2)
	expected := decodePackets(new(Decoder), packets)
	require.True(t, expected.Decodable)
	require.Equal(t, expected, decodePackets(new(Decoder), trimPackets(packets)))
	require.Len(t, packets[0].Data, StampBytes)
}

func FuzzParseStamp(f *testing.F) {
	f.Add(newTestSession(testConfig).capturePackets(0)[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if stamp, isValid := ParseStamp(data); isValid {
			rewritten := bytes.Clone(data)
			stamp.writeTo(rewritten)
			parsed, _ := ParseStamp(rewritten)
			require.Equal(t, stamp, parsed)
			require.True(t, VerifyChecksum(rewritten))
		}
	})
}

func TestKeyframeOmitsTheLayersAboveMaxKeyframeBytes(t *testing.T) {
	config := testConfig
	config.PeriodicKeyframeInterval = time.Second
	// The mean keyframe of three layers has 30,000 bytes.
	for maxKeyframeBytes, expectedLayerCounts := range map[int][]int{31_000: {2, 3}, 25_000: {2}} {
		session, layerCounts := newTestSession(config), []int{}
		session.target.MaxKeyframeBytes = maxKeyframeBytes
		for _, info := range session.capturePictures(900) {
			require.LessOrEqual(t, info.LayerBytes[0]+info.LayerBytes[1]+info.LayerBytes[2], maxKeyframeBytes)
			layerCounts = append(layerCounts, info.LayerCount)
		}
		slices.Sort(layerCounts)
		require.Equal(t, expectedLayerCounts, slices.Compact(layerCounts))
	}
}
