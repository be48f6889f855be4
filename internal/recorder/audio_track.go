package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

const (
	// maxAudioErrorMs is how much earlier a frame is played to follow the previous one. Beyond it, silence is inserted.
	maxAudioErrorMs = opus.FrameMs
	// maxAudioLagMs is how much later a frame is played to follow the previous one, until its speaker stops. Beyond it, pauses are shortened.
	// It covers audioEncodingDelay, by which the first sender reports advance a source, and maxAudioErrorMs.
	maxAudioLagMs = 60
	// maxBacklogMs is the lag beyond which speech is dropped too. A stalled uplink causes a lag, because it delivers its backlog faster than real time.
	maxBacklogMs = 10_000
	// A pause is at least minPauseMs of frames that are pauseAttenuation dB quieter than the recent speech, or that a forwarder takes for silence.
	// A weak consonant is as quiet, but shorter.
	minPauseMs, pauseAttenuation, silenceLevel = 100, 20, 65
	// peakDecayPerMs, in dB, lets a speaker lower the voice.
	peakDecayPerMs = 0.005
	// audioIdleMs is the silence after which a track is free for another speaker.
	audioIdleMs = 1000
)

// audioTrack collects the frames of one speaker at a time. Players ignore holes in audio, so it fills them with silence.
type audioTrack struct {
	name   recording.TrackName
	source signaling.SourceID
	frames frameQueue
	burst  audioBurst
	// endMs is the end of the last added frame, and writtenMs that of the last one in a segment.
	endMs, writtenMs int64
	// peakLevel is the source's recent loudest level in -dBov, and quietMs the duration of its last consecutive quiet frames.
	peakLevel float64
	quietMs   int64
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

// addPacket splits the frames that a forwarder has joined, so that a segment can end between them. It reports whether maxBacklogMs has cost speech.
func (t *audioTrack) addPacket(now time.Duration, source signaling.SourceID, timeMs int64, packet *client.AudioFrame) (hasLostSpeech bool) {
	switch {
	case t.source == source:
		t.advanceLastFrames(t.endMs - timeMs)
	case t.endMs-timeMs > maxAudioLagMs:
		// All tracks are busy, and a speaker must not inherit another's lag.
		return false
	default:
		t.source, t.peakLevel, t.quietMs = source, silenceLevel, 0
	}
	isPause := t.observeLevel(packet.Level, opus.GetDurationMs(packet.Data))
	if lagMs := max(t.endMs, t.writtenMs) - timeMs; lagMs > maxBacklogMs || isPause && lagMs > maxAudioLagMs {
		return !isPause
	}
	if opus.CountFrames(packet.Data) == 1 {
		t.addFrame(now, timeMs, packet.Data)
		return false
	}
	for frame := range opus.IterateFrames(packet.Data) {
		t.addFrame(now, timeMs, opus.MakeSingleFramePacket(packet.Data[0], frame))
		timeMs += opus.FrameMs
	}
	return false
}

// observeLevel reports whether a packet with level and durationMs continues a pause of the source.
func (t *audioTrack) observeLevel(level uint8, durationMs int64) (isPause bool) {
	t.peakLevel = min(t.peakLevel+peakDecayPerMs*float64(durationMs), float64(level))
	if t.quietMs += durationMs; float64(level) < min(t.peakLevel+pauseAttenuation, silenceLevel) {
		t.quietMs = 0
	}
	return t.quietMs > minPauseMs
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

func (t *audioTrack) addFrame(now time.Duration, timeMs int64, packet []byte) {
	startMs, durationMs := max(t.endMs, t.writtenMs), opus.GetDurationMs(packet)
	switch holeMs := timeMs - startMs; {
	case durationMs == 0:
		return
	case holeMs > maxAudioErrorMs:
		startMs += (holeMs + opus.FrameMs/2) / opus.FrameMs * opus.FrameMs
	}
	t.frames, t.endMs = append(t.frames, queuedFrame{webm.Frame{TimeMs: startMs, IsKeyframe: true, Data: packet}, now, t.burst.lastTimestamp}), startMs+durationMs
	t.burst.frameCount++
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
	for _, frame := range t.frames.takeFrames(span.EndMs) {
		appendSilence(frame.TimeMs)
		part.Frames, part.Spans = append(part.Frames, frame), append(part.Spans[:0], span)
		t.writtenMs = frame.TimeMs + opus.GetDurationMs(frame.Data)
	}
	appendSilence(span.EndMs)
	return part
}
