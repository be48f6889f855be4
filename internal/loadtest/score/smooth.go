package score

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// Reason names a condition of smoothness that a session failed.
type Reason string

// The reasons, in the order of the conditions.
const (
	ReasonNotAdmitted      Reason = "not_admitted"
	ReasonEvicted          Reason = "evicted"
	ReasonLateFirstPicture Reason = "late_first_picture"
	ReasonLongMainFreeze   Reason = "long_main_freeze"
	ReasonMainFreezes      Reason = "main_freezes"
	ReasonThumbnailFreezes Reason = "thumbnail_freezes"
	ReasonMissingPictures  Reason = "missing_pictures"
	ReasonMedianDelay      Reason = "median_delay"
	ReasonLowEnhancement   Reason = "low_enhancement"
	ReasonMissingAudio     Reason = "missing_audio"
	ReasonStaleScreen      Reason = "stale_screen"
)

// Reasons lists every Reason.
var Reasons = []Reason{
	ReasonNotAdmitted, ReasonEvicted, ReasonLateFirstPicture, ReasonLongMainFreeze, ReasonMainFreezes,
	ReasonThumbnailFreezes, ReasonMissingPictures, ReasonMedianDelay, ReasonLowEnhancement, ReasonMissingAudio, ReasonStaleScreen,
}

// Quality holds the sums behind the conditions of smoothness. All but TileTime omit the exclusions.
type Quality struct {
	// TileTime is the time in which the main tile was in the reference allocation.
	TileTime                           time.Duration
	MainTime, MainFreezeTime           time.Duration
	ThumbnailTime, ThumbnailFreezeTime time.Duration
	LongestMainFreeze                  time.Duration
	ExpectedPictureCount               float64
	// DelayedPictureCount is the rendered pictures whose delay exceeds the limit of the median.
	RenderedPictureCount, DelayedPictureCount int
	// EnhancementSeconds is the time in which the reference has an enhancement layer, and
	// EnhancedSeconds is that time weighted by each second's enhancement ratio.
	EnhancementSeconds, EnhancedSeconds float64
	// TimelyAudioCount is the part of the speaker's ExpectedAudioCount frames that met their deadline.
	ExpectedAudioCount, TimelyAudioCount int
	// TimelyScreenCount is the part of ScreenSampleCount at which a shared screen was up to date.
	ScreenSampleCount, TimelyScreenCount int
	screenAges                           []time.Duration
}

// Freeze is a freeze outside the exclusions.
type Freeze struct {
	scenario.Interval
	Source history.SessionID
	IsMain bool
}

// GetEnhancementRatio returns the mean enhancement ratio, which is 1 if no enhancement was due.
func (q Quality) GetEnhancementRatio() float64 {
	if q.EnhancementSeconds == 0 {
		return 1
	}
	return q.EnhancedSeconds / q.EnhancementSeconds
}

// GetRenderedShare returns the share of the expected pictures that were rendered.
func (q Quality) GetRenderedShare() float64 {
	if q.ExpectedPictureCount == 0 {
		return 1
	}
	return min(1, float64(q.RenderedPictureCount)/q.ExpectedPictureCount)
}

func (q *Quality) add(other Quality) {
	q.TileTime += other.TileTime
	q.MainTime += other.MainTime
	q.MainFreezeTime += other.MainFreezeTime
	q.ThumbnailTime += other.ThumbnailTime
	q.ThumbnailFreezeTime += other.ThumbnailFreezeTime
	q.LongestMainFreeze = max(q.LongestMainFreeze, other.LongestMainFreeze)
	q.ExpectedPictureCount += other.ExpectedPictureCount
	q.RenderedPictureCount += other.RenderedPictureCount
	q.DelayedPictureCount += other.DelayedPictureCount
	q.EnhancementSeconds += other.EnhancementSeconds
	q.EnhancedSeconds += other.EnhancedSeconds
	q.ExpectedAudioCount += other.ExpectedAudioCount
	q.TimelyAudioCount += other.TimelyAudioCount
	q.ScreenSampleCount += other.ScreenSampleCount
	q.TimelyScreenCount += other.TimelyScreenCount
}

