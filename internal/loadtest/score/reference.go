package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// noLayer is the reference layer of a tile that is outside the reference allocation.
const noLayer = -1

// phase is a period in which the viewer's tiles do not change.
type phase struct {
	interval
	// spans is in priority order.
	spans []*span
}

// span is one subscription: a period in which one source is due on the main tile or on a thumbnail.
type span struct {
	interval
	source   *viewer
	isMain   bool
	maxLayer int
	// reference is ascending and has the periods in which the tile is in the reference allocation
	// and its source is capturing.
	reference []layerPeriod
}

type layerPeriod struct {
	interval
	layer int
}

// minCertainTurn is the shortest speech that the servers must announce. They may take a shorter one for a cough.
const minCertainTurn = time.Second

func (m *meeting) hasSpeakerDetection() bool {
	return m.audioKbps != 0 && m.records.Group.MediaMode == scenario.MediaFull && !m.Run.IsFormat1
}

// listSpokenTurns returns the speaker changes that took place. A member that was refused has never spoken, so no server
// could announce it. A turn shorter than minCertainTurn counts if it was announced, or reached some client's main tile.
func (m *meeting) listSpokenTurns() (turns []scenario.SpeakerChange) {
	if !m.hasSpeakerDetection() {
		return nil
	}
	changes, previousSpeaker := m.records.SpeakerChanges, m.records.Members[0]
	for index, change := range changes {
		turnEnd := Never
		if index+1 < len(changes) {
			turnEnd = changes[index+1].At
		}
		for _, session := range change.Speaker.Sessions {
			speaker := m.findViewer(session.ID)
			speech := makeInterval(max(change.At, speaker.getConnectionTime()), min(turnEnd, speaker.GetActualEnd()))
			if duration := speech.GetDuration(); speaker.isAdmitted && duration > 0 &&
				(duration >= minCertainTurn || m.wasAnnounced(change.Speaker, speech.Start) || m.wasSelected(session.ID, speech.Start, previousSpeaker)) {
				turns = append(turns, scenario.SpeakerChange{At: max(change.At, speaker.listedAt), Speaker: change.Speaker})
				previousSpeaker = change.Speaker
			}
		}
	}
	return turns
}

// wasAnnounced reports whether the servers named speaker to some client within changeExclusion from start. No main tile
// shows that if the speaker's camera is off, or was on the main tiles already.
func (m *meeting) wasAnnounced(speaker *scenario.Participant, start time.Duration) bool {
	return slices.ContainsFunc(m.viewers, func(v *viewer) bool {
		return slices.ContainsFunc(v.SpeakerViews, func(view history.SpeakerView) bool {
			return view.ParticipantIndex == speaker.Index && makeInterval(start, start+changeExclusion).Contains(view.At)
		})
	})
}

// wasSelected reports whether some client subscribed to source as its main tile within changeExclusion from start.
// The client of previousSpeaker is no evidence: it shows another publisher without any speaker change. Nor is a
// client's first subscription, which shows the host until the client knows the speaker.
func (m *meeting) wasSelected(source history.SessionID, start time.Duration, previousSpeaker *scenario.Participant) bool {
	return slices.ContainsFunc(m.viewers, func(v *viewer) bool {
		return v.Participant != previousSpeaker && len(v.Subscriptions) > 0 && slices.ContainsFunc(v.Subscriptions[1:], func(subscription history.Subscription) bool {
			return makeInterval(start, start+changeExclusion).Contains(subscription.At) && len(subscription.Tiles) > 0 && subscription.Tiles[0].Source == source
		})
	})
}

// findSpeaker returns the speaker of the last spoken turn up to a time. Before the first turn, clients show the host.
// Without speaker detection it returns nil, which stands for the schedule.
func (m *meeting) findSpeaker(at time.Duration) *scenario.Participant {
	for _, turn := range slices.Backward(m.spokenTurns) {
		if turn.At <= at {
			return turn.Speaker
		}
	}
	if host := m.records.Members[0]; m.hasSpeakerDetection() && host.HasOpenMicrophone {
		return host
	}
	return nil
}

