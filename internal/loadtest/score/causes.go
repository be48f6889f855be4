package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// congestedQueueDelay is the delay in an access link's queue, or of a generator loop, that explains a freeze.
	congestedQueueDelay = 100 * time.Millisecond
	// maxLossFreeze is the longest freeze that random loss, an oversized keyframe or a past queue explains.
	maxLossFreeze = 2 * time.Second
	// hiddenOnset is how long before a scored freeze its cause can lie, because an exclusion may hide the gap's start.
	hiddenOnset = changeExclusion + time.Second
)

// UnexplainedFreeze is a freeze of a reference tile that neither the media's own links nor a
// planned move explain.
type UnexplainedFreeze struct {
	Freeze
	Session history.SessionID
	// Forwarders names those of the viewer and of the source.
	Forwarders []string
	// IndirectCause names a possible cause other than server load, or is empty.
	// With such a cause, the freeze breaks the overload promise only if one of its forwarders was loaded.
	IndirectCause string
	// IsSuspended means that the forwarder announced the tile's suspension.
	IsSuspended bool
	// IsDegradedInOrder means that the viewer had lost its forwarder, and was told that the tile is withheld for overload.
	IsDegradedInOrder bool
	// IsSourceFaulted means that a target of an earlier fault served the source, even if the tile
	// appeared only afterwards.
	IsSourceFaulted bool
	// Context describes the meeting, the link, the pictures and recent changes, for diagnosis.
	Context string
}

// listUnexplainedFreezes adds each of the other freezes to explainedCounts, under the name of its cause.
func (v *viewer) listUnexplainedFreezes(freezes []Freeze, explainedCounts map[string]int) []UnexplainedFreeze {
	var unexplained []UnexplainedFreeze
	for _, freeze := range freezes {
		// The promise covers admitted viewers. A slow admission is not a lost base layer.
		if freeze.Start = max(freeze.Start, v.admittedAt+changeExclusion); freeze.GetDuration() < freezeThreshold {
			continue
		}
		source := v.meeting.findViewer(freeze.Source)
		if cause := v.findDirectCause(source, freeze); cause != "" {
			explainedCounts[cause]++
			continue
		}
		var forwarders []string
		for _, transport := range slices.Concat(v.transports, source.transports) {
			if name := v.meeting.forwarders[transport.Forwarder].Name; transport.Overlaps(freeze.Interval) && !slices.Contains(forwarders, name) {
				forwarders = append(forwarders, name)
			}
		}
		unexplained = append(unexplained, UnexplainedFreeze{
			Freeze: freeze, Session: v.ID, Forwarders: forwarders, IsSuspended: v.isSuspended(source.ID, (freeze.Start+freeze.End)/2),
			IsSourceFaulted: slices.ContainsFunc(v.meeting.Faults, func(fault Fault) bool {
				return fault.Type != scenario.FaultDelayLoadReports && fault.At <= freeze.Start && source.isServedByTarget(fault, makeInterval(fault.At, freeze.End))
			}),
			IndirectCause: v.findIndirectCause(source, freeze), IsDegradedInOrder: v.isDegradedInOrder(source, freeze),
			Context: v.describeFreezeContext(source, freeze),
		})
	}
	return unexplained
}

// findDirectCause returns the name of a cause that explains freeze at any server load, or "".
func (v *viewer) findDirectCause(source *viewer, freeze Freeze) string {
	switch {
	case v.isExplainedByLinks(v, source, source, freeze.Interval):
		return "media link"
	case v.isLostInFlight(source, freeze.Interval):
		return "forwarder lost in flight"
	case slices.ContainsFunc(append(v.listMoves(), source.listMoves()...), func(m move) bool { return m.addMargins().Contains(freeze.Start) && m.addMargins().Contains(freeze.End) }):
		return "planned move"
	case v.isUnsubscribedUntilKeyframe(source, freeze), v.isRenderedAsThumbnail(freeze):
		return "client's subscription"
	}
	return ""
}

// findIndirectCause returns the name of a cause that explains freeze unless a forwarder was loaded, or "".
func (v *viewer) findIndirectCause(source *viewer, freeze Freeze) string {
	gap, onset := makeInterval(v.findGapStart(freeze), freeze.End), makeInterval(freeze.Start, freeze.Start+renderDeadline)
	switch {
	case v.isExplainedByLinks(source, v, source, freeze.Interval):
		return "feedback link"
	case v.isExplainedByLinks(v, source, source, gap),
		gap.Start < freeze.Start && freeze.GetDuration() <= maxLossFreeze && hasLinkSample(v, source, makeInterval(gap.Start-hiddenOnset, freeze.Start), isCongested):
		return "media link during an exclusion"
	case v.isExplainedByFault(source, freeze):
		return "fault"
	case v.isExplainedBySubscription(source, freeze):
		return "client's subscription"
	case v.isDisturbedInFlight(source, freeze.Start):
		return "link change in flight"
	case v.hasOversizedKeyframe(source, freeze.Interval):
		return "oversized keyframe"
	case v.isDisplacedByRecoveredTile(freeze), v.isDisplacedByUnheardSpeaker(freeze):
		return "displaced tile"
	case v.meeting.generatorStalls[v.FileName].Overlaps(onset), v.meeting.generatorStalls[source.FileName].Overlaps(onset):
		return "generator stall"
	}
	return ""
}

