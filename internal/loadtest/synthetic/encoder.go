package synthetic

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/opus"
)

const (
	// AudioFrameInterval is the duration of one audio frame.
	AudioFrameInterval = 20 * time.Millisecond
	// SilenceInterval is the time between two packets of Opus's discontinuous transmission.
	SilenceInterval = 400 * time.Millisecond
	// The audio levels of a speaker, of a noisy room and of a quiet one, in -dBov.
	speechLevel, noiseLevel, silenceLevel = 20, 55, 90

	// maxQueueDelay is the pacer backlog above which the encoder skips pictures, as a browser's does.
	maxQueueDelay = 300 * time.Millisecond
	// restartInterval is the pause after which the encoder starts again with a keyframe.
	restartInterval = time.Second
	// unwatchedLayerInterval is the least time after a keyframe until another one only to drop unwatched layers.
	unwatchedLayerInterval = 2 * time.Second
	// oversizedKeyframeInterval lets the viewers drain a keyframe that was too large for all its layers, before another restores them.
	oversizedKeyframeInterval = time.Second
	// repaymentDuration is the time over which delta frames make up for a keyframe's excess.
	repaymentDuration = 500 * time.Millisecond
	// minDeltaShare is the smallest mean size of a delta frame, as a share of the layer's mean.
	minDeltaShare = 0.3
	// uplinkOverheadBytes is the IPv4, UDP, RTP, SRTP and descriptor overhead of a published packet.
	uplinkOverheadBytes = 28 + 24 + 16 + 5

	pictureWidth, pictureHeight = 1280, 720
)

// temporalPattern is the period of Chromium's three temporal layers, from a keyframe on. sizeRatio is relative to a mean picture.
var temporalPattern = [...]struct {
	layer, referenceDistance uint8
	sizeRatio                float64
}{{0, 4, 2.16}, {2, 1, 0.58}, {1, 2, 0.68}, {2, 1, 0.58}}

// Config is the media section of a scenario.
type Config struct {
	// CumulativeLayerKbps has the payload rates of up to signaling.LayerCount layers.
	CumulativeLayerKbps []float64
	FrameRate           float64
	// MaxPayloadBytes must equal client.Config.MaxPayloadBytes.
	MaxPayloadBytes int
	// FrameSizeVariation is the coefficient of variation of frame sizes.
	FrameSizeVariation float64
	// KeyframeSizeRatio is the size of a keyframe in mean frames.
	KeyframeSizeRatio float64
	// PeriodicKeyframeInterval is zero for keyframes on request only.
	PeriodicKeyframeInterval time.Duration
	// MinKeyframeInterval delays a requested keyframe.
	MinKeyframeInterval time.Duration
	AudioKbps           float64
	// PauseWhenUnwatched sends no picture while nobody watches. Otherwise the base layer continues.
	PauseWhenUnwatched bool
	// IsScreen publishes the pictures as the screen instead of the camera.
	IsScreen bool
	// IsKSVC makes the layers refer to each other only in keyframes.
	IsKSVC bool
	// HasTemporalLayers makes the pictures follow temporalPattern.
	HasTemporalLayers bool
}

// Session is the part of client.Engine that an Encoder uses.
type Session interface {
	GetMemberIndex() uint32
	SetLayerRates(kind signaling.SourceKind, cumulativeKbps [signaling.LayerCount]int32) error
	GetEncoderTarget(now time.Duration, kind signaling.SourceKind) client.EncoderTarget
	PublishPicture(now time.Duration, kind signaling.SourceKind, picture *client.Picture) error
	PublishAudio(now time.Duration, frame client.AudioFrame) error
}

// PictureInfo is the sender's record of a published picture.
type PictureInfo struct {
	CaptureTime time.Duration
	Number      uint32
	Keyframe    bool
	LayerCount  int
	// ReferenceDistance is that of the Stamp.
	ReferenceDistance uint8
	patternIndex      int
	// LayerBytes has the payload size of each layer, without descriptors.
	LayerBytes [signaling.LayerCount]int
}

// Encoder is the camera and microphone of one session.
type Encoder struct {
	config Config
	random *rand.Rand
	// meanBytes is the mean frame size of each layer, and excessBytes what it has sent above that.
	meanBytes, excessBytes [signaling.LayerCount]float64
	layerKbps              [signaling.LayerCount]int32
	previous               PictureInfo
	lastKeyframeTime       time.Duration
	// oversizedKeyframeEnd is the time from which the layers that a keyframe has lost may return.
	oversizedKeyframeEnd time.Duration
	audioFrameCount      uint32
	audioTimestamp       uint32
}

// NewEncoder returns an encoder whose frame sizes follow from seed.
func NewEncoder(config Config, seed uint64) *Encoder {
	encoder := &Encoder{config: config, random: rand.New(rand.NewPCG(seed, 0))}
	var lowerKbps, totalKbps float64
	for layer := range signaling.LayerCount {
		if layer < len(config.CumulativeLayerKbps) {
			meanBytes := (config.CumulativeLayerKbps[layer] - lowerKbps) * 1000 / 8 / config.FrameRate
			packetCount := client.SplitFrame(int(meanBytes), config.MaxPayloadBytes, false).PacketCount
			encoder.meanBytes[layer], lowerKbps = meanBytes, config.CumulativeLayerKbps[layer]
			totalKbps += (meanBytes + float64(packetCount*uplinkOverheadBytes)) * 8 * config.FrameRate / 1000
		}
		encoder.layerKbps[layer] = int32(math.Ceil(totalKbps))
	}
	return encoder
}