// buildSpans derives the tiles that the viewer is due, and their reference allocation.
func (v *viewer) buildSpans() {
	m := v.meeting
	for _, part := range splitInterval(makeInterval(v.scoredFrom, v.End), slices.Concat(m.changeTimes, v.Participant.PageChanges)) {
		current := phase{interval: part}
		for index, tile := range v.Participant.SelectTiles(part.Start, m.findSpeaker(part.Start), func(session *scenario.Session) bool {
			source := m.findViewer(session.ID)
			return source.listedAt <= part.Start && part.Start < source.GetActualEnd()
		}) {
			current.spans = append(current.spans, v.extendSpan(m.findViewer(tile.Source.ID), index == 0, tile.MaxLayer, part))
		}
		if last := len(v.phases) - 1; last >= 0 && slices.Equal(v.phases[last].spans, current.spans) {
			v.phases[last].End = part.End
		} else {
			v.phases = append(v.phases, current)
		}
	}
	v.visitAllocations(referenceWindow, func(part interval, spans []*span, layers []int) {
		for index, s := range spans {
			capturing := makeInterval(max(part.Start, s.source.admittedAt), part.End)
			if last := len(s.reference) - 1; last >= 0 && s.reference[last].End == capturing.Start && s.reference[last].layer == layers[index] {
				s.reference[last].End = capturing.End
			} else if layers[index] != noLayer && capturing.GetDuration() > 0 {
				s.reference = append(s.reference, layerPeriod{capturing, layers[index]})
			}
		}
	})
}

// extendSpan continues the tile's span of the previous phase through part, or starts a new span.
func (v *viewer) extendSpan(source *viewer, isMain bool, maxLayer int, part interval) *span {
	// A source starts again at a keyframe in its new room.
	if len(v.phases) > 0 && !v.meeting.records.Breakout.ChangesRoomsAt(part.Start) {
		for _, s := range v.phases[len(v.phases)-1].spans {
			if s.source == source && s.isMain == isMain && s.maxLayer == maxLayer {
				s.End = part.End
				return s
			}
		}
	}
	s := &span{interval: part, source: source, isMain: isMain, maxLayer: maxLayer}
	v.spans = append(v.spans, s)
	return s
}

// findSpans returns the tiles that are due at a time, in priority order.
func (v *viewer) findSpans(at time.Duration) []*span {
	if current := findLatest(v.phases, at, func(p *phase) time.Duration { return p.Start }); current != nil && current.Contains(at) {
		return current.spans
	}
	return nil
}

// visitAllocations calls visit, in time order, for each period with a constant allocation for the
// lowest capacities of the preceding window.
func (v *viewer) visitAllocations(window time.Duration, visit func(part interval, spans []*span, layers []int)) {
	for _, current := range v.phases {
		times := v.link.downlinkKbps.appendBreakpoints(slices.Clone(v.meeting.changeTimes), current.interval, window)
		if v.link.shared != nil {
			times = v.link.shared.fairShareKbps.appendBreakpoints(times, current.interval, window)
		}
		for _, s := range current.spans {
			times = s.source.link.uplinkKbps.appendBreakpoints(times, current.interval, window)
		}
		for _, part := range splitInterval(current.interval, times) {
			visit(part, current.spans, v.allocateLayers(current.spans, part.Start, window, v.link.getLowestDownlinkKbps(part.Start, window)))
		}
	}
}

// allocateLayers returns the reference layer of each tile: audio first, then the base layers in
// priority order, then the highest requested layers.
func (v *viewer) allocateLayers(spans []*span, at, window time.Duration, downlinkKbps float64) []int {
	videoKbps := v.meeting.videoKbps
	// The tolerance keeps a rounding error from rejecting a rate that fits exactly.
	budgetKbps := downlinkKbps*referenceCapacityShare - v.meeting.getPriorityKbps(v.Participant, at) + 1e-6
	layers := make([]int, len(spans))
	for index, s := range spans {
		if layers[index] = noLayer; budgetKbps >= videoKbps[0] && s.source.getUplinkLayer(at, window) != noLayer {
			layers[index] = 0
			budgetKbps -= videoKbps[0]
		}
	}
	for index, s := range spans {
		if layers[index] == noLayer || s.maxLayer == 0 {
			continue
		}
		layer := min(s.maxLayer, s.source.getUplinkLayer(at, window))
		for videoKbps[layer]-videoKbps[0] > budgetKbps && layer > 0 {
			layer--
		}
		layers[index] = layer
		budgetKbps -= videoKbps[layer] - videoKbps[0]
	}
	return layers
}

