package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// countAudioFrames counts, until horizon, the frames that the viewer is due of each scheduled
// speaker, and those of them that met their deadline. It omits turnStartExclusion of each turn, and listExclusions.
func (v *viewer) countAudioFrames(turnStartExclusion, horizon time.Duration, listExclusions func(speaker *viewer) intervals) (expectedCount, timelyCount int) {
	m := v.meeting
	if !v.isAdmitted || m.audioKbps == 0 || m.records.Group.MediaMode != scenario.MediaFull || m.Run.IsFormat1 {
		return 0, 0
	}
	turns := map[*scenario.Participant]intervals{}
	for index, change := range m.records.SpeakerChanges {
		turn := makeInterval(change.At+turnStartExclusion, horizon)
		if index+1 < len(m.records.SpeakerChanges) {
			turn.End = min(turn.End, m.records.SpeakerChanges[index+1].At)
		}
		if change.Speaker != v.Participant && turn.GetDuration() > 0 {
			turns[change.Speaker] = append(turns[change.Speaker], turn)
		}
	}
	v.addBreakoutTurn(turns, horizon)
	for participant, speech := range turns {
		for _, session := range participant.Sessions {
			if speaker := m.findViewer(session.ID); speaker.isAdmitted {
				speakerExpectedCount, speakerTimelyCount := v.countSpeakerFrames(speaker, speech.Subtract(listExclusions(speaker)))
				expectedCount, timelyCount = expectedCount+speakerExpectedCount, timelyCount+speakerTimelyCount
			}
		}
	}
	return expectedCount, timelyCount
}

func (v *viewer) countSpeakerFrames(speaker *viewer, speech intervals) (expectedCount, timelyCount int) {
	end := min(v.GetActualEnd(), speaker.GetActualEnd())
	speech = speech.Intersect(makeInterval(max(v.getConnectionTime(), speaker.getConnectionTime()), end-audioDeadline-v.getPropagation(speaker, end)))
	var timely []time.Duration
	for _, frame := range v.Audio[speaker.ID] {
		if frame.ArrivedAt <= frame.CapturedAt+audioDeadline+v.getPropagation(speaker, frame.CapturedAt) {
			timely = append(timely, frame.CapturedAt)
		}
	}
	slices.Sort(timely)
	timely = slices.Compact(timely)
	for _, period := range speech {
		frameCount := int(period.GetDuration() / scenario.AudioFrameInterval)
		expectedCount += frameCount
		timelyCount += min(frameCount, countWithin(timely, period))
	}
	return expectedCount, timelyCount
}

// getConnectionTime returns when the first transport connected, or the deadline for that.
func (v *viewer) getConnectionTime() time.Duration {
	deadline := max(v.scoredFrom+JoinDeadline, v.admittedAt)
	if len(v.ConnectedTransports) == 0 {
		return deadline
	}
	return min(deadline, v.ConnectedTransports[0].At)
}

// listPathExclusions returns the capture times that a new connection, a link too narrow for
// streamKbps, a capacity reduction or a fault excludes, at the viewer or at the source.
func (v *viewer) listPathExclusions(source *viewer, streamKbps float64) intervals {
	var exclusions []interval
	// A frame that was captured shortly before a disruption is still on its way.
	exclude := func(start, end time.Duration) {
		exclusions = append(exclusions, makeInterval(start-v.getPropagation(source, start), end))
	}
	for _, participant := range []*viewer{v, source} {
		for _, connected := range participant.ConnectedTransports {
			exclude(connected.At, connected.At+audioStartExclusion)
		}
		for _, change := range listAddressChanges(participant.Participant) {
			exclude(change.Start, change.Start+audioStartExclusion)
		}
	}
	for _, reduction := range v.listReductions(source) {
		exclude(reduction.Start, reduction.Start+changeExclusion)
	}
	capacities := []stepFunction{v.link.downlinkKbps, source.link.uplinkKbps}
	if v.link.shared != nil {
		capacities = append(capacities, v.link.shared.fairShareKbps)
	}
	for _, capacity := range capacities {
		for _, current := range capacity {
			if current.value*referenceCapacityShare < streamKbps {
				exclude(current.at, min(v.End, capacity.findNextStepTime(current.at))+audioStartExclusion)
			}
		}
	}
	for _, fault := range v.meeting.Faults {
		if v.hasOnMediaPath(fault) || fault.Type != scenario.FaultDelayLoadReports && source.isServedByTarget(fault, fault.Exclusion) {
			exclude(fault.At, fault.Exclusion.End)
		}
	}
	return scenario.MergeIntervals(exclusions...)
}
