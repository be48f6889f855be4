package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// browserSamples are the records of one browser, in order of time. There is at least one.
type browserSamples []history.BrowserSample

func listBrowserMicrophones(plan *scenario.Plan, run *history.Run) map[*scenario.Meeting][]time.Duration {
	joinTimes, isListed := map[*scenario.Meeting][]time.Duration{}, map[int]bool{}
	for _, sample := range run.BrowserSamples {
		if meeting := plan.Participants[sample.Participant].Meeting; sample.Index == sample.PublisherIndex && !isListed[sample.Index] {
			joinTimes[meeting], isListed[sample.Index] = append(joinTimes[meeting], sample.JoinTime), true
		}
	}
	return joinTimes
}

// summarizeBrowsers adds the metrics of the real browsers that watch a publisher.
func (t *Tally) summarizeBrowsers() {
	browsers := make([]browserSamples, t.scorer.Manifest.BrowserCount)
	for _, sample := range t.scorer.Run.BrowserSamples {
		browsers[sample.Index] = append(browsers[sample.Index], sample)
	}
	for index, viewer := range browsers {
		if len(viewer) > 0 && viewer[0].PublisherIndex != index && len(browsers[viewer[0].PublisherIndex]) > 0 {
			t.addBrowser(viewer, browsers[viewer[0].PublisherIndex])
		}
	}
}

// addBrowser judges a viewer by the times at which it displayed pictures, with the exclusions of a synthetic one.
func (t *Tally) addBrowser(viewer, publisher browserSamples) {
	s := t.scorer
	var pictures pictureList
	for _, sample := range viewer {
		for _, at := range sample.PictureTimes {
			pictures = append(pictures, picture{capturedAt: at, completedAt: at, isRendered: true})
		}
	}
	joinTime, firstPicture := viewer[0].JoinTime, pictures.findFirstRendered(0)
	if firstPicture == Never {
		t.addDuration("browser_join_to_first_frame", Never)
	} else {
		t.addDuration("browser_join_to_first_frame", firstPicture-joinTime)
	}
	// A browser reports each picture within a second, so its last second may be missing.
	tileTime := intervals{makeInterval(min(firstPicture, joinTime+JoinDeadline), s.Plan.Scenario.Duration-time.Second)}
	outages, exclusions := s.listBrowserExclusions(viewer, publisher)
	tileTime = tileTime.Subtract(outages)
	for _, fault := range s.Faults {
		if !viewer.isServedByTarget(fault) && !publisher.isServedByTarget(fault) {
			continue
		}
		exclusions = append(exclusions, fault.Exclusion)
		if freeze, isMeasured := pictures.measureFaultFreeze(tileTime, fault); isMeasured {
			t.addDuration("browser_fault_freeze", freeze)
		}
	}
	scored := tileTime.Subtract(scenario.MergeIntervals(exclusions...))
	t.addRatio("browser_freeze_share", intervals(pictures.findGaps(scored, freezeThreshold)).GetDuration().Seconds(), scored.GetDuration().Seconds())
	for index := 1; index < len(viewer); index++ {
		sample, period := viewer[index], makeInterval(viewer[index-1].At, viewer[index].At)
		if scored.Intersect(period).GetDuration() < period.GetDuration() {
			continue
		}
		// A browser that plays no audio at all has concealed all of it.
		concealedShare := 1.0
		if sample.AudioSampleCount > 0 {
			concealedShare = float64(sample.ConcealedSampleCount) / float64(sample.AudioSampleCount)
		}
		if period.Start >= joinTime+JoinDeadline {
			t.addRatio("browser_concealed_audio_share", concealedShare, 1)
		}
		t.addRatio("browser_frame_rate", float64(len(sample.PictureTimes)), period.GetDuration().Seconds())
		t.addRatio("browser_uplink_datagrams_per_s", float64(sample.UplinkDatagramCount), period.GetDuration().Seconds())
		for _, offset := range sample.AudioOffsets {
			t.addDuration("browser_audio_offset", offset.Abs())
		}
	}
}

// listBrowserExclusions returns the time in which the links cannot carry the base layer with a
// reference's margin, and the exclusions after the join and after capacity reductions.
func (s *Scorer) listBrowserExclusions(viewer, publisher browserSamples) (outages intervals, exclusions []interval) {
	receiver, sender := s.newAccessLink(s.Plan.Participants[viewer[0].Participant]), s.newAccessLink(s.Plan.Participants[publisher[0].Participant])
	for _, capacity := range []stepFunction{receiver.downlinkKbps, sender.uplinkKbps} {
		for _, current := range capacity {
			// The viewer hears its publisher and the scheduled speaker.
			if current.value*referenceCapacityShare < 2*s.audioKbps+s.videoKbps[0] {
				outages = append(outages, makeInterval(current.at, min(s.Plan.Scenario.Duration, capacity.findNextStepTime(current.at))+referenceWindow))
			}
		}
	}
	joinTime := viewer[0].JoinTime
	for _, change := range slices.Concat([]interval{makeInterval(joinTime, joinTime)}, receiver.reductions, receiver.uplinkKbps.listReductions(), sender.uplinkKbps.listReductions()) {
		exclusions = append(exclusions, makeInterval(change.Start, change.End+changeExclusion))
	}
	return scenario.MergeIntervals(outages...), exclusions
}

func (b browserSamples) isServedByTarget(fault Fault) bool {
	latest := findLatest(b, fault.At, func(sample *history.BrowserSample) time.Duration { return sample.At })
	return latest != nil && slices.Contains(fault.Nodes, latest.Forwarder)
}

// addFeedbackRate adds the datagrams that a synthetic viewer without a camera or microphone sends.
func (t *Tally) addFeedbackRate(v *viewer) {
	if len(v.Participant.Camera) > 0 || v.Participant.HasOpenMicrophone || len(v.Pictures) == 0 {
		return
	}
	for _, sample := range v.LinkSamples {
		if sample.Start >= v.admittedAt+changeExclusion && sample.End <= v.End {
			t.addRatio("viewer_uplink_datagrams_per_s", float64(sample.Uplink.OfferedPacketCount), sample.GetDuration().Seconds())
		}
	}
}
