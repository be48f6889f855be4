package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

const (
	// videoSourceCount is the camera and the screen.
	videoSourceCount = 2
	// initialUplinkKbps is Chromium's start rate. Probes after the first keyframe measure the uplink.
	initialUplinkKbps = 300
	// maxQueueAge is the wait in the pacer after which a picture is useless to viewers and only delays a newer one.
	maxQueueAge = time.Second
	// maxQueuedBytes bounds the pacer's queue for an encoder that ignores EncoderTarget.QueueDelay.
	maxQueuedBytes = 4 << 20
	// minKeyframeTransferTime keeps EncoderTarget.MaxKeyframeBytes usable for an encoder when the pacer's queue is long.
	minKeyframeTransferTime = keyframe.MaxTransferTime / 3
)

// ErrPictureDiscarded means that no transport could take a picture. Follow EncoderTarget to avoid it.
var ErrPictureDiscarded = errors.New("client: picture discarded: no transport is connected, it needs a keyframe or its queue is full")

// publisherState is the part of publishing that outlives a transport.
type publisherState struct {
	sources [videoSourceCount]publishedSource
	// uplinkKbps is the latest estimate, with which an adopted transport starts.
	uplinkKbps int
}

type publishedSource struct {
	layerKbps          [signaling.LayerCount]int32
	demandedLayerCount int
}

func getVideoIndex(kind signaling.SourceKind) int { return int(kind - signaling.SourceCamera) }

func (m *mediaConnection) getPublisher() *publisherState {
	if m.publisher == nil {
		source := publishedSource{layerKbps: allocation.NominalRates.CumulativeKbps, demandedLayerCount: signaling.LayerCount}
		m.publisher = &publisherState{sources: [videoSourceCount]publishedSource{source, source}, uplinkKbps: initialUplinkKbps}
	}
	return m.publisher
}

func (m *mediaConnection) checkVideoSender(kind signaling.SourceKind) error {
	if kind == signaling.SourceMicrophone {
		return errors.New("client: the microphone is not a video source")
	}
	return m.config.checkSender(kind)
}

func (m *mediaConnection) applyLayerDemand(now time.Duration, demand signaling.LayerDemand) {
	if kind := demand.SourceID.GetKind(); m.checkVideoSender(kind) == nil {
		m.getPublisher().sources[getVideoIndex(kind)].demandedLayerCount = min(int(demand.LayerCount), signaling.LayerCount)
	}
	m.emitEvent(now, LayerDemandEvent{demand})
}

// SetLayerRates declares the cumulative IP rates of a video source's layers, from which
// EncoderTarget.LayerCount follows. The default fits payload rates of 150, 500 and 1,200 kbps.
func (e *Engine) SetLayerRates(kind signaling.SourceKind, cumulativeKbps [signaling.LayerCount]int32) error {
	if err := e.media.checkVideoSender(kind); err != nil {
		return err
	}
	if cumulativeKbps[0] <= 0 || !slices.IsSorted(cumulativeKbps[:]) {
		return fmt.Errorf("client: cumulativeKbps is %v, expected positive and increasing rates", cumulativeKbps)
	}
	e.media.getPublisher().sources[getVideoIndex(kind)].layerKbps = cumulativeKbps
	return nil
}

// GetEncoderTarget returns what the encoder of a video source should produce now. Call it before each picture.
func (e *Engine) GetEncoderTarget(now time.Duration, kind signaling.SourceKind) EncoderTarget {
	if e.media.checkVideoSender(kind) != nil {
		return EncoderTarget{}
	}
	index := getVideoIndex(kind)
	target := EncoderTarget{DemandedLayerCount: e.media.getPublisher().sources[index].demandedLayerCount, LayerCount: 1}
	transport := e.media.getConnectedTransport()
	if transport == nil {
		return target
	}
	target.Connected = true
	if transport.sender == nil && target.DemandedLayerCount == 0 {
		// An unwatched source may stay paused, and then never needs a sender's memory.
		target.KeyframeRequired, target.UplinkKbps = true, e.media.publisher.uplinkKbps
		return target
	}
	sender := transport.getSender(now)
	sender.discardStalePictures(now)
	sender.allocateLayers(now)
	stream := &sender.video[index]
	target.KeyframeRequired, target.KeyframeRequested = stream.layerCount == 0, stream.isKeyframeRequested
	target.LayerCount = max(int(sender.tiles[index].Layer), 0) + 1
	target.UplinkKbps = sender.controller.EstimateKbps()
	target.MaxKeyframeBytes = sender.computeMaxKeyframeBytes(now)
	target.QueueDelay = time.Duration(sender.queuedBytes*8) * time.Millisecond / time.Duration(target.UplinkKbps)
	target.QueueDelay = max(target.QueueDelay, stream.measureQueueAge(now))
	if stream.rateLimitKbps > 0 {
		target.UplinkKbps = min(target.UplinkKbps, stream.rateLimitKbps)
	}
	return target
}

