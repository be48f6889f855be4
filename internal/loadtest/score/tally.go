package score

import (
	"math"
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// SeriesName names a per-second series of the whole run.
type SeriesName int

// The series. A count of sessions or tiles is the mean over the second.
const (
	SeriesAdmittedSessions SeriesName = iota
	SeriesSmoothViewers
	// SeriesFrozenMainTiles and SeriesFrozenThumbnails omit the exclusions.
	SeriesFrozenMainTiles
	SeriesFrozenThumbnails
	SeriesPayloadBytes
	SeriesMediaPackets
)

// Tally accumulates the scores of meetings. It is not safe for concurrent use: each worker fills
// its own, and Summarize combines them. The maps are keyed by metric name.
type Tally struct {
	Sessions           []SessionScore
	Shifts             []Shift
	UnexplainedFreezes []UnexplainedFreeze

	scorer        *Scorer
	degradations  []DegradationSample
	pictureDelays history.Histogram
	samples       map[string][]float64
	ratios        map[string]Ratio
	sums, maxima  map[string]float64
	series        map[SeriesName]Series
	// nominalKbps is each forwarder's reservations of sessions without continuous media, and
	// referenceKbps the reference allocations of its other sessions.
	nominalKbps, referenceKbps map[string]Series
	// explainedFreezeCounts is keyed by the name of the cause.
	explainedFreezeCounts map[string]int
	// sharedUsages is keyed by the provider's index.
	sharedUsages map[int]*sharedUsage
}

// NewTally returns an empty tally.
func (s *Scorer) NewTally() *Tally {
	return &Tally{
		scorer: s, samples: map[string][]float64{}, ratios: map[string]Ratio{}, sums: map[string]float64{}, maxima: map[string]float64{},
		series: map[SeriesName]Series{}, nominalKbps: map[string]Series{}, referenceKbps: map[string]Series{},
		explainedFreezeCounts: map[string]int{}, sharedUsages: map[int]*sharedUsage{},
	}
}

func (t *Tally) addSamples(name string, values ...float64) {
	t.samples[name] = append(t.samples[name], values...)
}

// addDuration adds a sample, in milliseconds, to the distribution NAME_ms.
func (t *Tally) addDuration(name string, duration time.Duration) {
	t.addSamples(name+"_ms", ConvertToMilliseconds(duration))
}

// AddRosterConvergence adds a sample that the roster check measured.
func (t *Tally) AddRosterConvergence(delay time.Duration) { t.addDuration("roster_convergence", delay) }

// ConvertToMilliseconds converts a duration, and Never to infinity.
func ConvertToMilliseconds(duration time.Duration) float64 {
	if duration == Never {
		return math.Inf(1)
	}
	return float64(duration) / float64(time.Millisecond)
}

func (t *Tally) addRatio(name string, numerator, denominator float64) {
	t.ratios[name] = t.ratios[name].Add(Ratio{numerator, denominator})
}

// addOutcome adds one case to a share.
func (t *Tally) addOutcome(name string, isIncluded bool) {
	if isIncluded {
		t.addRatio(name, 1, 1)
	} else {
		t.addRatio(name, 0, 1)
	}
}

func (t *Tally) raiseMaximum(name string, value float64) { t.maxima[name] = max(t.maxima[name], value) }

func (t *Tally) getSeries(name SeriesName) Series {
	return ensureSeries(t.series, name, t.scorer.GetSecondCount())
}

func (t *Tally) merge(other *Tally) {
	t.Sessions = append(t.Sessions, other.Sessions...)
	t.Shifts = append(t.Shifts, other.Shifts...)
	t.UnexplainedFreezes = append(t.UnexplainedFreezes, other.UnexplainedFreezes...)
	t.degradations = append(t.degradations, other.degradations...)
	t.pictureDelays.Merge(&other.pictureDelays)
	for name, values := range other.samples {
		t.addSamples(name, values...)
	}
	for name, value := range other.ratios {
		t.addRatio(name, value.Numerator, value.Denominator)
	}
	for name, value := range other.sums {
		t.sums[name] += value
	}
	for name, value := range other.maxima {
		t.raiseMaximum(name, value)
	}
	mergeSeries(t.series, other.series)
	mergeSeries(t.nominalKbps, other.nominalKbps)
	for cause, count := range other.explainedFreezeCounts {
		t.explainedFreezeCounts[cause] += count
	}
	mergeSeries(t.referenceKbps, other.referenceKbps)
	for provider, usage := range other.sharedUsages {
		t.ensureSharedUsage(provider).merge(usage)
	}
}

func mergeSeries[K comparable](target, source map[K]Series) {
	for key, series := range source {
		ensureSeries(target, key, len(series)).addSeries(series)
	}
}

// FormatDuration formats a duration in whole milliseconds, and Never as "never".
func FormatDuration(duration time.Duration) string {
	if duration == Never {
		return "never"
	}
	return strconv.FormatInt(duration.Milliseconds(), 10) + " ms"
}
