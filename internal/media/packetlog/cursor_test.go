package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const (
	pictureInterval = 33 * time.Millisecond
	unlimitedReplay = 1 << 30
)

// testSender produces pictures whose layer n has n+1 packets.
type testSender struct {
	log       *Log
	now       time.Duration
	sequence  uint32
	pictureID uint16
}

func newTestSender(generation uint16) *testSender {
	return &testSender{log: NewLog(5, generation, false), now: time.Second, sequence: 65530, pictureID: 0x7ffe}
}

func (s *testSender) buildPicture(isKeyframe bool, layerCount int) (packets []Packet) {
	s.now += pictureInterval
	s.pictureID++
	for layer := range layerCount {
		for part := range layer + 1 {
			descriptor := vp9.Descriptor{
				PictureID: s.pictureID & vp9.PictureIDMask, SpatialLayer: uint8(layer),
				StartOfFrame: part == 0, EndOfFrame: part == layer, InterPicturePredicted: !isKeyframe,
			}
			packet := Packet{
				Payload: descriptor.Append(nil), ArrivalTime: s.now, Sequence: s.sequence, CarriedLayer: TopLayer,
				Timestamp: s.log.ConvertToTicks(s.now), Marker: layer == layerCount-1 && part == layer,
			}
			_ = packet.ParseVideoPayload()
			packets = append(packets, packet)
			s.sequence++
		}
	}
	return packets
}

func (s *testSender) insertPackets(packets ...Packet) {
	for _, packet := range packets {
		s.log.InsertPacket(s.now, &packet)
	}
}

func (s *testSender) sendPicture(isKeyframe bool) { s.insertPackets(s.buildPicture(isKeyframe, 3)...) }

func (s *testSender) readOutputs(cursor *Cursor) (outputs []Output) {
	cursor.SeekKeyframe(s.now, s.log, unlimitedReplay)
	for output := (Output{}); cursor.ReadPacket(s.now, &output); {
		copied := *output.Packet
		output.Packet = &copied
		outputs = append(outputs, output)
	}
	return outputs
}

// readLayers returns one digit per packet, and a full stop after each marker.
func (s *testSender) readLayers(cursor *Cursor) (layers string) {
	for _, output := range s.readOutputs(cursor) {
		layers += string('0' + rune(output.Packet.Layer))
		if output.Marker {
			layers += "."
		}
	}
	return layers
}

func startCursor(t *testing.T, sender *testSender, layer int) *Cursor {
	t.Helper()
	cursor := &Cursor{}
	cursor.SetTargetLayer(layer)
	sender.sendPicture(true)
	require.NotEmpty(t, sender.readOutputs(cursor))
	return cursor
}

func TestLayerSwitchesWaitForKeyframeInBothDirections(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	for _, step := range []struct {
		target        int
		priority      keyframe.Priority
		before, after string
	}{{0, keyframe.PriorityUrgent, "011222.", "0."}, {1, keyframe.PriorityDeferred, "0.", "011."}} {
		cursor.SetTargetLayer(step.target)
		sender.sendPicture(false)
		require.Equal(t, step.before, sender.readLayers(cursor))
		require.Equal(t, step.priority, cursor.GetKeyframePriority(sender.log, 3))
		sender.sendPicture(true)
		require.Equal(t, keyframe.PriorityNone, cursor.GetKeyframePriority(sender.log, 3))
		require.Equal(t, step.after, sender.readLayers(cursor))
	}
}

func TestCursorWaitsOnlyForLossInItsOwnLayers(t *testing.T) {
	sender := newTestSender(1)
	base, top := startCursor(t, sender, 0), &Cursor{target: 2}
	sender.readOutputs(top)
	picture := sender.buildPicture(false, 3)
	sender.insertPackets(picture[:5]...)
	sender.sendPicture(false)

	require.Equal(t, "0.0.", sender.readLayers(base))
	require.Equal(t, "01122", sender.readLayers(top))
	require.Equal(t, []uint32{picture[5].Sequence}, sender.log.AppendRepairRequests(nil, sender.now))
	require.Empty(t, sender.log.AppendRepairRequests(nil, sender.now))
	sender.insertPackets(picture[5], picture[5])
	require.Equal(t, "2.011222.", sender.readLayers(top))
}

