package generator

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
)

// publisher is the sending side of a session.
type publisher struct {
	// encoder is nil if the session never sends media.
	encoder    *synthetic.Encoder
	isCameraOn bool
	// isCapturing means that captureTask is scheduled, for nextCaptureTime.
	isCapturing     bool
	nextCaptureTime time.Duration
	// captureTask is capturePicture, bound once so that scheduling it does not allocate.
	captureTask func(now time.Duration)
}

// NewEncoderConfig returns the encoder settings of a scenario's media section.
func NewEncoderConfig(media *scenario.Media) synthetic.Config {
	return synthetic.Config{
		CumulativeLayerKbps: media.CumulativeLayerKbps, FrameRate: media.FrameRate, MaxPayloadBytes: media.MaxPayloadBytes,
		FrameSizeVariation: media.FrameSizeVariation, KeyframeSizeRatio: media.KeyframeSizeRatio,
		PeriodicKeyframeInterval: media.PeriodicKeyframeInterval, MinKeyframeInterval: media.MinKeyframeInterval,
		AudioKbps: media.AudioKbps,
	}
}

func (s *session) startPublisher(senders signaling.MemberState) {
	if media := &s.loop.plan.Scenario.Media; senders != (signaling.MemberState{}) && s.getMediaMode() != scenario.MediaNone {
		config := NewEncoderConfig(media)
		config.PauseWhenUnwatched = s.getMediaMode() == scenario.MediaFirstFrame
		s.encoder = synthetic.NewEncoder(config, s.seed)
		s.captureTask = s.capturePicture
	}
	for _, interval := range s.plan.Participant.Camera.Intersect(s.plan.Interval) {
		if interval.Start == s.plan.Start {
			s.isCameraOn = true
		} else {
			s.scheduleTask(interval.Start, func(now time.Duration) { s.setCamera(now, true) })
		}
		if interval.End < s.plan.End {
			s.scheduleTask(interval.End, func(now time.Duration) { s.setCamera(now, false) })
		}
	}
	s.resumeCapture(s.now)
	if senders.Microphone {
		s.scheduleSpeech()
	}
}

func (s *session) setCamera(now time.Duration, isOn bool) {
	s.isCameraOn = isOn
	s.engine.Change(now, signaling.Change{Camera: &isOn})
	s.resumeCapture(now)
}

// shouldCapture reports whether the camera runs. In first_frame mode it runs only while it is watched.
func (s *session) shouldCapture(now time.Duration) bool {
	if s.encoder == nil || !s.isCameraOn || s.isLeaving {
		return false
	}
	if s.getMediaMode() == scenario.MediaFull {
		return true
	}
	target := s.engine.GetEncoderTarget(now, signaling.SourceCamera)
	return target.Connected && target.DemandedLayerCount > 0
}

func (s *session) resumeCapture(now time.Duration) {
	if !s.isCapturing && s.shouldCapture(now) {
		s.isCapturing, s.nextCaptureTime = true, now
		s.scheduleTask(now, s.captureTask)
	}
}

func (s *session) capturePicture(now time.Duration) {
	if s.isCapturing = s.shouldCapture(now); !s.isCapturing {
		return
	}
	if picture, isEncoded := s.encoder.PublishPicture(now, s.engine); isEncoded {
		s.writeRecord(&history.SentPicture{
			Number: picture.Number, CapturedAt: picture.CaptureTime, IsKeyframe: picture.Keyframe, LayerCount: uint8(picture.LayerCount),
			BaseBytes: uint32(picture.LayerBytes[0]),
		})
	}
	s.nextCaptureTime += s.loop.plan.Scenario.Media.GetFrameInterval()
	s.scheduleTask(s.nextCaptureTime, s.captureTask)
}

// scheduleSpeech sends audio during each of the participant's turns as the speaker.
func (s *session) scheduleSpeech() {
	changes := s.plan.Participant.Meeting.SpeakerChanges
	for index, change := range changes {
		turn := scenario.Interval{Start: change.At, End: s.plan.End}
		if index+1 < len(changes) {
			turn.End = changes[index+1].At
		}
		if turn = turn.Intersect(s.plan.Interval); change.Speaker != s.plan.Participant || turn.GetDuration() == 0 {
			continue
		}
		var sendFrame func(now time.Duration)
		sendFrame = func(now time.Duration) {
			s.encoder.PublishAudio(now, s.engine)
			if turn.Start += synthetic.AudioFrameInterval; turn.Start < turn.End {
				s.scheduleTask(turn.Start, sendFrame)
			}
		}
		s.scheduleTask(turn.Start, sendFrame)
	}
}
