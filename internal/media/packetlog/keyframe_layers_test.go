package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestKeyframeEndsBeforeLayerThatWouldBeLate(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	cursor.SetLinkKbps(50)
	picture := sender.buildPicture(true, 3)
	for index := 3; index < len(picture); index++ {
		picture[index].Payload = append(picture[index].Payload, make([]byte, 1000)...)
	}
	sender.insertPackets(picture...)
	sender.sendPicture(false)
	require.Equal(t, "011.011.", sender.readLayers(cursor))
	require.Equal(t, 1, cursor.GetTargetLayer())
}

func TestKeyframeLayersAllowForQueueOfUplink(t *testing.T) {
	for uplinkDelay, expectedLayers := range map[time.Duration]string{0: "011222.", 300 * time.Millisecond: "011."} {
		sender := newTestSender(1)
		cursor := startCursor(t, sender, 2)
		cursor.SetLinkKbps(80)
		picture := sender.buildPicture(true, 3)
		sender.now += uplinkDelay
		for index := range picture {
			picture[index].ArrivalTime = sender.now
			if picture[index].Layer == 2 {
				picture[index].Payload = append(picture[index].Payload, make([]byte, 700)...)
			}
		}
		sender.insertPackets(picture...)
		require.Equal(t, expectedLayers, sender.readLayers(cursor), "uplink delay of %v", uplinkDelay)
	}
}

// The encoder's restart has made the keyframe late already, and its upper layers add under 1 ms on this link.
func TestKeyframeOfSlowEncoderKeepsLayersOnWideLink(t *testing.T) {
	countOmittedLayers := func(encoderDelay time.Duration) int {
		sender := newTestSender(1)
		cursor := startCursor(t, sender, 0)
		cursor.SetLinkKbps(50_000)
		cursor.SetTargetLayer(TopLayer)
		picture := sender.buildPicture(true, 3)
		sender.now += encoderDelay
		for index := range picture {
			picture[index].ArrivalTime = sender.now
		}
		sender.insertPackets(picture...)
		require.NotEmpty(t, sender.readOutputs(cursor))
		return TopLayer - cursor.GetLayer()
	}
	require.Zero(t, countOmittedLayers(pictureDeadline/2))
	knownbug.ExpectExcess(t, "slow-encoder-delays-upshift", countOmittedLayers(pictureDeadline+pictureInterval), 0, TopLayer)
}

func TestKeyframeWaitsForLayerThatCouldBeLate(t *testing.T) {
	for name, testCase := range map[string]struct {
		linkKbps, lastPacketBytes     int
		expectedBefore, expectedAfter string
	}{
		"wide link":   {5000, 1300, "01", "1."},
		"small layer": {20, 100, "", "011."},
		"large layer": {20, 1300, "", "0."},
	} {
		t.Run(name, func(t *testing.T) {
			sender := newTestSender(1)
			cursor := startCursor(t, sender, 1)
			sender.log.SetMaxKeyframeBytes([LayerCount]int32{0, 5000})
			cursor.SetLinkKbps(testCase.linkKbps)
			picture := sender.buildPicture(true, 2)
			picture[2].Payload = append(picture[2].Payload, make([]byte, testCase.lastPacketBytes)...)
			sender.insertPackets(picture[:2]...)
			require.Equal(t, testCase.expectedBefore, sender.readLayers(cursor))
			sender.insertPackets(picture[2])
			require.Equal(t, testCase.expectedAfter, sender.readLayers(cursor))
		})
	}
}

func TestDownshiftTakesEffectInsideKeyframe(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	cursor.SetLinkKbps(2000)
	picture := sender.buildPicture(true, 3)
	sender.insertPackets(picture[:2]...)
	require.Equal(t, "01", sender.readLayers(cursor))
	cursor.SetTargetLayer(1)
	sender.insertPackets(picture[2:]...)
	sender.sendPicture(false)
	require.Equal(t, "1.011.", sender.readLayers(cursor))
}

func TestShortSkipIsBoundedInCaptureTime(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 0)
	var delayedPackets []Packet
	for index := range 8 {
		delayedPackets = append(delayedPackets, sender.buildPicture(index == 7, 1)...)
	}
	for _, packet := range delayedPackets {
		packet.ArrivalTime = sender.now
		sender.insertPackets(packet)
	}
	require.True(t, cursor.ReadPacket(sender.now, &Output{}))
	sender.now += 2 * shortSkipQueueDelay
	require.Len(t, sender.readOutputs(cursor), 7)
}

func TestKeyframeLayersAllowForQueueOfLink(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 1)
	sender.log.SetKeyframeKbps([LayerCount]uint16{200, 600, 1400})
	cursor.SetLinkKbps(700)
	cursor.SetLinkDelay(pictureDeadline / 2)
	sender.sendPicture(true)
	require.Equal(t, "0.", sender.readLayers(cursor))
}

func TestWaitForUplinkRepairDoesNotTruncateKeyframe(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	cursor.SetLinkKbps(5000)
	picture := sender.buildPicture(true, 3)
	sender.insertPackets(picture[0])
	sender.insertPackets(picture[2:]...)
	layers := sender.readLayers(cursor)
	sender.now += pictureDeadline + requestInterval
	picture[1].ArrivalTime = sender.now
	sender.insertPackets(picture[1])
	require.Equal(t, "011222.", layers+sender.readLayers(cursor))
}