// getUplinkLayer returns the highest layer that the publisher's uplink admits to a reference.
func (v *viewer) getUplinkLayer(at, window time.Duration) int {
	budgetKbps := v.link.uplinkKbps.getLowest(at, window) * referenceCapacityShare
	if v.Participant.IsAudible(at) {
		budgetKbps -= v.meeting.audioKbps
	}
	if v.Participant.IsHost() && v.Participant.Meeting.Screen.Contains(at) {
		budgetKbps -= v.meeting.screenKbps
	}
	layer := len(v.meeting.videoKbps) - 1
	for layer > noLayer && v.meeting.uplinkKbps[layer] > budgetKbps {
		layer--
	}
	return layer
}

// getChangeTime returns when the subscription began: when it was due and its source was capturing.
func (s *span) getChangeTime() time.Duration { return max(s.Start, s.source.admittedAt) }

// getReferenceTime returns the time in which the tile is in the reference allocation.
func (s *span) getReferenceTime() intervals {
	periods := make([]interval, len(s.reference))
	for index, period := range s.reference {
		periods[index] = period.interval
	}
	return scenario.MergeIntervals(periods...)
}

// getLastCapture returns the last capture time whose render deadline is within the span.
func (v *viewer) getLastCapture(s *span) time.Duration {
	return s.End - renderDeadline - v.getPropagation(s.source, s.End)
}

// getSpanPictures returns the pictures that the span's tile can have displayed.
func (v *viewer) getSpanPictures(s *span) pictureList {
	if !s.isMain {
		return v.pictures[s.source.ID].selectCaptured(s.interval)
	}
	return slices.DeleteFunc(slices.Clone(v.mainPictures.selectCaptured(s.interval)), func(current picture) bool {
		return current.source != s.source.ID
	})
}

// listExclusions returns the time that the freeze and picture conditions exclude on one tile, and
// the time that the enhancement ratio excludes.
func (v *viewer) listExclusions(s *span) (forFreezes, forEnhancement intervals) {
	changedAt := s.getChangeTime()
	freezes := []interval{makeInterval(changedAt, changedAt+changeExclusion)}
	enhancement := []interval{makeInterval(changedAt, changedAt+subscriptionEnhancementExclusion)}
	// A change of the other tiles, or of the speaker's audio, affects this tile if it raises its reference.
	for index, period := range s.reference {
		if !slices.Contains(v.meeting.changeTimes, period.Start) && !slices.Contains(v.Participant.PageChanges, period.Start) {
			continue
		}
		isEntering := index == 0 || s.reference[index-1].End < period.Start
		if isEntering {
			freezes = append(freezes, makeInterval(period.Start, period.Start+changeExclusion))
		}
		if isEntering || s.reference[index-1].layer < period.layer {
			enhancement = append(enhancement, makeInterval(period.Start, period.Start+subscriptionEnhancementExclusion))
		}
	}
	for _, disturbance := range v.listDisturbances(s.source) {
		freezes = append(freezes, makeInterval(disturbance.Start, disturbance.End+changeExclusion))
		enhancement = append(enhancement, makeInterval(disturbance.Start, disturbance.End+capacityEnhancementExclusion))
	}
	for _, fault := range v.faults {
		freezes = append(freezes, fault.Exclusion)
		enhancement = append(enhancement, makeInterval(fault.At, fault.Exclusion.End+faultEnhancementExtension))
	}
	return scenario.MergeIntervals(freezes...), scenario.MergeIntervals(enhancement...)
}

// listDisturbances returns the capacity reductions and address changes on the path from source.
func (v *viewer) listDisturbances(source *viewer) []interval {
	return slices.Concat(v.listReductions(source), listAddressChanges(v.Participant), listAddressChanges(source.Participant))
}

// listReductions returns the times of the capacity reductions on the path from source. The viewer's
// uplink counts, because it carries the feedback. A falling ramp counts where it changes the reference.
func (v *viewer) listReductions(source *viewer) []interval {
	reductions := slices.Concat(v.link.reductions, v.link.uplinkKbps.listReductions(), source.link.uplinkKbps.listReductions())
	for _, change := range v.rampChanges {
		reductions = append(reductions, makeInterval(change.Start, change.Start))
	}
	if v.link.shared != nil {
		for _, change := range v.link.shared.changes {
			if change.isReduction && change.GetDuration() == 0 {
				reductions = append(reductions, change.interval)
			}
		}
	}
	return reductions
}
