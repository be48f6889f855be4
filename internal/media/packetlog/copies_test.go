package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

func TestCopiesRepeatLowerLayersOnceWithinTheirDeadline(t *testing.T) {
	sender, cursor := newTestSender(1), &Cursor{target: 2}
	readCopies := func(now time.Duration) (indexes []uint64) {
		for output := (Output{}); cursor.ReadCopy(now, 1, &output); {
			indexes = append(indexes, output.Index)
		}
		return indexes
	}
	sender.sendPicture(true)
	require.Len(t, sender.readOutputs(cursor), 6)
	require.Empty(t, readCopies(sender.now+copyDelay-1))
	require.Equal(t, []uint64{0, 1, 2}, readCopies(sender.now+copyDelay))
	require.Empty(t, readCopies(sender.now+copyDelay))

	sender.sendPicture(false)
	require.Len(t, sender.readOutputs(cursor), 6)
	require.Empty(t, readCopies(sender.now+maxCopyAge+1))
}

func TestLogServesNewcomersBetweenExpensiveKeyframes(t *testing.T) {
	const pictureCount = 100
	sender := newTestSender(1)
	require.Equal(t, keyframe.PriorityUrgent, new(Cursor).GetKeyframePriority(sender.log, LayerCount))
	sender.log.SetKeyframeSpacing(pictureCount * pictureInterval)
	for index := range pictureCount {
		sender.sendPicture(index == 0)
	}
	require.Equal(t, keyframe.PriorityUrgent, new(Cursor).GetKeyframePriority(sender.log, LayerCount), "a cursor that may not replay")
	require.Len(t, sender.readOutputs(new(Cursor)), pictureCount)
}
