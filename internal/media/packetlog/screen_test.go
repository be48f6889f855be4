package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

// newScreenSender returns a sender whose screen has a keyframe, which cursor has read.
func newScreenSender(t *testing.T, cursor *Cursor) *testSender {
	sender := newTestSender(1)
	sender.log = NewScreenLog(6, 1)
	sender.sendScreenPictures(1, true)
	require.Len(t, sender.readOutputs(cursor), 1)
	return sender
}

func (s *testSender) sendScreenPictures(count int, isKeyframe bool) {
	for range count {
		packets := s.buildPicture(isKeyframe, 1)
		packets[0].Payload = append(packets[0].Payload, make([]byte, 40_000)...)
		s.insertPackets(packets...)
	}
}

func TestScreenCursorQueuesLatePicturesAndSkipsToKeyframe(t *testing.T) {
	cursor, output := &Cursor{}, Output{}
	sender := newScreenSender(t, cursor)
	sender.sendScreenPictures(1, false)
	sender.now += 5 * time.Second
	require.Zero(t, cursor.MeasureBacklog(sender.now))
	require.True(t, cursor.ReadPacket(sender.now, &output))
	require.Equal(t, keyframe.PriorityNone, cursor.GetKeyframePriority(sender.log, 1), "a keyframe would be as large as the queue")

	sender.sendScreenPictures(4, false)
	sender.now += 5 * time.Second
	require.True(t, cursor.ReadPacket(sender.now, &output))
	require.Equal(t, keyframe.PriorityDeferred, cursor.GetKeyframePriority(sender.log, 1))
	sender.sendScreenPictures(1, true)
	require.True(t, cursor.ReadPacket(sender.now, &output))
	require.True(t, output.Packet.IsKeyframeStart())
	require.False(t, cursor.HasBacklog())
}

func TestScreenKeyframeIsReplayedWhileRequestsWait(t *testing.T) {
	sender := newScreenSender(t, &Cursor{})
	sender.now += 2 * time.Second
	require.False(t, sender.log.AllowsKeyframeRequest(sender.now))
	newcomer := &Cursor{}
	newcomer.SeekKeyframe(sender.now, sender.log, 0)
	require.True(t, newcomer.HasBacklog())
	require.True(t, sender.log.AllowsKeyframeRequest(sender.now+time.Second))
}