// PublishPicture captures a picture at time now and publishes it as the session's camera or screen.
// Call it FrameRate times per second. It returns false if it skips the picture.
func (e *Encoder) PublishPicture(now time.Duration, session Session) (PictureInfo, bool) {
	kind := signaling.SourceCamera
	if e.config.IsScreen {
		kind = signaling.SourceScreen
	}
	if session.SetLayerRates(kind, e.layerKbps) != nil {
		return PictureInfo{}, false
	}
	target := session.GetEncoderTarget(now, kind)
	if !target.Connected || target.QueueDelay > maxQueueDelay || e.config.PauseWhenUnwatched && target.DemandedLayerCount == 0 {
		return PictureInfo{}, false
	}
	target.MaxKeyframeBytes = cmp.Or(target.MaxKeyframeBytes, math.MaxInt)
	info := PictureInfo{CaptureTime: now, Number: e.previous.Number + 1, LayerCount: e.previous.LayerCount}
	if layerCount := e.selectLayerCount(target); e.isKeyframeDue(now, target, layerCount) {
		info.Keyframe, info.LayerCount = true, layerCount
	}
	if e.config.HasTemporalLayers {
		if !info.Keyframe {
			info.patternIndex = (e.previous.patternIndex + 1) % len(temporalPattern)
		}
		info.ReferenceDistance = temporalPattern[info.patternIndex].referenceDistance
	}
	e.drawPicture(&info, target.MaxKeyframeBytes)
	scratch := scratchPictures.Get().(*scratchPicture)
	defer scratchPictures.Put(scratch)
	if session.PublishPicture(now, kind, e.encodePicture(scratch, &info, session.GetMemberIndex())) != nil {
		return PictureInfo{}, false
	}
	e.previous = info
	if info.Keyframe {
		e.lastKeyframeTime = now
	}
	return info, true
}

// selectLayerCount returns the number of layers for the next keyframe. It adds none whose mean keyframe is too large.
func (e *Encoder) selectLayerCount(target client.EncoderTarget) int {
	layerCount := min(target.LayerCount, len(e.config.CumulativeLayerKbps))
	for ; layerCount > max(e.previous.LayerCount, 1); layerCount-- {
		if e.config.CumulativeLayerKbps[layerCount-1]*1000/8/e.config.FrameRate*e.config.KeyframeSizeRatio <= float64(target.MaxKeyframeBytes) {
			break
		}
	}
	return layerCount
}

// drawPicture sets the size of each layer. A keyframe loses the upper layers that exceed maxKeyframeBytes. A
// browser's encoder would quantize it more coarsely, but the scenario fixes the sizes.
func (e *Encoder) drawPicture(info *PictureInfo, maxKeyframeBytes int) {
	pictureBytes, sizeRatio := 0, 1.0
	if e.config.HasTemporalLayers {
		sizeRatio = temporalPattern[info.patternIndex].sizeRatio
	}
	for layer := range info.LayerCount {
		frameBytes, meanBytes := e.drawFrameBytes(layer, info.Keyframe, sizeRatio), e.meanBytes[layer]
		if pictureBytes += frameBytes; info.Keyframe && layer > 0 && pictureBytes > maxKeyframeBytes {
			info.LayerCount, e.oversizedKeyframeEnd = layer, info.CaptureTime+oversizedKeyframeInterval
			return
		}
		// An encoder's buffer is finite: it forgets an excess of more than one second.
		info.LayerBytes[layer], e.excessBytes[layer] = frameBytes, min(e.excessBytes[layer]+float64(frameBytes)-meanBytes*sizeRatio, meanBytes*e.config.FrameRate)
	}
}

// isKeyframeDue also decides when the number of layers becomes layerCount, which only a keyframe may change.
func (e *Encoder) isKeyframeDue(now time.Duration, target client.EncoderTarget, layerCount int) bool {
	age, period := now-e.lastKeyframeTime, e.config.PeriodicKeyframeInterval
	switch {
	case target.KeyframeRequired || e.previous.Number == 0 || now-e.previous.CaptureTime >= restartInterval:
		return true
	case age < e.config.MinKeyframeInterval:
		return false
	case target.KeyframeRequested || period > 0 && age >= period:
		return true
	case layerCount < e.previous.LayerCount && layerCount >= target.DemandedLayerCount:
		return age >= unwatchedLayerInterval
	}
	return layerCount < e.previous.LayerCount || layerCount > e.previous.LayerCount && now >= e.oversizedKeyframeEnd
}