// measureQuality scores the viewer's tiles until horizon, and adds each picture's delay to delays.
func (v *viewer) measureQuality(horizon time.Duration, delays *history.Histogram) (Quality, []Freeze) {
	var quality Quality
	var freezes []Freeze
	// Until the first picture there is no gap between pictures. The first condition bounds that time.
	firstPictureAt, mainDeadline, thumbnailDeadline := v.mainPictures.findFirstRendered(0), v.getFirstPictureDeadline(), v.getUnpausedFirstPictureDeadline()
	for _, s := range v.spans {
		referenceTime := s.getReferenceTime()
		if s.isMain {
			quality.TileTime += referenceTime.Intersect(makeInterval(0, horizon)).GetDuration()
		}
		if v.Participant.Meeting.Group.MediaMode != scenario.MediaFull {
			continue
		}
		bounds := makeInterval(s.Start, min(horizon, v.getLastCapture(s)))
		freezeExclusions, enhancementExclusions := v.listExclusions(s)
		scored, pictures := referenceTime.Intersect(bounds).Subtract(freezeExclusions), v.getSpanPictures(s)
		beforeFirstPicture := intervals{makeInterval(0, min(firstPictureAt, thumbnailDeadline))}
		if s.isMain {
			beforeFirstPicture[0].End = min(firstPictureAt, mainDeadline)
		}
		gaps := pictures.selectFullFrameRate().findGaps(scored.Subtract(beforeFirstPicture), freezeThreshold)
		quality.addFreezes(s.isMain, scored.GetDuration(), gaps)
		for _, gap := range gaps {
			freezes = append(freezes, Freeze{gap, s.source.ID, s.isMain})
		}
		v.countPictures(&quality, pictures, scored, delays)
		for _, period := range s.reference {
			if period.layer > 0 {
				v.measureEnhancement(&quality, pictures, period.layer, intervals{period.Intersect(bounds)}.Subtract(enhancementExclusions))
			}
		}
	}
	quality.ExpectedAudioCount, quality.TimelyAudioCount = v.countAudioFrames(audioStartExclusion, horizon, func(speaker *viewer) intervals {
		return v.listPathExclusions(speaker, v.meeting.audioKbps)
	})
	quality.screenAges = v.measureScreenAges(&quality, horizon)
	return quality, freezes
}

func (q *Quality) addFreezes(isMain bool, scoredTime time.Duration, gaps []interval) {
	if !isMain {
		q.ThumbnailTime += scoredTime
		q.ThumbnailFreezeTime += intervals(gaps).GetDuration()
		return
	}
	q.MainTime += scoredTime
	q.MainFreezeTime += intervals(gaps).GetDuration()
	for _, gap := range gaps {
		q.LongestMainFreeze = max(q.LongestMainFreeze, gap.GetDuration())
	}
}

// countExpectedPictures returns how many pictures any phase of the camera's clock puts into period.
// It follows the frame rate and not the sender's record, so a sender's pause counts as well.
func (v *viewer) countExpectedPictures(period interval) float64 {
	return float64(int(period.GetDuration().Seconds()*v.meeting.Plan.Scenario.Media.FrameRate + 1e-9))
}

func (v *viewer) countPictures(quality *Quality, pictures pictureList, scored intervals, delays *history.Histogram) {
	for _, period := range scored {
		quality.ExpectedPictureCount += v.countExpectedPictures(period)
		for _, current := range pictures.selectCaptured(period) {
			delay := current.completedAt - current.capturedAt
			delays.Add(delay)
			if current.isRendered {
				quality.RenderedPictureCount++
				if delay > maxMedianDelay+current.propagation {
					quality.DelayedPictureCount++
				}
			}
		}
	}
}