// hasLinkSample reports whether a sample of receiver's downlink or sender's uplink within period matches.
func hasLinkSample(receiver, sender *viewer, period interval, matches func(history.LinkCounters) bool) bool {
	return slices.ContainsFunc(receiver.LinkSamples, func(sample history.LinkSample) bool { return sample.Overlaps(period) && matches(sample.Downlink) }) ||
		slices.ContainsFunc(sender.LinkSamples, func(sample history.LinkSample) bool { return sample.Overlaps(period) && matches(sample.Uplink) })
}

func isCongested(counters history.LinkCounters) bool {
	return counters.DroppedPacketCount > 0 || counters.MaxQueueDelay >= congestedQueueDelay
}

// isCongestedThroughout reports whether receiver's downlink or sender's uplink had a queue in each maxLossFreeze of the
// freeze. For a shorter freeze, that time ends with it.
func isCongestedThroughout(receiver, sender *viewer, freeze interval) bool {
	for end := freeze.End; end == freeze.End || end-maxLossFreeze >= freeze.Start; end -= freezeThreshold {
		if !hasLinkSample(receiver, sender, makeInterval(end-maxLossFreeze, end), isCongested) {
			return false
		}
	}
	return true
}

// isExplainedByLinks reports whether a queue on receiver's downlink or sender's uplink throughout the
// freeze, or a random loss there at the start of a short freeze, can have frozen the tile of source.
// Most home links lose a packet every few seconds.
func (v *viewer) isExplainedByLinks(receiver, sender, source *viewer, freeze interval) bool {
	if isCongestedThroughout(receiver, sender, freeze) {
		return true
	}
	earliestStart := freeze.Start - hiddenOnset
	onset := makeInterval(earliestStart, freeze.Start+renderDeadline)
	for _, current := range v.pictures[source.ID].selectCaptured(makeInterval(earliestStart, freeze.Start+1)) {
		if current.isRendered {
			onset.Start = current.capturedAt
		}
	}
	return freeze.GetDuration() <= maxLossFreeze && hasLinkSample(receiver, sender, onset, func(counters history.LinkCounters) bool { return counters.LostPacketCount > 0 })
}

// getFirstDeadline returns the deadline of the first picture that a freeze from start lacks.
func (v *viewer) getFirstDeadline(source *viewer, start time.Duration) time.Duration {
	return start + v.meeting.Plan.Scenario.Media.GetFrameInterval() + renderDeadline + v.getPropagation(source, start)
}

// isDisturbedInFlight reports whether a capacity reduction or an address change precedes the first deadline
// of a freeze from start. The exclusion of such a change covers only later captures.
func (v *viewer) isDisturbedInFlight(source *viewer, start time.Duration) bool {
	deadline := v.getFirstDeadline(source, start)
	return slices.ContainsFunc(v.listDisturbances(source), func(disturbance interval) bool { return makeInterval(start, deadline).Contains(disturbance.Start) })
}

// isLostInFlight reports whether a forwarder of the viewer or of source was killed or paused after the
// capture and before the deadline of every picture that freeze lacks. However loaded it was, none was late yet.
func (v *viewer) isLostInFlight(source *viewer, freeze interval) bool {
	return slices.ContainsFunc(v.meeting.Faults, func(fault Fault) bool {
		period := makeInterval(fault.At, fault.At+time.Millisecond)
		return (fault.Type == scenario.FaultKill || fault.Type == scenario.FaultPause) && makeInterval(freeze.End, v.getFirstDeadline(source, freeze.Start)).Contains(fault.At) &&
			(v.isServedByTarget(fault, period) || source.isServedByTarget(fault, period))
	})
}

// hasOversizedKeyframe reports whether a short freeze starts with a keyframe whose base layer needs more than renderDeadline
// on the source's uplink or the viewer's downlink. A sender's pacer keeps that wait out of the link's queue.
func (v *viewer) hasOversizedKeyframe(source *viewer, freeze interval) bool {
	linkKbps := min(source.link.uplinkKbps.getValue(freeze.Start), v.link.physicalKbps.getValue(freeze.Start)-v.meeting.getPriorityKbps(v.Participant, freeze.Start))
	onset := makeInterval(freeze.Start, freeze.Start+v.meeting.Plan.Scenario.Media.GetFrameInterval()+freezeThreshold)
	return freeze.GetDuration() <= maxLossFreeze && slices.ContainsFunc(source.SentPictures, func(sent history.SentPicture) bool {
		return sent.IsKeyframe && onset.Contains(sent.CapturedAt) && float64(sent.BaseBytes)*8/1000 > linkKbps*renderDeadline.Seconds()
	})
}

