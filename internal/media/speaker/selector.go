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
	// noiseLevel, in -dBov, and anything quieter is silence.
	noiseLevel = 65
	// speechLevel, in -dBov, and anything louder gives a teacher priority. It is above the noise of a classroom.
	speechLevel = 50
	// dominantScore is the least score of a new dominant speaker: about 100 ms of speech at -35 dBov.
	dominantScore = 10
	// minSpeechDuration is the least sound of a new dominant speaker. A cough or a dropped pen is shorter, and can have any score.
	minSpeechDuration = smoothingTime
	// incumbentScoreFactor is how much higher a score must be to replace the dominant speaker.
	incumbentScoreFactor = 1.4
	// dominantPowerFactor, 6 dB, replaces it for a source with a higher score. Otherwise a steady
	// noise that took the stage in a pause would keep it against speech that is up to 14 dB louder.
	dominantPowerFactor = 4
	// incumbentPowerFactor, 3 dB, is how much louder a source must be to replace a selected one.
	incumbentPowerFactor = 2
	// rankingInterval limits the cost of ranking.
	rankingInterval = 40 * time.Millisecond
	// holdTime is how long a source stays a candidate in silence, and a teacher keeps priority. It spans the pauses within speech.
	holdTime = time.Second
)

// The tiers of the ranking, highest last. Within a tier the power decides.
const (
	tierOrdinary = iota
	tierTeacher
	tierLoudest
)

type talker struct {
	sourceID uint32
	// score is the smoothed level above noiseLevel in dB, which favours sustained speech over a short, loud noise.
	// power is the smoothed power relative to full scale, which the pauses between words lower little.
	// Both have decayed until updateTime.
	score, power float64
	updateTime   time.Duration
	// soundEndTime and priorityEndTime are holdTime after the last sound, and after a teacher's last speech.
	soundEndTime, priorityEndTime time.Duration
	// speechDuration sums the sound that can reach dominantScore, since the last pause of holdTime in it. speechEndTime is holdTime after that sound.
	speechDuration, speechEndTime time.Duration
	// tier and rank are the results of the last ranking.
	tier int
	rank float64
}

func (t *talker) applyDecay(now time.Duration) {
	decay := math.Exp(float64(t.updateTime-now) / float64(smoothingTime))
	t.score, t.power, t.updateTime = t.score*decay, t.power*decay, now
}

// Selector holds the scores of one room. The zero value is ready for use.
type Selector struct {
	// Loudest has at most LoudestCount sources that are not silent: the loudest, the speaking teachers, then the others by loudness.
	Loudest []uint32
	// Dominant is the source ID of the last dominant speaker, or zero before the first.
	Dominant uint32
	// IsUndisputed means that Dominant would replace any other source, so every selector with the same input has chosen it.
	IsUndisputed bool

	talkers         []talker
	nextRankingTime time.Duration
}

// IsSound reports whether a packet with level, in -dBov, makes its source a candidate for Loudest.
func IsSound(level uint8) bool { return level < noiseLevel }

// ObservePacket records an audio packet with its level in -dBov. It reports
// whether Loudest changed.
func (s *Selector) ObservePacket(now time.Duration, sourceID uint32, level uint8, isTeacher bool) bool {
	if IsSound(level) {
		s.addSound(now, sourceID, level, isTeacher)
	}
	if now < s.nextRankingTime {
		return false
	}
	s.nextRankingTime = now + rankingInterval
	s.talkers = slices.DeleteFunc(s.talkers, func(t talker) bool { return now > t.soundEndTime })
	for index := range s.talkers {
		s.talkers[index].applyDecay(now)
	}
	s.updateDominant(now)
	return s.updateLoudest(now)
}

// RemoveSources forgets the sources that have left the room.
func (s *Selector) RemoveSources(hasLeft func(sourceID uint32) bool) {
	s.talkers = slices.DeleteFunc(s.talkers, func(t talker) bool { return hasLeft(t.sourceID) })
	s.Loudest = slices.DeleteFunc(s.Loudest, hasLeft)
	if hasLeft(s.Dominant) {
		s.Dominant = 0
	}
}

