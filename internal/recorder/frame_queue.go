package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

type queuedFrame struct {
	webm.Frame
	arrivalTime time.Duration
	// timestamp is the RTP timestamp of the frame's packet.
	timestamp uint32
}

// frameQueue has the frames of a track that no segment has yet, in the order of both TimeMs and arrivalTime.
type frameQueue []queuedFrame

// takeFrames removes and returns the frames that start before endMs.
func (q *frameQueue) takeFrames(endMs int64) []webm.Frame {
	count, _ := slices.BinarySearchFunc(*q, endMs, func(frame queuedFrame, timeMs int64) int { return int(frame.TimeMs - timeMs) })
	taken := make([]webm.Frame, count)
	for index := range taken {
		taken[index] = (*q)[index].Frame
	}
	*q = slices.Delete(*q, 0, count)
	return taken
}

// discardLaterArrivals removes the frames that have arrived after endTime, and returns the last remaining one, or nil.
func (q *frameQueue) discardLaterArrivals(endTime time.Duration) *queuedFrame {
	if *q = slices.DeleteFunc(*q, func(frame queuedFrame) bool { return frame.arrivalTime > endTime }); len(*q) == 0 {
		return nil
	}
	return &(*q)[len(*q)-1]
}
