// Package speaker ranks the audio sources of a meeting by loudness and detects the dominant speaker.
package speaker

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// LoudestCount is the number of selected sources: three for each viewer, which never hears itself.
const LoudestCount = 4

const (
	// smoothingTime is the time constant of a score. A shorter one follows coughs; a longer one delays a speaker change.
	smoothingTime = 250 * time.Millisecond
	// packetDuration is the audio that one packet is assumed to hold.
	packetDuration = 20 * time.Millisecond
	// noiseLevel, in -dBov, and anything quieter adds nothing to a score.
	noiseLevel = 65
	// dominantScore is the least score of a new dominant speaker: about 100 ms of speech at -35 dBov.
	dominantScore = 10
	// incumbentFactor is how much louder a source must be to replace a selected or dominant one.
	incumbentFactor = 1.4
	// rankingInterval limits the cost of ranking.
	rankingInterval = 40 * time.Millisecond
	// idleTimeout removes a source that has stopped sending. Opus sends every 400 ms during silence.
	idleTimeout = time.Second
)

type talker struct {
	sourceID       uint32
	score          float64
	lastPacketTime time.Duration
	// rank is the score at the last ranking, with the incumbent's advantage.
	rank float64
}

func (t *talker) computeScore(now time.Duration) float64 {
	return t.score * math.Exp(float64(t.lastPacketTime-now)/float64(smoothingTime))
}

// Selector holds the scores of one meeting. The zero value is ready for use.
type Selector struct {
	// Loudest has at most LoudestCount source IDs, loudest first.
	Loudest []uint32
	// Dominant is the source ID of the last dominant speaker, or zero before the first.
	Dominant uint32

	talkers         []talker
	nextRankingTime time.Duration
}

// ObservePacket records an audio packet with its level in -dBov. It reports
// whether the members of Loudest, or the last one of a full list, changed.
func (s *Selector) ObservePacket(now time.Duration, sourceID uint32, level uint8) bool {
	index := slices.IndexFunc(s.talkers, func(t talker) bool { return t.sourceID == sourceID })
	if index < 0 {
		index, s.talkers = len(s.talkers), append(s.talkers, talker{sourceID: sourceID, lastPacketTime: now})
		s.nextRankingTime = now
	}
	current := &s.talkers[index]
	loudness := float64(max(0, noiseLevel-int(level)))
	current.score = current.computeScore(now) + loudness*float64(packetDuration)/float64(smoothingTime)
	current.lastPacketTime = now
	if now < s.nextRankingTime {
		return false
	}
	s.nextRankingTime = now + rankingInterval
	s.talkers = slices.DeleteFunc(s.talkers, func(t talker) bool { return now-t.lastPacketTime > idleTimeout })
	s.updateDominant(now)
	return s.updateLoudest(now)
}

func (s *Selector) updateDominant(now time.Duration) {
	bestScore, bestSourceID := float64(dominantScore), s.Dominant
	for index := range s.talkers {
		score := s.talkers[index].computeScore(now)
		if s.talkers[index].sourceID == s.Dominant {
			score *= incumbentFactor
		}
		if score > bestScore {
			bestScore, bestSourceID = score, s.talkers[index].sourceID
		}
	}
	s.Dominant = bestSourceID
}

func (s *Selector) updateLoudest(now time.Duration) (changed bool) {
	for index := range s.talkers {
		current := &s.talkers[index]
		current.rank = current.computeScore(now)
		if position := slices.Index(s.Loudest, current.sourceID); position >= 0 && position < LoudestCount-1 {
			current.rank *= incumbentFactor
		}
	}
	slices.SortStableFunc(s.talkers, func(a, b talker) int { return cmp.Compare(b.rank, a.rank) })
	selected := s.talkers[:min(len(s.talkers), LoudestCount)]
	changed = len(selected) != len(s.Loudest) ||
		(len(selected) == LoudestCount && selected[LoudestCount-1].sourceID != s.Loudest[LoudestCount-1]) ||
		slices.ContainsFunc(selected, func(t talker) bool { return !slices.Contains(s.Loudest, t.sourceID) })
	s.Loudest = s.Loudest[:0]
	for _, current := range selected {
		s.Loudest = append(s.Loudest, current.sourceID)
	}
	return changed
}