func (s *Selector) addSound(now time.Duration, sourceID uint32, level uint8, isTeacher bool) {
	const weight = float64(packetDuration) / float64(smoothingTime)
	index := slices.IndexFunc(s.talkers, func(t talker) bool { return t.sourceID == sourceID })
	if index < 0 {
		index, s.talkers = len(s.talkers), append(s.talkers, talker{sourceID: sourceID, updateTime: now})
		s.nextRankingTime = now
	}
	current := &s.talkers[index]
	current.applyDecay(now)
	current.score += weight * float64(noiseLevel-level)
	current.power += weight * math.Exp(-float64(level)*math.Ln10/10)
	current.soundEndTime = now + holdTime
	if level < noiseLevel-dominantScore {
		if now > current.speechEndTime {
			current.speechDuration = 0
		}
		current.speechDuration, current.speechEndTime = current.speechDuration+packetDuration, now+holdTime
	}
	if isTeacher && level <= speechLevel {
		if now >= current.priorityEndTime {
			s.nextRankingTime = now
		}
		current.priorityEndTime = now + holdTime
	}
}

func (s *Selector) updateDominant(now time.Duration) {
	var best, incumbent talker
	var secondScore float64
	for _, current := range s.talkers {
		secondScore = max(secondScore, min(current.score, best.score))
		if current.score > best.score {
			best = current
		}
		if current.sourceID == s.Dominant {
			incumbent = current
		}
	}
	isSustained := best.speechDuration >= minSpeechDuration && now <= best.speechEndTime
	if isSustained && best.score > dominantScore && (best.score > incumbentScoreFactor*incumbent.score || best.power > dominantPowerFactor*incumbent.power) {
		s.Dominant = best.sourceID
	}
	s.IsUndisputed = isSustained && best.score > max(dominantScore, incumbentScoreFactor*secondScore)
}

func (s *Selector) rankTalkers(now time.Duration) {
	var loudest *talker
	for index := range s.talkers {
		current := &s.talkers[index]
		current.tier, current.rank = tierOrdinary, current.power
		if now < current.priorityEndTime {
			current.tier = tierTeacher
		}
		if position := slices.Index(s.Loudest, current.sourceID); position >= 0 && position < LoudestCount-1 {
			current.rank *= incumbentPowerFactor
		}
		if loudest == nil || current.power > loudest.power {
			loudest = current
		}
	}
	if loudest != nil {
		loudest.tier = tierLoudest
	}
	slices.SortStableFunc(s.talkers, func(a, b talker) int { return cmp.Or(cmp.Compare(b.tier, a.tier), cmp.Compare(b.rank, a.rank)) })
}

func (s *Selector) updateLoudest(now time.Duration) (changed bool) {
	s.rankTalkers(now)
	selected := s.talkers[:min(len(s.talkers), LoudestCount)]
	changed = len(selected) != len(s.Loudest) ||
		(len(selected) == LoudestCount && selected[LoudestCount-1].sourceID != s.Loudest[LoudestCount-1]) ||
		slices.ContainsFunc(selected, func(t talker) bool { return !slices.Contains(s.Loudest, t.sourceID) })
	if !changed && !s.isOrderOutdated(selected) {
		return false
	}
	s.Loudest = s.Loudest[:0]
	for _, current := range selected {
		s.Loudest = append(s.Loudest, current.sourceID)
	}
	return true
}

// isOrderOutdated reports whether a member of selected, which has the members of Loudest, clearly outranks the one that
// has its index there. A viewer with few audio slots hears a prefix of Loudest, so similar sources must not alternate in it.
func (s *Selector) isOrderOutdated(selected []talker) bool {
	for _, incumbent := range selected {
		candidate := selected[slices.Index(s.Loudest, incumbent.sourceID)]
		isLouder := candidate.tier >= incumbent.tier && candidate.power > incumbentPowerFactor*incumbent.power
		if isLouder || candidate.tier == tierTeacher && incumbent.tier == tierOrdinary {
			return true
		}
	}
	return false
}
