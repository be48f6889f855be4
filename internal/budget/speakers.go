package budget

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// maxSpeakerExcess is the share by which the speakers' enhancement layers may exceed a limit of base costs.
// Publishers stop sending them within about 3 s, so the slack beyond the limit carries them only that long.
const maxSpeakerExcess = 0.1

// Speakers is the CPU time per second of receiving enhancement layers. The zero value has no meeting.
type Speakers struct {
	// reservedCPUTime is part of the committed base cost. requestedCPUTime follows the tiles, and exceeds it with breakout rooms or pinned members.
	reservedCPUTime, requestedCPUTime time.Duration
}

// AddMeeting adds a meeting. sourceLayers maps a source ID to the highest layer that a tile requests of it.
func (s *Speakers) AddMeeting(publishers Publishers, sourceLayers map[uint32]uint32) {
	s.reservedCPUTime += computeSpeakerCPUTime(publishers.Count)
	for _, layer := range sourceLayers {
		s.requestedCPUTime += computeEnhancementCPUTime(layer)
	}
}

// computeSpeakerCPUTime returns what a meeting with publisherCount publishers reserves for their enhancement layers.
func computeSpeakerCPUTime(publisherCount int) time.Duration {
	return time.Duration(min(publisherCount, SpeakerCount)) * computeEnhancementCPUTime(allocation.LayerCount-1)
}

func computeEnhancementCPUTime(topLayer uint32) time.Duration {
	return Work{ReceivedDatagrams: layerDatagramRates[topLayer] - thumbnailDatagramRate}.ComputeCPUTime()
}

// SetSpeakers replaces the speakers of all meetings, and updates IsBaseOnly.
func (b *Budget) SetSpeakers(speakers Speakers) {
	b.speakerCPUTime = speakers.reservedCPUTime
	share := baseCPUShare
	if b.isBaseOnly {
		share *= restorationShare
	}
	activeCPUTime := b.committed.Subtract(b.idle).Base.CPUTime - speakers.reservedCPUTime + speakers.requestedCPUTime
	b.isBaseOnly = speakers.requestedCPUTime > 0 && activeCPUTime > b.scaleSupply(b.base, share, 1).CPUTime
}

// IsBaseOnly reports whether the publishers must send only base layers, because receiving the others would exceed the base capacity.
func (b *Budget) IsBaseOnly() bool { return b.isBaseOnly }

// computeBaseLimit returns the limit of base costs for the given shares of the CPU and of the egress limit.
func (b *Budget) computeBaseLimit(cpuFactor, egressFactor float64) Resources {
	limit := b.scaleSupply(b.base, cpuFactor, egressFactor)
	limit.CPUTime += min(b.speakerCPUTime, time.Duration(maxSpeakerExcess*float64(limit.CPUTime)))
	return limit
}
