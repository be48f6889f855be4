package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// listTimeWithoutSource returns the parts of period in which no source of the viewer's main tile is capturing.
func (v *viewer) listTimeWithoutSource(period interval) intervals {
	var capturing []interval
	for _, s := range v.spans {
		if s.isMain {
			capturing = append(capturing, s.interval)
		}
	}
	return intervals{period.Intersect(makeInterval(v.scoredFrom, v.End))}.Subtract(scenario.MergeIntervals(capturing...))
}

// listUplinkGaps returns the capture times of source that no session rendered after a loss or a queue on its uplink.
// A gap counts only if a session with a constant downlink displayed the source, so no downshift has caused it.
func (m *meeting) listUplinkGaps(source *viewer) intervals {
	if gaps, isCached := m.uplinkGaps[source.ID]; isCached {
		return gaps
	}
	var pictures pictureList
	for _, v := range m.viewers {
		pictures = append(pictures, v.decodePictures(source, v.Pictures[source.ID])...)
	}
	sortByTime(pictures, func(current picture) time.Duration { return current.capturedAt })
	gaps := slices.DeleteFunc(pictures.findGaps(intervals{makeInterval(source.admittedAt, source.End)}, freezeThreshold), func(gap interval) bool {
		return !slices.ContainsFunc(source.LinkSamples, func(sample history.LinkSample) bool {
			return sample.Overlaps(makeInterval(gap.Start, gap.Start+renderDeadline)) && (sample.Uplink.LostPacketCount > 0 || isCongested(sample.Uplink))
		}) || !slices.ContainsFunc(m.viewers, func(v *viewer) bool { return v.isUndisturbedSubscriber(source, gap) })
	})
	m.uplinkGaps[source.ID] = gaps
	return gaps
}

// isUndisturbedSubscriber reports whether the viewer displayed source at both ends of period, with no recent capacity reduction.
func (v *viewer) isUndisturbedSubscriber(source *viewer, period interval) bool {
	isDisplayed := func(at time.Duration) bool {
		subscription := findLatest(v.Subscriptions, at, func(subscription *history.Subscription) time.Duration { return subscription.At })
		return subscription != nil && at <= v.GetActualEnd() && hasTile(subscription, source.ID) && !v.isSuspended(source.ID, at)
	}
	return isDisplayed(period.Start) && isDisplayed(period.End) && v.link.shared == nil && !slices.ContainsFunc(v.link.reductions, func(reduction interval) bool {
		return reduction.Start <= period.End && reduction.End >= period.Start-referenceWindow
	})
}

// rendersOutsideUplinkGaps reports whether a gap of the source's uplink interrupts the tile between at and end, and the
// tile renders everything else until fitWindow after that gap, with layers that fit the downlink.
func (v *viewer) rendersOutsideUplinkGaps(s *span, at, end time.Duration) bool {
	gaps := v.meeting.listUplinkGaps(s.source)
	for _, gap := range slices.Backward(gaps) {
		if gap.Overlaps(makeInterval(at-v.getPropagation(s.source, at), end)) {
			scored := intervals{makeInterval(at, min(max(end, gap.End+fitWindow), v.getLastCapture(s)))}.Subtract(gaps)
			resumedAt := gap.End + v.getPropagation(s.source, gap.End)
			return len(v.pictures[s.source.ID].findGaps(scored, freezeThreshold)) == 0 && v.fitsCapacity(resumedAt, v.link.physicalKbps.getValue(resumedAt))
		}
	}
	return false
}
