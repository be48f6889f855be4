package recorder

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

const (
	// maxAudioErrorMs is how much earlier a frame is played to follow the previous one. Beyond it, silence is inserted.
	maxAudioErrorMs = opus.FrameMs
	// maxAudioLagMs is how much later a frame is played to follow the previous one, until its speaker pauses. Beyond it, the frame is dropped.
	// It covers audioEncodingDelay, by which the first sender reports advance a source, and maxAudioErrorMs.
	maxAudioLagMs = 60
	// audioIdleMs is the silence after which a track is free for another speaker.
	audioIdleMs = 1000
)

// audioTrack collects the frames of one speaker at a time. Players ignore holes in audio, so it fills them with silence.
type audioTrack struct {
	name   recording.TrackName
	source signaling.SourceID
	frames []webm.Frame
	// endMs is the end of the last added frame, and writtenMs that of the last one in a segment.
	endMs, writtenMs int64
}

func (t *audioTrack) isIdle(timeMs int64) bool { return t.source == 0 || timeMs > t.endMs+audioIdleMs }

// selectAudioTrack keeps a speaker on one track, and prefers the first tracks, so that a player needs few.
func selectAudioTrack(tracks []*audioTrack, source signaling.SourceID, timeMs int64) *audioTrack {
	index := slices.IndexFunc(tracks, func(t *audioTrack) bool { return t.source == source && !t.isIdle(timeMs) })
	if index < 0 {
		index = slices.IndexFunc(tracks, func(t *audioTrack) bool { return t.isIdle(timeMs) })
	}
	if index < 0 {
		return slices.MinFunc(tracks, func(a, b *audioTrack) int { return int(a.endMs - b.endMs) })
	}
	return tracks[index]
}

// addPacket splits the frames that a forwarder has joined, so that a segment can end between them.
func (t *audioTrack) addPacket(source signaling.SourceID, timeMs int64, packet []byte) {
	if t.source == source {
		t.advanceLastFrames(t.endMs - timeMs)
	}
	t.source = source
	if opus.CountFrames(packet) == 1 {
		t.addFrame(timeMs, packet)
		return
	}
	for frame := range opus.IterateFrames(packet) {
		t.addFrame(timeMs, opus.MakeSingleFramePacket(packet[0], frame))
		timeMs += opus.FrameMs
	}
}

// advanceLastFrames moves the last consecutive frames by up to overlapMs into the silence before them.
// An overlap shows that they were dated too late, because they were delayed or preceded the first sender report.
func (t *audioTrack) advanceLastFrames(overlapMs int64) {
	if overlapMs <= maxAudioErrorMs || len(t.frames) == 0 {
		return
	}
	getSilenceMs := func(index int) int64 {
		if index == 0 {
			return t.frames[0].TimeMs - t.writtenMs
		}
		return t.frames[index].TimeMs - t.frames[index-1].TimeMs - opus.GetDurationMs(t.frames[index-1].Data)
	}
	firstIndex := len(t.frames) - 1
	for firstIndex > 0 && getSilenceMs(firstIndex) < opus.FrameMs {
		firstIndex--
	}
	shiftMs := min(overlapMs, getSilenceMs(firstIndex)) / opus.FrameMs * opus.FrameMs
	for index := firstIndex; index < len(t.frames); index++ {
		t.frames[index].TimeMs -= shiftMs
	}
	t.endMs -= shiftMs
}

func (t *audioTrack) addFrame(timeMs int64, packet []byte) {
	startMs, durationMs := max(t.endMs, t.writtenMs), opus.GetDurationMs(packet)
	switch holeMs := timeMs - startMs; {
	case holeMs < -maxAudioLagMs || durationMs == 0:
		return
	case holeMs > maxAudioErrorMs:
		startMs += (holeMs + opus.FrameMs/2) / opus.FrameMs * opus.FrameMs
	}
	t.frames, t.endMs = append(t.frames, webm.Frame{TimeMs: startMs, IsKeyframe: true, Data: packet}), startMs+durationMs
}

// takePart removes and returns the frames of the segment with span.
func (t *audioTrack) takePart(span recording.Span) recording.TrackPart {
	part := recording.TrackPart{Track: recording.Track{Name: t.name}}
	appendSilence := func(endMs int64) {
		for endMs-t.writtenMs >= opus.FrameMs {
			packet := opus.MakeSilence(endMs - t.writtenMs)
			part.Frames = append(part.Frames, webm.Frame{TimeMs: t.writtenMs, IsKeyframe: true, Data: packet})
			t.writtenMs += opus.GetDurationMs(packet)
		}
	}
	for _, frame := range takeFrames(&t.frames, span.EndMs) {
		appendSilence(frame.TimeMs)
		part.Frames, part.Spans = append(part.Frames, frame), append(part.Spans[:0], span)
		t.writtenMs = frame.TimeMs + opus.GetDurationMs(frame.Data)
	}
	appendSilence(span.EndMs)
	return part
}

// takeFrames removes and returns the frames that start before endMs.
func takeFrames(frames *[]webm.Frame, endMs int64) []webm.Frame {
	count, _ := slices.BinarySearchFunc(*frames, endMs, func(frame webm.Frame, timeMs int64) int { return int(frame.TimeMs - timeMs) })
	taken := slices.Clone((*frames)[:count])
	*frames = slices.Delete(*frames, 0, count)
	return taken
}
