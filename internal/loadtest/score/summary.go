package score

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// minCohortSize is the number of sessions from which a cohort's share counts.
	minCohortSize = 30
	// peakSecondCount is the window of the peak mean of smooth viewers.
	peakSecondCount = 30
)

// Summary is the score of a whole run.
type Summary struct {
	// Metrics lacks the metrics that have no samples. A duration that never ended is +Inf.
	Metrics map[string]float64
	// Samples has the ascending samples of each distribution, keyed by the name of its maximum.
	Samples map[string][]float64
	// Sessions is indexed by session ID.
	Sessions           []SessionScore
	Shifts             []Shift
	UnexplainedFreezes []UnexplainedFreeze
	Degradations       []DegradationSample
	Cohorts            []Cohort
	Population         Population
	Series             map[SeriesName]Series
	Forwarders         []*ForwarderLoad
	SharedLinks        []SharedLinkSeries
	// ExplainedFreezeCounts has the number of freezes that UnexplainedFreezes omits, by the name of the cause.
	ExplainedFreezeCounts map[string]int
}

// Cohort is the sessions that have one link class, provider, meeting group or layout.
type Cohort struct {
	Name         string         `json:"name"`
	SessionCount int            `json:"session_count"`
	SmoothCount  int            `json:"smooth_count"`
	ReasonCounts map[Reason]int `json:"reason_counts"`
}

// GetSmoothShare returns the share of the cohort's sessions that are smooth.
func (c Cohort) GetSmoothShare() float64 { return float64(c.SmoothCount) / float64(c.SessionCount) }

// Summarize combines the tallies, which together must hold every meeting of the plan once.
func (s *Scorer) Summarize(tallies ...*Tally) *Summary {
	t := s.NewTally()
	for _, tally := range tallies {
		t.merge(tally)
	}
	slices.SortFunc(t.Sessions, func(a, b SessionScore) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(t.Shifts, func(a, b Shift) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Session, b.Session)) })
	t.completeSharedShifts()
	summary := &Summary{
		Samples: t.samples, Sessions: t.Sessions, Shifts: t.Shifts, UnexplainedFreezes: t.UnexplainedFreezes, Degradations: t.degradations,
		Series: t.series, Cohorts: t.summarizeCohorts(), Forwarders: t.buildForwarderLoads(), ExplainedFreezeCounts: t.explainedFreezeCounts,
	}
	for _, link := range s.sharedLinks {
		if link != nil {
			summary.SharedLinks = append(summary.SharedLinks, t.summarizeSharedLink(link))
		}
	}
	t.summarizeSessions()
	t.summarizeFaultCost()
	t.summarizeShifts()
	summary.Population = t.summarizePopulation()
	t.summarizeBrowsers()
	t.summarizeForwarders(summary.Forwarders)
	t.summarizeCapacity()
	summary.Metrics = t.collectMetrics()
	return summary
}

func (t *Tally) summarizeSessions() {
	var quality, nominalQuality Quality
	count := func(name string, isIncluded bool) {
		if t.sums[name] += 0; isIncluded {
			t.sums[name]++
		}
	}
	for index := range t.Sessions {
		session := &t.Sessions[index]
		count("session_count", true)
		count("admitted_session_count", session.IsAdmitted)
		count("late_admitted_session_count", !session.IsAdmitted && session.JoinDuration != Never)
		count("smooth_session_count", session.IsSmooth())
		count("evicted_session_count", slices.Contains(session.Reasons, ReasonEvicted))
		count("faulted_viewer_count", session.IsFaulted)
		t.addOutcome("smooth_session_share", session.IsSmooth())
		if session.JoinDuration != Never {
			t.addOutcome("admitted_smooth_session_share", session.IsSmoothOnceAdmitted())
		}
		if !session.IsFaulted {
			t.addOutcome("unaffected_smooth_session_share", session.IsSmooth())
		}
		if quality.add(session.Quality); session.Participant.Meeting.Group.HostRateFactor == 0 {
			nominalQuality.add(session.Quality)
		}
	}
	t.addRatio("enhancement_ratio_at_nominal_rates", nominalQuality.EnhancedSeconds, nominalQuality.EnhancementSeconds)
	t.addRatio("aggregate_enhancement_ratio", quality.EnhancedSeconds, quality.EnhancementSeconds)
	t.addRatio("rendered_picture_share", quality.GetRenderedShare()*quality.ExpectedPictureCount, quality.ExpectedPictureCount)
	t.addRatio("timely_audio_share", float64(quality.TimelyAudioCount), float64(quality.ExpectedAudioCount))
	t.addRatio("timely_screen_share", float64(quality.TimelyScreenCount), float64(quality.ScreenSampleCount))
	t.addRatio("main_freeze_share", quality.MainFreezeTime.Seconds(), quality.MainTime.Seconds())
	t.addRatio("thumbnail_freeze_share", quality.ThumbnailFreezeTime.Seconds(), quality.ThumbnailTime.Seconds())
}

