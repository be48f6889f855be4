package generator

import (
	"slices"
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
	uplinkLog
}

// NewEncoderConfig returns the encoder settings of a scenario's media section.
func NewEncoderConfig(media *scenario.Media) synthetic.Config {
	return synthetic.Config{
		CumulativeLayerKbps: media.CumulativeLayerKbps, FrameRate: media.FrameRate, MaxPayloadBytes: media.MaxPayloadBytes,
		FrameSizeVariation: media.FrameSizeVariation, KeyframeSizeRatio: media.KeyframeSizeRatio,
		PeriodicKeyframeInterval: media.PeriodicKeyframeInterval, MinKeyframeInterval: media.MinKeyframeInterval,
		AudioKbps: media.AudioKbps, IsKSVC: media.KSVC, HasTemporalLayers: media.TemporalLayers,
	}
}

func (s *session) startPublisher() {
	participant, media := s.plan.Participant, &s.loop.plan.Scenario.Media
	if (participant.HasOpenMicrophone || participant.Camera.Overlaps(s.plan.Interval)) && s.getMediaMode() != scenario.MediaNone {
		config := NewEncoderConfig(media)
		config.PauseWhenUnwatched = s.getMediaMode() == scenario.MediaFirstFrame
		if factor := participant.Meeting.Group.HostRateFactor; factor > 0 && participant.IsHost() {
			config.CumulativeLayerKbps = slices.Clone(config.CumulativeLayerKbps)
			for layer := range config.CumulativeLayerKbps {
				config.CumulativeLayerKbps[layer] *= factor
			}
		}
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
	if participant.HasOpenMicrophone {
		s.startMicrophone()
	}
	if participant.IsHost() {
		s.scheduleScreenShares()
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
			BaseBytes: uint32(picture.LayerBytes[0]), ReferenceDistance: picture.ReferenceDistance,
		})
	}
	s.nextCaptureTime += s.loop.plan.Scenario.Media.GetFrameInterval()
	s.scheduleTask(s.nextCaptureTime, s.captureTask)
}

// startMicrophone sends speech during the participant's turns as the speaker, and noise or silence between them.
func (s *session) startMicrophone() {
	participant, at := s.plan.Participant, s.plan.Start
	// changes[0] is the current turn.
	changes := participant.Meeting.SpeakerChanges
	var breakoutTurn scenario.Interval
	if participant.GetBreakoutSpeaker() == participant {
		breakoutTurn = participant.Meeting.Breakout.Interval
	}
	var sendPacket func(now time.Duration)
	sendPacket = func(now time.Duration) {
		for len(changes) > 1 && changes[1].At <= at {
			changes = changes[1:]
		}
		switch {
		case changes[0].Speaker == participant || breakoutTurn.Contains(at):
			s.encoder.PublishAudio(now, s.engine)
			at += synthetic.AudioFrameInterval
		case participant.IsNoisy:
			s.encoder.PublishNoise(now, s.engine)
			at += synthetic.AudioFrameInterval
		default:
			s.encoder.PublishSilence(now, s.engine)
			if at += synthetic.SilenceInterval; breakoutTurn.Contains(at) {
				at = breakoutTurn.Start
			}
			for index := 1; index < len(changes) && changes[index].At < at; index++ {
				if changes[index].Speaker == participant {
					at = changes[index].At
				}
			}
		}
		if at < s.plan.End {
			s.scheduleTask(at, sendPacket)
		}
	}
	s.scheduleTask(at, sendPacket)
}

// scheduleScreenShares publishes the host's screen during each of the meeting's shares.
func (s *session) scheduleScreenShares() {
	shares := s.plan.Participant.Meeting.Screen.Intersect(s.plan.Interval)
	if len(shares) == 0 {
		return
	}
	media := s.loop.plan.Scenario.Media.GetScreen()
	config := NewEncoderConfig(&media)
	config.IsScreen = true
	encoder := synthetic.NewEncoder(config, s.seed+1)
	for _, share := range shares {
		var capturePicture func(now time.Duration)
		capturePicture = func(now time.Duration) {
			encoder.PublishPicture(now, s.engine)
			if share.Start += media.GetFrameInterval(); share.Start < share.End {
				s.scheduleTask(share.Start, capturePicture)
			}
		}
		s.scheduleTask(share.Start, func(now time.Duration) {
			s.engine.Change(now, signaling.Change{Screen: new(true)})
			capturePicture(now)
		})
		if share.End < s.plan.End {
			s.scheduleTask(share.End, func(now time.Duration) { s.engine.Change(now, signaling.Change{Screen: new(false)}) })
		}
	}
}
