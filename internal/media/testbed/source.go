package testbed

import (
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

// The stream of scenarios/defaults.yaml.
const (
	pictureInterval    = time.Second / 30
	maxPayloadBytes    = 1170
	frameSizeVariation = 0.2
	keyframeSizeRatio  = 6

	// packetOverheadBytes is IPv4, UDP, the RTP header and the SRTP tag.
	packetOverheadBytes = 76

	audioInterval = 20 * time.Millisecond
	audioIPBytes  = 80 + packetOverheadBytes
	audioKbps     = audioIPBytes * 8 * 50 / 1000

	// keyframeRepayPictures is the time constant with which pictures shrink to compensate for a
	// keyframe, to no less than minDeltaShare.
	keyframeRepayPictures = 15
	minDeltaShare         = 0.3
)

// keyframeLatency is the publisher's round trip.
const keyframeLatency = 50 * time.Millisecond

var layerPayloadKbps = [allocation.LayerCount]float64{150, 350, 700}

type sourcePicture struct {
	captureTime  time.Duration
	isKeyframe   bool
	packetCounts [allocation.LayerCount]int
	packetBytes  [allocation.LayerCount]int
}

// source is a publisher together with its packet log on the forwarder.
type source struct {
	random          *rand.Rand
	requestLossRate float64
	meter           allocation.Meter
	// rates is the meter's result at the latest picture.
	rates allocation.Rates

	pictures     [128]sourcePicture
	pictureCount int
	nextCapture  time.Duration

	requests keyframe.Coalescer
	// keyframeDue is when a requested keyframe is encoded, or zero.
	lastKeyframe, keyframeDue time.Duration
	keyframeCount             int
	// debtPictures is the size above the mean, in pictures, that later pictures compensate.
	debtPictures float64
}

func newSource(random *rand.Rand, requestLossRate float64) *source {
	return &source{
		random: random, requestLossRate: requestLossRate, rates: allocation.NominalRates,
		nextCapture: time.Duration(random.Int64N(int64(pictureInterval))),
	}
}

func (s *source) getPicture(index int) *sourcePicture { return &s.pictures[index%len(s.pictures)] }

// pollRequests sends a due request. With a positive keyframeInterval, other viewers request keyframes too.
func (s *source) pollRequests(now, keyframeInterval time.Duration) {
	if keyframeInterval > 0 && now-s.lastKeyframe >= keyframeInterval-keyframeLatency {
		s.requests.RequestKeyframe(now, keyframe.PriorityUrgent)
	}
	if s.requests.PollRequest(now) && s.random.Float64() >= s.requestLossRate {
		s.keyframeDue = now + keyframeLatency
	}
}

// capturePicture appends a picture if one is due, and reports whether it did.
func (s *source) capturePicture(now time.Duration) bool {
	if now < s.nextCapture {
		return false
	}
	picture := s.getPicture(s.pictureCount)
	*picture = sourcePicture{captureTime: s.nextCapture, isKeyframe: s.keyframeDue != 0 && now >= s.keyframeDue}
	s.pictureCount++
	s.nextCapture += pictureInterval
	scale := max(1-s.debtPictures/keyframeRepayPictures, minDeltaShare)
	if picture.isKeyframe {
		scale, s.keyframeDue = keyframeSizeRatio, 0
		s.keyframeCount++
		s.lastKeyframe = now
		s.requests.ObserveKeyframe(now)
	}
	s.debtPictures += scale - 1
	for layer, kbps := range layerPayloadKbps {
		variation := max(1+frameSizeVariation*s.random.NormFloat64(), 0.2)
		payloadBytes := int(kbps * 125 * pictureInterval.Seconds() * scale * variation)
		count := (payloadBytes + maxPayloadBytes - 1) / maxPayloadBytes
		picture.packetCounts[layer], picture.packetBytes[layer] = count, payloadBytes/count+packetOverheadBytes
		s.meter.AddPacket(now, layer, count*picture.packetBytes[layer])
	}
	s.rates = s.meter.GetRates(now)
	return true
}