// measureEnhancement compares, second by second, the payload above the base layer of the rendered
// pictures with the nominal one of referenceLayer.
func (v *viewer) measureEnhancement(quality *Quality, pictures pictureList, referenceLayer int, scored intervals) {
	media := v.meeting.Plan.Scenario.Media
	bytesPerPicture := (media.CumulativeLayerKbps[referenceLayer] - media.CumulativeLayerKbps[0]) * 1000 / 8 / media.FrameRate
	for _, period := range scored {
		for start := period.Start; start < period.End; start += time.Second {
			second := period.Intersect(makeInterval(start, start+time.Second))
			expected, rendered := v.countExpectedPictures(second)*bytesPerPicture, 0.0
			if expected == 0 {
				continue
			}
			for _, current := range pictures.selectCaptured(second) {
				if current.isRendered {
					rendered += float64(current.enhancementBytes)
				}
			}
			quality.EnhancementSeconds += second.GetDuration().Seconds()
			quality.EnhancedSeconds += second.GetDuration().Seconds() * min(1, rendered/expected)
		}
	}
}

// findFirstMainSpan returns the first main tile that is in the reference allocation, or nil.
func (v *viewer) findFirstMainSpan() *span {
	for _, s := range v.spans {
		if s.isMain && len(s.reference) > 0 {
			return s
		}
	}
	return nil
}

// getUnpausedFirstPictureDeadline returns JoinDeadline after the main tile was first due, or Never.
func (v *viewer) getUnpausedFirstPictureDeadline() time.Duration {
	s := v.findFirstMainSpan()
	if s == nil {
		return Never
	}
	return max(v.Attempts[0].Start, s.reference[0].Start) + JoinDeadline
}

// getFirstPictureDeadline returns the time by which the main tile must have rendered. Time without a source does not count.
func (v *viewer) getFirstPictureDeadline() time.Duration {
	deadline := v.getUnpausedFirstPictureDeadline()
	if deadline == Never {
		return Never
	}
	for _, pause := range v.listTimeWithoutSource(makeInterval(deadline-JoinDeadline, Never)) {
		if pause.Start < deadline {
			deadline += pause.GetDuration()
		}
	}
	return deadline
}

// isAdmittedOnTime reports whether the join was acknowledged within its deadline, retries included.
func (v *viewer) isAdmittedOnTime() bool {
	deadline := v.Start + JoinDeadline
	if v.meeting.IsDuringFault(makeInterval(v.Start, deadline)) {
		deadline += v.meeting.Plan.Scenario.FaultExclusion
	}
	return v.isAdmitted && v.admittedAt <= deadline
}

// listReasons returns the conditions that the session failed until horizon.
func (v *viewer) listReasons(quality Quality, horizon time.Duration) []Reason {
	isScored := quality.TileTime >= minTileTime && v.Participant.Meeting.Group.MediaMode != scenario.MediaNone
	var reasons []Reason
	check := func(reason Reason, isFailed bool) {
		if isFailed {
			reasons = append(reasons, reason)
		}
	}
	check(ReasonNotAdmitted, !v.isAdmittedOnTime())
	check(ReasonEvicted, v.GetActualEnd() < min(v.End, horizon))
	if isScored {
		check(ReasonLateFirstPicture, v.mainPictures.findFirstRendered(0) > v.getFirstPictureDeadline())
		check(ReasonLongMainFreeze, quality.LongestMainFreeze > maxMainFreeze)
		check(ReasonMainFreezes, quality.MainFreezeTime.Seconds() > maxMainFreezeShare*quality.MainTime.Seconds())
		check(ReasonThumbnailFreezes, quality.ThumbnailFreezeTime.Seconds() > maxThumbnailFreezeShare*quality.ThumbnailTime.Seconds())
		check(ReasonMissingPictures, quality.GetRenderedShare() < minRenderedShare)
		check(ReasonMedianDelay, 2*quality.DelayedPictureCount > quality.RenderedPictureCount)
		check(ReasonLowEnhancement, quality.GetEnhancementRatio() < minEnhancementRatio)
	}
	// Audio counts while the tiles are suspended, too.
	if isScored || time.Duration(quality.ExpectedAudioCount)*scenario.AudioFrameInterval >= minTileTime {
		check(ReasonMissingAudio, float64(quality.TimelyAudioCount) < minTimelyAudioShare*float64(quality.ExpectedAudioCount))
	}
	check(ReasonStaleScreen, float64(quality.TimelyScreenCount) < minRenderedShare*float64(quality.ScreenSampleCount))
	return reasons
}