func TestUnrepairedLossPausesUntilKeyframe(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 0)
	sender.buildPicture(false, 3)
	for range RepairTimeout/pictureInterval + 3 {
		sender.sendPicture(false)
		require.Empty(t, sender.readLayers(cursor))
	}
	require.Equal(t, keyframe.PriorityUrgent, cursor.GetKeyframePriority(sender.log, 3))
	sender.sendPicture(true)
	require.Equal(t, "0.", sender.readLayers(cursor))
}

func TestMarkerIsAddedWhenSenderSkipsTopLayerWithoutOne(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	sender.insertPackets(sender.buildPicture(false, 3)[:3]...)
	sender.sequence -= 3
	require.Equal(t, "01", sender.readLayers(cursor))
	sender.sendPicture(false)
	require.Equal(t, "1.011222.", sender.readLayers(cursor))
}

func TestReplayIsBaseLayerOnlyAndRespectsPositionAgeAndBudget(t *testing.T) {
	sender := newTestSender(1)
	for index := range 6 {
		sender.sendPicture(index == 0)
	}
	require.Equal(t, "0.0.0.0.0.0.", sender.readLayers(&Cursor{target: 2}))
	require.Empty(t, sender.readLayers(&Cursor{position: sender.log.GetPosition(sender.log.FindKeyframe())}))

	var limited Cursor
	limited.SeekKeyframe(sender.now, sender.log, 10)
	require.Equal(t, NoLayer, limited.GetLayer())
	sender.now += minReplayAge
	require.Empty(t, sender.readLayers(&Cursor{}))
}

func TestNewTransportOfPublisherContinuesSlotNumbering(t *testing.T) {
	first, second := newTestSender(1), newTestSender(2)
	cursor := startCursor(t, first, 0)
	first.sendPicture(false)
	last := first.readOutputs(cursor)[0]
	second.now, second.sequence, second.pictureID = first.now, 7, 500
	picture := second.buildPicture(true, 1)
	picture[0].Timestamp = 12345
	second.insertPackets(picture...)

	next := second.readOutputs(cursor)[0]
	require.Equal(t, last.Index+1, next.Index)
	require.Greater(t, next.Position, last.Position)
	require.Equal(t, last.Timestamp+first.log.ConvertToTicks(pictureInterval), next.Timestamp)
	require.Equal(t, last.Packet.PictureID+last.PictureIDOffset+1, next.Packet.PictureID+next.PictureIDOffset)

	var resent Output
	require.True(t, cursor.ReadRetransmission(uint16(last.Index), &resent))
	require.Equal(t, last, resent)
	require.True(t, cursor.RecordRetransmission(time.Second, 100*time.Millisecond, &resent))
	for _, elapsed := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond, 120 * time.Millisecond} {
		require.True(t, cursor.ReadRetransmission(uint16(last.Index), &resent))
		require.Equal(t, elapsed > 100*time.Millisecond, cursor.RecordRetransmission(time.Second+elapsed, 100*time.Millisecond, &resent))
	}
	require.False(t, cursor.ReadRetransmission(uint16(next.Index+1), &resent))
}

func TestBacklogPausesAtPictureBoundary(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	sender.sendPicture(false)
	require.True(t, cursor.ReadPacket(sender.now, &Output{}))
	for range 20 {
		sender.sendPicture(false)
	}
	require.Equal(t, "11222.", sender.readLayers(cursor))
	require.Equal(t, NoLayer, cursor.GetLayer())
}

func TestLogWithLostKeyframeStartRequestsIt(t *testing.T) {
	sender := newTestSender(1)
	picture := sender.buildPicture(true, 3)
	sender.insertPackets(picture[1:]...)
	require.Contains(t, sender.log.AppendRepairRequests(nil, sender.now), picture[0].Sequence)
	sender.insertPackets(picture[0])
	require.Equal(t, "011222.", sender.readLayers(&Cursor{target: 2}))
}

func TestOutputIsOrderedAndDecodableUnderLossAndReordering(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sender, cursor := newTestSender(1), &Cursor{}
		var delayed []Packet
		var outputs []Output
		for range 80 {
			for _, packet := range sender.buildPicture(rapid.IntRange(0, 7).Draw(t, "keyframe") == 0, 3) {
				if fate := rapid.IntRange(0, 30).Draw(t, "fate"); fate < 27 {
					sender.insertPackets(packet)
				} else if fate < 30 {
					delayed = append(delayed, packet)
				}
			}
			if rapid.Bool().Draw(t, "repair") {
				sender.insertPackets(delayed...)
				delayed = nil
			}
			cursor.SetTargetLayer(rapid.IntRange(NoLayer, 8).Draw(t, "target") % LayerCount)
			outputs = append(outputs, sender.readOutputs(cursor)...)
		}
		requireDecodable(t, outputs)
	})
}

