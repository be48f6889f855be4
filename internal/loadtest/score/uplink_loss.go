package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// getDownshiftPictures returns the pictures of source by which a downshift is judged. A gap between two rendered
// pictures counts as rendered if the source's uplink kept every picture of it from all viewers. It has the next
// picture's layer, or a higher one that arrived late.
func (v *viewer) getDownshiftPictures(source *viewer) pictureList {
	pictures, lostTimes := v.pictures[source.ID], source.findUplinkLosses()
	if len(lostTimes) == 0 {
		return pictures
	}
	if completed, exists := v.downshiftPictures[source.ID]; exists {
		return completed
	}
	var completed, run pictureList
	isExplained := false
	for _, sent := range source.SentPictures {
		current := picture{capturedAt: sent.CapturedAt, completedAt: Never}
		if received := pictures.selectCaptured(makeInterval(sent.CapturedAt, sent.CapturedAt+1)); len(received) > 0 {
			current = received[0]
		}
		if !current.isRendered {
			run, isExplained = append(run, current), isExplained && lostTimes[sent.CapturedAt]
			continue
		}
		for _, missing := range run {
			if isExplained {
				missing.completedAt = current.completedAt - (current.capturedAt - missing.capturedAt)
				missing.layer, missing.isRendered = max(missing.layer, current.layer), true
			}
			completed = append(completed, missing)
		}
		completed, run, isExplained = append(completed, current), run[:0], true
	}
	completed = slices.DeleteFunc(append(completed, run...), func(current picture) bool { return current.completedAt == Never })
	for index := 1; index < len(completed); index++ {
		completed[index].completedAt = max(completed[index].completedAt, completed[index-1].completedAt)
	}
	v.downshiftPictures[source.ID] = completed
	return completed
}

// findUplinkLosses returns the capture times of the session's pictures that random loss on its uplink explains, that
// no session rendered, and that were due at a viewer without a change of its own.
func (v *viewer) findUplinkLosses() map[time.Duration]bool {
	if v.uplinkLosses != nil {
		return v.uplinkLosses
	}
	v.uplinkLosses = map[time.Duration]bool{}
	lossPeriods := v.listUnrepairablePeriods()
	for _, sent := range v.SentPictures {
		if lossPeriods.Overlaps(makeInterval(sent.CapturedAt, sent.CapturedAt+1)) &&
			slices.ContainsFunc(v.meeting.viewers, func(other *viewer) bool { return other.isUndisturbedViewer(v, sent.CapturedAt) }) {
			v.uplinkLosses[sent.CapturedAt] = true
		}
	}
	for _, other := range v.meeting.viewers {
		if len(v.uplinkLosses) == 0 {
			break
		}
		for _, current := range other.decodePictures(v, other.Pictures[v.ID]) {
			if current.isRendered {
				delete(v.uplinkLosses, current.capturedAt)
			}
		}
	}
	return v.uplinkLosses
}

// listUnrepairablePeriods returns the capture times at which a random loss on the session's uplink makes a picture late
// even if the forwarder requests it at once: the loss's sample, and the part of the round trip beyond renderDeadline.
// freezeThreshold on each side covers the pacer's delay and the detection of the loss.
func (v *viewer) listUnrepairablePeriods() intervals {
	var periods []interval
	for _, sample := range v.LinkSamples {
		if excess := 2*time.Duration(v.link.oneWayDelay.getValue(sample.Start)) - renderDeadline; sample.Uplink.LostPacketCount > 0 && excess >= 0 {
			periods = append(periods, makeInterval(sample.Start-freezeThreshold, sample.End+excess+freezeThreshold))
		}
	}
	return scenario.MergeIntervals(periods...)
}

// isUndisturbedViewer reports whether the session had source's tile at time at, and neither a queue on its
// downlink nor a recent reduction of its capacity.
func (v *viewer) isUndisturbedViewer(source *viewer, at time.Duration) bool {
	isSubscribed := func(at time.Duration) bool {
		subscription := findLatest(v.Subscriptions, at, func(subscription *history.Subscription) time.Duration { return subscription.At })
		return subscription != nil && hasTile(subscription, source.ID) && !v.isSuspended(source.ID, at)
	}
	isQueueing := slices.ContainsFunc(v.LinkSamples, func(sample history.LinkSample) bool {
		return sample.Overlaps(makeInterval(at-maxLossFreeze, at+renderDeadline)) && isCongested(sample.Downlink)
	})
	return !isQueueing && isSubscribed(at-changeExclusion) && isSubscribed(at) && at+changeExclusion < v.GetActualEnd() && len(v.Pictures[source.ID]) > 0 &&
		v.link.getLowestDownlinkKbps(at, maxShiftSearch) >= v.link.getLowestDownlinkKbps(max(at-maxShiftSearch, 0), 0)
}