func (t *Tally) summarizeCohorts() []Cohort {
	const layoutKind = "layout"
	type cohortKey struct{ kind, name string }
	cohorts := map[cohortKey]*Cohort{}
	for index := range t.Sessions {
		session := &t.Sessions[index]
		participant := session.Participant
		for _, key := range []cohortKey{
			{"link_class", participant.LinkClass.Name}, {"provider", participant.Provider.Name},
			{"group", participant.Meeting.Group.Name}, {layoutKind, participant.Layout.Name},
		} {
			if cohorts[key] == nil {
				cohorts[key] = &Cohort{Name: key.kind + ":" + key.name, ReasonCounts: map[Reason]int{}}
			}
			cohort := cohorts[key]
			if cohort.SessionCount++; session.IsSmooth() {
				cohort.SmoothCount++
			}
			for _, reason := range session.Reasons {
				cohort.ReasonCounts[reason]++
			}
		}
	}
	var sorted []Cohort
	for key, cohort := range cohorts {
		// Layouts are listed for diagnosis only.
		if key.kind != layoutKind && cohort.SessionCount >= minCohortSize {
			t.lowerMinimum("smooth_session_share_per_cohort", cohort.GetSmoothShare())
		}
		sorted = append(sorted, *cohort)
	}
	slices.SortFunc(sorted, func(a, b Cohort) int { return cmp.Compare(a.Name, b.Name) })
	return sorted
}

// lowerMinimum keeps the lowest value of a metric that only Summarize computes.
func (t *Tally) lowerMinimum(name string, value float64) {
	if lowest, isPresent := t.sums[name]; !isPresent || value < lowest {
		t.sums[name] = value
	}
}

func (t *Tally) summarizeShifts() {
	t.sums["downswitch_count"], t.sums["upswitch_count"], t.sums["impossible_downswitch_count"] = 0, 0, 0
	for _, shift := range t.Shifts {
		if shift.IsImpossible {
			t.sums["impossible_downswitch_count"]++
		}
		name := "upswitch"
		if shift.IsDown {
			name = "downswitch"
			t.addDuration("downswitch_less_fault_freeze", shift.Duration-shift.FaultFreeze)
		}
		t.sums[name+"_count"]++
		t.addDuration(name, shift.Duration)
		t.addOutcome(name+"_share_within_2s", shift.Duration <= 2*time.Second)
		t.addOutcome(name+"_share_within_5s", shift.Duration <= 5*time.Second)
	}
}

// summarizeCapacity reports the throughput and cost of the window with the most smooth viewers.
func (t *Tally) summarizeCapacity() {
	viewers, sessions := t.getSeries(SeriesSmoothViewers), t.getSeries(SeriesAdmittedSessions)
	length, first := min(peakSecondCount, len(viewers)), 0
	for start := range len(viewers) - length + 1 {
		compareWindows := func(s Series) int {
			return cmp.Compare(s[start:start+length].getMean(), s[first:first+length].getMean())
		}
		if cmp.Or(compareWindows(viewers), compareWindows(sessions)) > 0 {
			first = start
		}
	}
	getPeakMean := func(name SeriesName) float64 { return t.getSeries(name)[first : first+length].getMean() }
	forwarderCores, controlCores := float64(t.scorer.Manifest.ForwarderCoreCount), float64(t.scorer.Manifest.ControlCoreCount)
	t.sums["peak_smooth_viewers"] = getPeakMean(SeriesSmoothViewers)
	t.addRatio("viewers_per_forwarder_core", getPeakMean(SeriesSmoothViewers), forwarderCores)
	t.addRatio("payload_mbps_per_forwarder_core", getPeakMean(SeriesPayloadBytes)*8/1e6, forwarderCores)
	t.addRatio("media_packets_per_s_per_forwarder_core", getPeakMean(SeriesMediaPackets), forwarderCores)
	if forwarderCores > 0 && controlCores > 0 {
		t.addRatio("smooth_viewers_per_core", getPeakMean(SeriesSmoothViewers), forwarderCores+controlCores)
	}
	t.summarizeServers(makeInterval(time.Duration(first)*time.Second, time.Duration(first+length)*time.Second))
}

func (t *Tally) collectMetrics() map[string]float64 {
	metrics := maps.Clone(t.sums)
	maps.Copy(metrics, t.maxima)
	for name, value := range t.ratios {
		if value.Denominator > 0 {
			metrics[name] = value.GetValue()
		}
	}
	for name, values := range t.samples {
		if slices.Sort(values); len(values) > 0 {
			addDistribution(metrics, name, func(percentile float64) float64 { return GetPercentile(values, percentile) })
		}
	}
	if t.pictureDelays.GetCount() > 0 {
		addDistribution(metrics, "picture_delay_ms", func(percentile float64) float64 {
			return ConvertToMilliseconds(t.pictureDelays.GetPercentile(percentile))
		})
	}
	var schedulingDelays history.Histogram
	for _, sample := range t.scorer.Run.GeneratorSamples {
		schedulingDelays.Merge(&sample.SchedulingDelays)
		metrics["generator_socket_drop_count"] += float64(sample.SocketDropCount)
	}
	if schedulingDelays.GetCount() > 0 {
		delay := schedulingDelays.GetPercentile(99)
		for _, machineDelays := range t.scorer.Run.MachineDelays {
			delay = max(delay, machineDelays.GetPercentile(99))
		}
		metrics["generator_scheduling_delay_p99_ms"] = ConvertToMilliseconds(delay)
	}
	return metrics
}

// addDistribution adds the maximum under maximumName, and the percentiles before its unit.
func addDistribution(metrics map[string]float64, maximumName string, getPercentile func(float64) float64) {
	metrics[maximumName] = getPercentile(100)
	name := strings.TrimSuffix(maximumName, "_ms")
	for _, percentile := range scenario.Percentiles {
		metrics[fmt.Sprintf("%s_p%d%s", name, percentile, maximumName[len(name):])] = getPercentile(float64(percentile))
	}
}

// GetPercentile returns the nearest-rank percentile of values, which is ascending and not empty.
func GetPercentile(values []float64, percentile float64) float64 {
	return values[max(1, int(math.Ceil(percentile*float64(len(values))/100)))-1]
}