// requireDecodable checks that only a keyframe follows a discontinuity or changes the layer.
func requireDecodable(t *rapid.T, outputs []Output) {
	layer := NoLayer
	for index, output := range outputs {
		require.Equal(t, uint64(index), output.Index)
		if index > 0 {
			require.Greater(t, output.Position, outputs[index-1].Position)
		}
		if output.Packet.IsKeyframeStart() {
			layer = NoLayer
		} else if previous := outputs[index-1]; previous.Marker {
			require.Equal(t, (previous.Packet.PictureID+1)&vp9.PictureIDMask, output.Packet.PictureID)
			require.Zero(t, output.Packet.Layer)
		} else {
			require.Equal(t, previous.Position+1, output.Position)
		}
		if output.Marker {
			require.Contains(t, []int{NoLayer, int(output.Packet.Layer)}, layer)
			layer = int(output.Packet.Layer)
		}
	}
}

func TestHandedOverCursorEndsBeforeNextKeyframe(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 1)
	sender.sendPicture(true)
	cursor.HandOver(sender.now)
	sender.sendPicture(false)
	require.Equal(t, "011.011.", sender.readLayers(cursor))
	for range 2 {
		sender.sendPicture(true)
		require.Empty(t, sender.readLayers(cursor))
	}
	require.Equal(t, keyframe.PriorityNone, cursor.GetKeyframePriority(sender.log, 3))
}

func TestTimestampsFollowRealTimeAfterReplay(t *testing.T) {
	first, second, cursor := newTestSender(1), newTestSender(2), &Cursor{}
	var timestamps []uint32
	readPictures := func(sender *testSender) {
		for _, output := range sender.readOutputs(cursor) {
			timestamps = append(timestamps, output.Timestamp)
		}
	}
	for index := range 30 {
		first.sendPicture(index == 0)
		second.sendPicture(index == 0)
		readPictures(first)
	}
	cursor.Detach(0)
	readPictures(second)
	second.sendPicture(false)
	readPictures(second)
	require.Len(t, timestamps, 61)
	require.IsIncreasing(t, timestamps)
	require.Equal(t, first.log.ConvertToTicks(30*pictureInterval), timestamps[60]-timestamps[0])
}

func TestKeyframeLosesTheLayersThatWouldBeLate(t *testing.T) {
	for _, test := range []struct {
		linkKbps, expectedLayer int
		backlog                 time.Duration
	}{{2000, 2, 0}, {1999, 1, 0}, {2000, 1, 100 * time.Millisecond}, {2000, 0, 280 * time.Millisecond}, {100, 0, 0}} {
		sender, cursor := newTestSender(1), &Cursor{}
		cursor.SetTargetLayer(2)
		sender.sendPicture(true)
		sender.readLayers(cursor)
		sender.log.SetKeyframeKbps([LayerCount]uint16{250, 800, 2000})
		cursor.SetLinkKbps(test.linkKbps)
		sender.sendPicture(false)
		require.Equal(t, "011222.", sender.readLayers(cursor), "a delta picture changes no layer")

		sender.sendPicture(true)
		sender.now += test.backlog
		require.Equal(t, []string{"0.", "011.", "011222."}[test.expectedLayer], sender.readLayers(cursor), "%+v", test)
		require.Equal(t, keyframe.PriorityNone, cursor.GetKeyframePriority(sender.log, LayerCount))
	}
}

func TestCursorSkipsToKeyframeWithoutFreezeUnlessItIsLateAnyway(t *testing.T) {
	for pictureCount, expectedPictureCount := range map[int]int{2: 2, 8: 5, 11: 0} {
		sender := newTestSender(1)
		cursor := startCursor(t, sender, 2)
		cursor.SetTargetLayer(0)
		for range pictureCount {
			sender.sendPicture(false)
		}
		sender.sendPicture(true)
		sentCount := 0
		for output := (Output{}); ; {
			cursor.SeekKeyframe(sender.now, sender.log, unlimitedReplay)
			require.True(t, cursor.ReadPacket(sender.now, &output))
			if output.Packet.IsKeyframeStart() {
				break
			}
			if output.Packet.Layer == 0 {
				sentCount++
			}
		}
		require.Equal(t, expectedPictureCount, sentCount, "backlog of %d pictures", pictureCount)
	}
}