// PublishPicture copies a picture of the camera or the screen into the pacer's queue.
func (e *Engine) PublishPicture(now time.Duration, kind signaling.SourceKind, picture *Picture) error {
	if err := e.media.checkVideoSender(kind); err != nil {
		return err
	}
	if count := len(picture.Frames); count == 0 || count > signaling.LayerCount ||
		slices.ContainsFunc(picture.Frames, func(frame []byte) bool { return len(frame) == 0 }) {
		return fmt.Errorf("client: Picture.Frames must have 1 to %d frames, none of them empty", signaling.LayerCount)
	}
	if e.environment.isClosed {
		return ErrClosed
	}
	index := getVideoIndex(kind)
	// During a planned move, a source changes to the new transport at its next keyframe.
	for _, transport := range slices.Backward(e.media.transports) {
		isStarted := transport.sender != nil && transport.sender.video[index].layerCount > 0
		if transport.state == TransportConnected && (picture.Keyframe || isStarted) {
			return transport.getSender(now).publishPicture(now, index, picture)
		}
	}
	return ErrPictureDiscarded
}

// PublishAudio sends an Opus frame at once, or discards it while no transport is connected.
func (e *Engine) PublishAudio(now time.Duration, frame AudioFrame) error {
	if err := e.environment.config.checkSender(signaling.SourceMicrophone); err != nil {
		return err
	}
	if len(frame.Data) == 0 || len(frame.Data) > e.environment.config.MaxPayloadBytes {
		return fmt.Errorf("client: AudioFrame.Data has %d bytes, expected 1 to %d", len(frame.Data), e.environment.config.MaxPayloadBytes)
	}
	if e.environment.isClosed {
		return ErrClosed
	}
	if transport := e.media.getConnectedTransport(); transport != nil {
		transport.getSender(now).publishAudio(now, frame)
	}
	return nil
}

// computeMaxKeyframeBytes returns the payload that the uplink carries in keyframe.MaxTransferTime beside the audio
// and the pacer's queue, behind which a keyframe waits.
func (s *sender) computeMaxKeyframeBytes(now time.Duration) int {
	videoKbps, payloadBytes := s.controller.GetProvenKbps(), s.transport.media.config.MaxPayloadBytes
	if s.audio.isActive(now) {
		videoKbps -= s.audioKbps
	}
	convertToBytes := func(duration time.Duration) int { return max(videoKbps, 1) * int(duration.Milliseconds()) / 8 }
	ipBytes := max(convertToBytes(keyframe.MaxTransferTime)-s.queuedBytes, convertToBytes(minKeyframeTransferTime))
	return ipBytes * payloadBytes / (payloadBytes + uplinkOverheadBytes)
}

// allocateLayers divides the uplink among the audio and the video sources that are being published.
func (s *sender) allocateLayers(now time.Duration) {
	publisher := s.transport.media.publisher
	var tiles [videoSourceCount]allocation.Tile
	for index, source := range publisher.sources {
		tiles[index] = allocation.Tile{
			Rates:    allocation.Rates{CumulativeKbps: source.layerKbps, TopLayer: signaling.LayerCount - 1},
			MaxLayer: int8(max(source.demandedLayerCount, 1) - 1),
			Layer:    s.tiles[index].Layer,
		}
		if !s.video[index].isActive(now) {
			// A paused source takes no bandwidth, and resumes with what it would get alone.
			alone := [1]allocation.Tile{tiles[index]}
			alone[0].Layer = alone[0].MaxLayer
			allocation.Allocate(alone[:], 0, s.controller.GetLimits(now))
			s.tiles[index], tiles[index].MaxLayer = alone[0], allocation.Suspended
		}
	}
	audioKbps := 0
	if s.audio.isActive(now) {
		audioKbps = s.audioKbps
	}
	limits := s.controller.GetLimits(now)
	if s.controller.DependsOnProtection(now) {
		// Each lost packet without a copy freezes all viewers, so enhancement layers leave room for one.
		limits = limits.CapEnhancement(int(float32(s.controller.EstimateKbps()) / (2 * copyHeadroom)))
	}
	result := allocation.Allocate(tiles[:], audioKbps, limits)
	s.controller.SetRates(result.AllocatedKbps, result.DemandKbps)
	for index, tile := range tiles {
		if tile.MaxLayer != allocation.Suspended {
			s.tiles[index] = tile
		}
	}
}