// findGapStart returns the capture time of the tile's last rendered picture before the freeze, which is
// earlier than the freeze if an exclusion hides its start.
func (v *viewer) findGapStart(freeze Freeze) time.Duration {
	start := freeze.Start
	for _, s := range v.findSpans(freeze.Start) {
		if s.source.ID == freeze.Source {
			start = s.Start
		}
	}
	for _, current := range slices.Backward(v.pictures[freeze.Source].selectCaptured(makeInterval(start, freeze.Start+1))) {
		if current.isRendered {
			return current.capturedAt
		}
	}
	return start
}

// isExplainedBySubscription reports whether the client itself dropped the tile while it followed a
// scheduled change. That happens if it learns of a new camera before it learns of the new speaker.
// The freeze can start after that subscription, which takes time to reach the forwarder, or with a picture in flight.
func (v *viewer) isExplainedBySubscription(source *viewer, freeze Freeze) bool {
	return slices.ContainsFunc(v.Subscriptions, func(subscription history.Subscription) bool {
		return v.dropsTileAtChange(&subscription, source, freeze)
	})
}

// dropsTileAtChange reports whether subscription omits the frozen tile before any of its pictures is late,
// and follows a scheduled change whose exclusion outlasts freeze.
func (v *viewer) dropsTileAtChange(subscription *history.Subscription, source *viewer, freeze Freeze) bool {
	return subscription.At < min(freeze.End, v.getFirstDeadline(source, freeze.Start)) && !hasTile(subscription, freeze.Source) &&
		slices.ContainsFunc(v.meeting.changeTimes, func(at time.Duration) bool { return at <= subscription.At && freeze.End-changeExclusion <= at })
}

// isUnsubscribedUntilKeyframe is isExplainedBySubscription for a freeze that starts before the client
// requests the tile again, and in which the forwarder has skipped no later keyframe.
func (v *viewer) isUnsubscribedUntilKeyframe(source *viewer, freeze Freeze) bool {
	isDropped := false
	for index := range v.Subscriptions {
		switch subscription := &v.Subscriptions[index]; {
		case !hasTile(subscription, freeze.Source):
			isDropped = isDropped || v.dropsTileAtChange(subscription, source, freeze)
		case isDropped && subscription.At > freeze.Start:
			return !slices.ContainsFunc(source.SentPictures, func(sent history.SentPicture) bool {
				return sent.IsKeyframe && makeInterval(subscription.At, freeze.End).Contains(sent.CapturedAt)
			})
		default:
			isDropped = false
		}
	}
	return false
}

// isRenderedAsThumbnail reports whether the source of a frozen main tile kept rendering, as a thumbnail, while the client
// followed a scheduled change.
func (v *viewer) isRenderedAsThumbnail(freeze Freeze) bool {
	return len(v.pictures[freeze.Source].findGaps(intervals{freeze.Interval}, freezeThreshold)) == 0 &&
		slices.ContainsFunc(v.meeting.changeTimes, makeInterval(freeze.End-changeExclusion, v.getFirstDeadline(v.meeting.findViewer(freeze.Source), freeze.Start)).Contains)
}

// isExplainedByFault reports whether freeze can be the result of a fault on the viewer's media path, or of one in
// the control plane on which the tile depended. A throttle is server load, and explains nothing.
func (v *viewer) isExplainedByFault(source *viewer, freeze Freeze) bool {
	return slices.ContainsFunc(v.meeting.Faults, func(fault Fault) bool {
		period := makeInterval(fault.At-renderDeadline-v.getPropagation(source, freeze.Start), fault.Active.End+changeExclusion)
		return !fault.isLoad() && period.Contains(freeze.Start) && (v.hasOnMediaPath(fault) || fault.HasControlTarget && v.needsControlPlane(freeze, fault))
	})
}

func (f Fault) isLoad() bool {
	return f.Type == scenario.FaultCPUThrottle && !f.HasControlTarget || f.Type == scenario.FaultDelayLoadReports
}

// needsControlPlane reports whether controlFault can have delayed the frozen tile's subscription, or the failover
// of a forwarder on its path. Any other tile must render without the control plane.
func (v *viewer) needsControlPlane(freeze Freeze, controlFault Fault) bool {
	period := makeInterval(controlFault.At, freeze.End)
	return slices.ContainsFunc(v.findSpans(freeze.Start), func(s *span) bool {
		return s.source.ID == freeze.Source && s.getChangeTime()+changeExclusion > controlFault.At
	}) || slices.ContainsFunc(v.faults, func(fault Fault) bool { return !fault.isLoad() && fault.Active.Overlaps(period) })
}

// listGeneratorStalls returns, by history file, the seconds in which a generator loop ran late enough to freeze a tile.
func listGeneratorStalls(run *history.Run) map[string]intervals {
	stalls := map[string]intervals{}
	for index := range run.GeneratorSamples {
		sample, fileName := &run.GeneratorSamples[index], run.GeneratorFileNames[index]
		if delay := sample.SchedulingDelays.GetPercentile(100); delay >= congestedQueueDelay {
			stalls[fileName] = scenario.MergeIntervals(append(stalls[fileName], makeInterval(sample.At-time.Second-delay, sample.At))...)
		}
	}
	return stalls
}