// drawFrameBytes returns a log-normal frame size. Delta frames repay the excess of earlier frames.
func (e *Encoder) drawFrameBytes(layer int, isKeyframe bool, sizeRatio float64) int {
	meanBytes := e.meanBytes[layer]
	expectedBytes := meanBytes * e.config.KeyframeSizeRatio
	if !isKeyframe {
		repaymentBytes := e.excessBytes[layer] / max(repaymentDuration.Seconds()*e.config.FrameRate, 1)
		expectedBytes = max(meanBytes-repaymentBytes, meanBytes*minDeltaShare) * sizeRatio
	}
	variance := math.Log1p(e.config.FrameSizeVariation * e.config.FrameSizeVariation)
	return max(int(expectedBytes*math.Exp(e.random.NormFloat64()*math.Sqrt(variance)-variance/2)+0.5), StampBytes)
}

// scratchPicture is shared among encoders, because the engine copies what it publishes.
type scratchPicture struct {
	picture client.Picture
	buffers [signaling.LayerCount][]byte
}

var scratchPictures = sync.Pool{New: func() any { return new(scratchPicture) }}

// resizeBuffer returns size bytes of a buffer. Their content is left from earlier frames.
func (s *scratchPicture) resizeBuffer(index, size int) []byte {
	if cap(s.buffers[index]) < size {
		s.buffers[index] = make([]byte, size, 2*size)
	}
	s.buffers[index] = s.buffers[index][:size]
	return s.buffers[index]
}

func (e *Encoder) encodePicture(scratch *scratchPicture, info *PictureInfo, memberIndex uint32) *client.Picture {
	for layer := range info.LayerCount {
		frame := scratch.resizeBuffer(layer, info.LayerBytes[layer])
		split := client.SplitFrame(len(frame), e.config.MaxPayloadBytes, info.Keyframe)
		stamp := Stamp{
			CaptureTime: info.CaptureTime, Number: info.Number, MemberIndex: memberIndex, PacketCount: uint16(split.PacketCount),
			Layer: uint8(layer), SentLayerCount: uint8(info.LayerCount), Keyframe: info.Keyframe, Independent: e.config.IsKSVC && !info.Keyframe,
			ReferenceDistance: info.ReferenceDistance,
		}
		for index := range split.PacketCount {
			start, end := split.GetRange(index)
			stamp.PacketIndex = uint16(index)
			stamp.writeTo(frame[start:end])
		}
	}
	scratch.picture = client.Picture{
		Frames:            scratch.buffers[:info.LayerCount],
		Timestamp:         uint32(info.CaptureTime.Microseconds() * 9 / 100),
		Keyframe:          info.Keyframe,
		KSVC:              e.config.IsKSVC,
		TemporalLayer:     temporalPattern[info.patternIndex].layer,
		ReferenceDistance: info.ReferenceDistance,
		Width:             pictureWidth,
		Height:            pictureHeight,
	}
	return &scratch.picture
}

// PublishAudio publishes one frame of speech. Call it every AudioFrameInterval while the member
// speaks. It returns false if the scenario has no audio or the session has no microphone.
func (e *Encoder) PublishAudio(now time.Duration, session Session) bool {
	return e.publishSound(now, session, speechLevel)
}

// PublishNoise is PublishAudio for an open microphone in a noisy room.
func (e *Encoder) PublishNoise(now time.Duration, session Session) bool {
	return e.publishSound(now, session, noiseLevel)
}

// PublishSilence publishes a packet without a frame. Call it every SilenceInterval while an open microphone is silent.
func (e *Encoder) PublishSilence(now time.Duration, session Session) bool {
	frame := client.AudioFrame{Data: []byte{opus.SpeechTOC}, Timestamp: e.advanceAudioTimestamp(now), Level: silenceLevel}
	return session.PublishAudio(now, frame) == nil
}

func (e *Encoder) publishSound(now time.Duration, session Session, level uint8) bool {
	if e.config.AudioKbps <= 0 {
		return false
	}
	scratch := scratchPictures.Get().(*scratchPicture)
	defer scratchPictures.Put(scratch)
	data := scratch.resizeBuffer(0, max(int(e.config.AudioKbps*1000/8*AudioFrameInterval.Seconds()), 1+StampBytes))
	e.audioFrameCount++
	stamp := Stamp{CaptureTime: now, Number: e.audioFrameCount, MemberIndex: session.GetMemberIndex(), PacketCount: 1, SentLayerCount: 1}
	data[0] = opus.SpeechTOC
	stamp.writeTo(data[1:])
	frame := client.AudioFrame{Data: data, Timestamp: e.advanceAudioTimestamp(now), Level: level}
	return session.PublishAudio(now, frame) == nil
}

// advanceAudioTimestamp returns the next frame's timestamp. It counts samples, so only a pause changes its step.
func (e *Encoder) advanceAudioTimestamp(now time.Duration) uint32 {
	isFirst := e.audioTimestamp == 0
	e.audioTimestamp += opus.FrameTicks
	if clock := uint32(now.Microseconds() * 48 / 1000); isFirst || int32(clock-e.audioTimestamp) > opus.FrameTicks {
		e.audioTimestamp = clock
	}
	return e.audioTimestamp
}
