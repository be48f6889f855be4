package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// DegradationRank is a position in the order in which a forwarder withholds tiles from its preemptible members:
// the thumbnails of viewers, publishers and teachers, and then their main tiles.
type DegradationRank int

const (
	memberClassCount = 3
	// LastDegradationRank follows every tile.
	LastDegradationRank DegradationRank = 2 * memberClassCount
)

// DegradationSample is the state, at a whole second, of a member that its forwarder degrades then or later.
type DegradationSample struct {
	Session   history.SessionID
	Forwarder string
	At        time.Duration
	// WithheldRank is the highest rank that is withheld since this second, or -1.
	WithheldRank DegradationRank
	// KeptRank is the lowest rank that the member keeps from changeExclusion before At until changeExclusion after it.
	KeptRank DegradationRank
}

// listDegradationSamples covers the transport of the last announced degradation, until that announcement.
func (v *viewer) listDegradationSamples() (samples []DegradationSample) {
	var lastTime time.Duration
	for _, status := range v.Degradations {
		if len(status.Sources) > 0 {
			lastTime = status.At
		}
	}
	for _, transport := range v.transports {
		if lastTime == 0 || !transport.Contains(lastTime) {
			continue
		}
		for at := transport.Start.Truncate(time.Second) + time.Second; at < lastTime+time.Second; at += time.Second {
			sample := DegradationSample{v.ID, v.meeting.forwarders[transport.Forwarder].Name, at, -1, LastDegradationRank}
			window := makeInterval(at-changeExclusion, at+changeExclusion)
			lowestClass, highestClass := v.getMemberClasses(window)
			for _, s := range v.findSpans(at) {
				var rank DegradationRank
				if s.isMain {
					rank = memberClassCount
				}
				if isLimited(v.Degradations, s.source.ID, at) && !isLimited(v.Degradations, s.source.ID, at-time.Second) {
					sample.WithheldRank = max(sample.WithheldRank, rank+lowestClass)
				} else if transport.Start < window.Start && len(v.pictures[s.source.ID].findGaps(intervals{window}, freezeThreshold)) == 0 {
					sample.KeptRank = min(sample.KeptRank, rank+highestClass)
				}
			}
			samples = append(samples, sample)
		}
	}
	return samples
}

// getMemberClasses returns the lowest and highest class during window: 0 for a viewer, 1 for a publisher, 2 for a teacher.
func (v *viewer) getMemberClasses(window interval) (lowest, highest DegradationRank) {
	camera := v.Participant.Camera
	switch {
	case v.Participant.IsHost():
		return 2, 2
	case slices.ContainsFunc(camera, func(period interval) bool { return period.Contains(window.Start) && period.Contains(window.End) }):
		return 1, 1
	case v.Participant.IsNoisy || slices.ContainsFunc(camera, window.Overlaps):
		return 0, 1
	}
	return 0, 0
}
