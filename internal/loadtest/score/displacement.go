package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// isDisplacedByRecoveredTile reports whether the forwarder suspended the tile for earlier ones that the reference omits,
// and the downlink's reference share cannot carry both. A tile returns to the reference only 5 s after its publisher's uplink.
func (v *viewer) isDisplacedByRecoveredTile(freeze Freeze) bool {
	if !v.isSuspended(freeze.Source, (freeze.Start+freeze.End)/2) {
		return false
	}
	budgetKbps := v.link.getLowestDownlinkKbps(freeze.Start, referenceWindow)*referenceCapacityShare - v.meeting.getPriorityKbps(v.Participant, freeze.Start)
	for _, s := range v.findSpans(freeze.Start) {
		if s.source.getUplinkLayer(freeze.Start, referenceWindow) != noLayer || len(v.pictures[s.source.ID].selectCaptured(freeze.Interval)) > 0 {
			budgetKbps -= v.meeting.videoKbps[0]
		}
		if s.source.ID == freeze.Source {
			return budgetKbps < 0
		}
	}
	return false
}

// isDisplacedByUnheardSpeaker reports whether the client did not subscribe to the tile while the scheduled speaker had no link
// or no transport, or within changeExclusion after that. No server could announce the speaker, on whom the other tiles depend.
func (v *viewer) isDisplacedByUnheardSpeaker(freeze Freeze) bool {
	subscription := findLatest(v.Subscriptions, freeze.Start, func(subscription *history.Subscription) time.Duration { return subscription.At })
	scheduled := v.meeting.findSpeaker(freeze.Start)
	if subscription == nil || scheduled == nil || hasTile(subscription, freeze.Source) {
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

func hasTile(subscription *history.Subscription, source history.SessionID) bool {
	return slices.ContainsFunc(subscription.Tiles, func(tile history.Tile) bool { return tile.Source == source })
}
