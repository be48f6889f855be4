package recorder

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

const (
	// keyframePictureCount bounds what a player decodes after a seek. A lower one costs every viewer of the lesson more keyframes.
	keyframePictureCount = 300
	openEndMs            = math.MaxInt64
)

// videoTrack collects the pictures of one source at a time.
type videoTrack struct {
	// Spans has those that no segment has ended. The last ends at openEndMs from the source's first picture on.
	recording.Track
	source signaling.SourceID
	frames frameQueue
	merger vp9.LayerMerger
	// nextMs is the earliest time of the next picture, and lastPictureMs the time of the previous one.
	nextMs, lastPictureMs int64
	lastArrivalTime       time.Duration
	// pictureCount counts from the last keyframe. It is zero while the track waits for one.
	pictureCount int
}

func (t *videoTrack) hasOpenSpan() bool {
	return len(t.Spans) > 0 && t.Spans[len(t.Spans)-1].EndMs == openEndMs
}

// isCameraRunning reports whether a next picture is due. A screen has no pictures while its content stays the same.
func (t *videoTrack) isCameraRunning() bool {
	return t.Name != recording.TrackScreen && t.hasOpenSpan()
}

// setSource takes zero for no source.
func (t *videoTrack) setSource(nowMs int64, source signaling.SourceID) {
	if t.hasOpenSpan() {
		t.nextMs = max(t.nextMs, nowMs)
		t.Spans[len(t.Spans)-1].EndMs = t.nextMs
	}
	t.source, t.pictureCount = source, 0
}

// addPicture reports whether the source should send a keyframe.
func (t *videoTrack) addPicture(now time.Duration, timeMs int64, picture *client.Picture) (needsKeyframe bool) {
	if picture.Keyframe {
		t.pictureCount = 0
	} else if t.pictureCount == 0 {
		return true
	}
	superframe, size, err := t.merger.MergeFrames(picture.Frames)
	if err != nil {
		t.pictureCount = 0
		return true
	}
	timeMs = max(timeMs, t.nextMs)
	if !t.hasOpenSpan() {
		t.Spans = append(t.Spans, recording.Span{StartMs: timeMs, EndMs: openEndMs})
	}
	t.IncludeSize(size.Width, size.Height)
	t.frames = append(t.frames, queuedFrame{webm.Frame{TimeMs: timeMs, IsKeyframe: picture.Keyframe, Data: superframe}, now, picture.Timestamp})
	t.nextMs, t.lastPictureMs, t.lastArrivalTime = timeMs+1, timeMs, now
	t.pictureCount++
	return t.pictureCount >= keyframePictureCount
}

// takePart removes and returns the pictures of the segment with span.
func (t *videoTrack) takePart(span recording.Span) recording.TrackPart {
	part := recording.TrackPart{Track: recording.Track{Name: t.Name, Width: t.Width, Height: t.Height}, Frames: t.frames.takeFrames(span.EndMs)}
	for _, own := range t.Spans {
		if own.StartMs < span.EndMs {
			part.Spans = append(part.Spans, recording.Span{StartMs: max(own.StartMs, span.StartMs), EndMs: min(own.EndMs, span.EndMs)})
		}
	}
	t.Spans = slices.DeleteFunc(t.Spans, func(own recording.Span) bool { return own.EndMs <= span.EndMs })
	t.nextMs = max(t.nextMs, span.EndMs)
	return part
}
