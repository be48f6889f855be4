package keyframe

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// MaxTransferTime is the longest time that a keyframe may wait for a link and occupy it. A picture is
	// late after 400 ms, and from about 500 ms so many late ones follow that the tile freezes.
	MaxTransferTime = 450 * time.Millisecond
	// largeSizeRatio is the size of a large keyframe over the mean. A cursor selects its layers before it knows their size.
	largeSizeRatio = 1.5
	// maxMeanCount is the number of keyframes in the mean.
	maxMeanCount = 16
	// maxDeviationCount is the number of standard deviations that GetMaxBytes covers.
	maxDeviationCount = 4
	// initialVariation is the coefficient of variation that is assumed after the first keyframe.
	initialVariation = 0.5
)

// Sizes measures the keyframes of one source. The zero value is ready for use.
type Sizes struct {
	layers [signaling.LayerCount]struct{ newestBytes, meanBytes, meanSquare, meanCount float32 }
	kbps   [signaling.LayerCount]uint16
}

// StartKeyframe precedes the first packet of a keyframe.
func (s *Sizes) StartKeyframe() {
	for index := range s.layers {
		s.layers[index].newestBytes = 0
	}
}

// AddPacket counts a packet of the keyframe. It ignores a layer that no source has.
func (s *Sizes) AddPacket(layer, ipBytes int) {
	if layer < len(s.layers) {
		s.layers[layer].newestBytes += float32(ipBytes)
	}
}

// FinishKeyframe follows the last packet. isIndependent means that a viewer receives only one of the layers.
func (s *Sizes) FinishKeyframe(isIndependent bool) {
	var totalBytes float32
	for index := range s.layers {
		layer := &s.layers[index]
		if layer.newestBytes > 0 {
			layer.meanCount = min(layer.meanCount+1, maxMeanCount)
			layer.meanBytes += (layer.newestBytes - layer.meanBytes) / layer.meanCount
			layer.meanSquare += (layer.newestBytes*layer.newestBytes - layer.meanSquare) / layer.meanCount
		}
		if totalBytes += layer.meanBytes; isIndependent {
			totalBytes = layer.meanBytes
		}
		s.kbps[index] = uint16(min(totalBytes*largeSizeRatio*8/float32(MaxTransferTime.Milliseconds()), math.MaxUint16))
	}
}

// GetKbps returns for each layer the IP rate that delivers a large keyframe within MaxTransferTime.
func (s *Sizes) GetKbps() [signaling.LayerCount]uint16 { return s.kbps }

// GetMaxBytes returns for each layer, without the lower ones, an IP size that hardly any keyframe exceeds.
// It takes the sizes as log-normal.
func (s *Sizes) GetMaxBytes() (maxBytes [signaling.LayerCount]int32) {
	for index, layer := range s.layers {
		if layer.meanCount > 0 {
			variance := max(layer.meanSquare/(layer.meanBytes*layer.meanBytes)-1, 0)
			variation := math.Hypot(math.Sqrt(float64(variance)), initialVariation/float64(layer.meanCount))
			maxBytes[index] = int32(min(float64(layer.meanBytes)*math.Exp(maxDeviationCount*variation), math.MaxInt32))
		}
	}
	return maxBytes
}
