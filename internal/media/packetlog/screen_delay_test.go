package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

func TestMovingScreenStaysCurrentOnNarrowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-upshifts-and-screens", "delay of the screen", func(t *testing.T) {
		// The screen has 500 kbps.
		const linkKbps, deltaBytes, keyframeBytes = 250, 2060, 50_000
		cursor, output := &Cursor{}, Output{}
		sender := newScreenSender(t, cursor)
		linkIdleTime := sender.now
		for range 10 * time.Second / pictureInterval {
			isKeyframe := cursor.GetKeyframePriority(sender.log, 1) != keyframe.PriorityNone && sender.log.AllowsKeyframeRequest(sender.now)
			packet, pictureBytes := sender.buildPicture(isKeyframe, 1)[0], deltaBytes
			if isKeyframe {
				pictureBytes = keyframeBytes
			}
			packet.Payload = append(packet.Payload, make([]byte, pictureBytes)...)
			sender.insertPackets(packet)
			for linkIdleTime < sender.now+pictureInterval && cursor.ReadPacket(sender.now, &output) {
				linkIdleTime = max(linkIdleTime, sender.now) + time.Duration(len(output.Packet.Payload)*8/linkKbps)*time.Millisecond
				require.Less(t, linkIdleTime-output.Packet.ArrivalTime, 2*time.Second, "delay of the screen")
			}
		}
	})
}
