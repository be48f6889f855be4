package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// recoveryRendering is the uninterrupted rendering that ends a fault freeze.
	recoveryRendering = 2 * time.Second
	// moveMargin widens a planned move on both sides, to the publishers' moves and the last keyframe.
	moveMargin = 2 * time.Second
	// maxMoveDuration bounds a move whose old transport was never closed.
	maxMoveDuration = 10 * time.Second
)

// getMainTime returns the time in which some main tile is due and in the reference allocation.
func (v *viewer) getMainTime() intervals {
	var periods []interval
	for index, current := range v.phases {
		if len(current.spans) == 0 {
			continue
		}
		s := current.spans[0]
		bounds := current.interval
		if index+1 == len(v.phases) || len(v.phases[index+1].spans) == 0 {
			bounds.End = v.getLastCapture(s)
		}
		periods = append(periods, s.getReferenceTime().Intersect(bounds)...)
	}
	return scenario.MergeIntervals(periods...)
}

// measureFaultFreeze returns the total main-tile freeze from the fault until recovery. A viewer
// that is still frozen when its main tile ends, after the exclusion, has never recovered.
func (l pictureList) measureFaultFreeze(mainTime intervals, fault Fault) (freeze time.Duration, isMeasured bool) {
	mainTime = mainTime.Intersect(makeInterval(fault.At, Never))
	if len(mainTime) == 0 || mainTime[0].Start > fault.Exclusion.End {
		return 0, false
	}
	renderingSince, end := mainTime[0].Start, mainTime[len(mainTime)-1].End
	for _, gap := range l.findGaps(mainTime, freezeThreshold) {
		if mainTime.Intersect(makeInterval(renderingSince, gap.Start)).GetDuration() >= recoveryRendering {
			break
		}
		if gap.End == end && end > fault.Exclusion.End {
			return Never, true
		}
		freeze, renderingSince = freeze+gap.GetDuration(), gap.End
	}
	return freeze, true
}

// move is a planned change of one session's forwarder.
type move struct {
	// interval lasts from the new transport's answer until the old one was closed.
	interval
	oldForwarder uint64
}

func (v *viewer) listMoves() []move {
	var moves []move
	for index := 1; index < len(v.transports); index++ {
		if old, current := v.transports[index-1], v.transports[index]; current.IsPlanned && current.Forwarder != old.Forwarder {
			moves = append(moves, move{makeInterval(current.Start, max(current.Start, min(old.End, current.Start+maxMoveDuration))), old.Forwarder})
		}
	}
	return moves
}

func (m move) addMargins() interval { return makeInterval(m.Start-moveMargin, m.End+moveMargin) }

// measureMigrationFreeze returns the longest main-tile gap around the viewer's planned moves.
// Gaps that a subscription change or a link disturbance excludes are not the move's.
func (v *viewer) measureMigrationFreeze() (longest time.Duration, isMeasured bool) {
	moves := v.listMoves()
	for _, s := range v.spans {
		if !s.isMain || len(moves) == 0 {
			continue
		}
		exclusions := []interval{makeInterval(s.Start, s.getChangeTime()+changeExclusion), makeInterval(v.getLastCapture(s), Never)}
		for _, disturbance := range v.listDisturbances(s.source) {
			exclusions = append(exclusions, makeInterval(disturbance.Start, disturbance.End+changeExclusion))
		}
		scored := s.getReferenceTime().Subtract(scenario.MergeIntervals(exclusions...))
		for _, gap := range v.getSpanPictures(s).findGaps(scored, 1) {
			if slices.ContainsFunc(moves, func(m move) bool { return m.addMargins().Overlaps(gap) }) {
				longest, isMeasured = max(longest, gap.GetDuration()), true
			}
		}
	}
	return longest, isMeasured
}

// measureSpeakerSwitches returns, for each scheduled speaker change that gives the viewer a new
// main tile, the time until that tile rendered.
func (v *viewer) measureSpeakerSwitches() []time.Duration {
	var durations []time.Duration
	for _, s := range v.spans {
		isSwitch := slices.Contains(v.Participant.Meeting.SpeakerChanges, scenario.SpeakerChange{At: s.Start, Speaker: s.source.Participant})
		if !s.isMain || !isSwitch || s.Start < v.admittedAt || len(s.reference) == 0 || s.reference[0].Start != s.Start {
			continue
		}
		if renderedAt := v.getSpanPictures(s).findFirstRendered(s.Start); renderedAt != Never {
			durations = append(durations, renderedAt-s.Start)
		} else if s.reference[0].GetDuration() >= changeExclusion+renderDeadline {
			durations = append(durations, Never)
		}
	}
	return durations
}

// measureFirstFrame returns the time from the scheduled arrival, or from the scheduled start of the
// first publisher if that is later, to the first rendered picture of the main tile.
func (v *viewer) measureFirstFrame() (duration time.Duration, isMeasured bool) {
	s := v.findFirstMainSpan()
	if s == nil {
		return 0, false
	}
	start := s.reference[0].Start
	if start == s.getChangeTime() && !v.meeting.records.Breakout.ChangesRoomsAt(start) && (start == v.scoredFrom || !v.Participant.IsWatchingScreen(start-1)) {
		camera := s.source.Participant.Camera
		start = max(v.Start, camera[slices.IndexFunc(camera, func(period interval) bool { return period.Contains(s.Start) })].Start)
	}
	if renderedAt := v.mainPictures.findFirstRendered(0); renderedAt != Never {
		return max(0, renderedAt-start-v.listTimeWithoutSource(makeInterval(s.Start, renderedAt)).GetDuration()), true
	}
	return Never, v.getMainTime().GetDuration() >= JoinDeadline
}
