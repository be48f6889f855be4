package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// isDisplacedByRecoveredTile reports whether the forwarder suspended the tile for earlier ones that the reference omits,
// and the downlink's reference share cannot carry both. A tile leaves the reference as soon as its publisher's uplink
// fails, and returns only 5 s after that uplink.
func (v *viewer) isDisplacedByRecoveredTile(freeze Freeze) bool {
	if !v.isSuspended(freeze.Source, (freeze.Start+freeze.End)/2) {
		return false
	}
	return v.exceedsReferenceShare(freeze, freeze.Start) || v.exceedsReferenceShare(freeze, v.findSuspensionTime(freeze))
}

// findSuspensionTime returns when the tile's suspension was announced, if the first missing picture of freeze was still
// in flight then, and otherwise freeze.Start. That is a capture time, so it precedes the change that caused the suspension.
func (v *viewer) findSuspensionTime(freeze Freeze) time.Duration {
	inFlight := makeInterval(freeze.Start, v.getFirstDeadline(v.meeting.findViewer(freeze.Source), freeze.Start))
	index := slices.IndexFunc(v.Suspensions, func(status history.Suspension) bool {
		return inFlight.Contains(status.At) && slices.Contains(status.Sources, freeze.Source)
	})
	if index < 0 || v.isSuspended(freeze.Source, freeze.Start) {
		return freeze.Start
	}
	return v.Suspensions[index].At
}

// exceedsReferenceShare reports whether, at a time, the base layers of the frozen tile and of the earlier tiles
// that hold bandwidth during freeze exceed the downlink's reference share.
func (v *viewer) exceedsReferenceShare(freeze Freeze, at time.Duration) bool {
	budgetKbps := v.link.getLowestDownlinkKbps(at, referenceWindow)*referenceCapacityShare - v.meeting.getPriorityKbps(v.Participant, at)
	for _, s := range v.findSpans(at) {
		isDelivered := len(v.pictures[s.source.ID].selectCaptured(freeze.Interval)) > 0
		// A forwarder must detect an outage and request a keyframe before another tile can use the bandwidth.
		isReserved := s.source.hasUplinkFailure(freeze.End-changeExclusion, at)
		if s.source.getUplinkLayer(at, referenceWindow) != noLayer || isDelivered || isReserved {
			budgetKbps -= v.meeting.videoKbps[0]
		}
		if s.source.ID == freeze.Source {
			return budgetKbps < 0
		}
	}
	return false
}

// hasUplinkFailure reports whether the publisher's uplink carries the base layer at start, and no longer at a later end.
func (v *viewer) hasUplinkFailure(start, end time.Duration) bool {
	return start < end && v.getUplinkLayer(start, 0) != noLayer && v.getUplinkLayer(end, 0) == noLayer
}

// isDisplacedByUnheardSpeaker reports whether the client did not subscribe to the tile while the scheduled speaker had no link
// or no transport, or within changeExclusion after that. No server could announce the speaker, on whom the other tiles depend.
func (v *viewer) isDisplacedByUnheardSpeaker(freeze Freeze) bool {
	deadline := min(freeze.End, v.getFirstDeadline(v.meeting.findViewer(freeze.Source), freeze.Start))
	scheduled := v.meeting.findSpeaker(freeze.Start)
	if scheduled == nil || !v.omitsTile(freeze.Source, freeze.Start) && !v.omitsTile(freeze.Source, deadline) {
		return false
	}
	session := scheduled.FindSession(freeze.Start)
	if session == nil {
		return false
	}
	speaker := v.meeting.findViewer(session.ID)
	followsOutage := func(at time.Duration) bool { return speaker.link.uplinkKbps.getLowest(at, changeExclusion) == 0 }
	return followsOutage(freeze.Start) && followsOutage(freeze.End) || freeze.End <= speaker.getConnectionTime()+changeExclusion
}

// omitsTile reports whether the client's subscription at a time lacks source.
func (v *viewer) omitsTile(source history.SessionID, at time.Duration) bool {
	subscription := findLatest(v.Subscriptions, at, func(subscription *history.Subscription) time.Duration { return subscription.At })
	return subscription != nil && !hasTile(subscription, source)
}

func hasTile(subscription *history.Subscription, source history.SessionID) bool {
	return slices.ContainsFunc(subscription.Tiles, func(tile history.Tile) bool { return tile.Source == source })
}
