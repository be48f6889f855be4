package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

const (
	// traceBinWidth resolves a shift's 2 s into eight points.
	traceBinWidth = 250 * time.Millisecond
	// maxForwarderLineCount is the number of forwarders that get a line each.
	maxForwarderLineCount = 24
)

// sessionPlot is a session whose layers are plotted against its link's capacity.
type sessionPlot struct {
	title   string
	session *score.SessionScore
	trace   score.SessionTrace
}

// traceExamples picks typical and bad sessions, and traces them.
func traceExamples(reader *history.Reader, scorer *score.Scorer, summary *score.Summary) ([]sessionPlot, error) {
	var plots []sessionPlot
	add := func(title string, session *score.SessionScore) {
		if session.MainTime > 0 && !slices.ContainsFunc(plots, func(plot sessionPlot) bool { return plot.session == session }) {
			plots = append(plots, sessionPlot{title: title, session: session})
		}
	}
	downshifts := slices.DeleteFunc(slices.Clone(summary.Shifts), func(shift score.Shift) bool { return !shift.IsDown })
	if slices.SortStableFunc(downshifts, func(a, b score.Shift) int { return cmp.Compare(a.Duration, b.Duration) }); len(downshifts) > 0 {
		add("Median downshift", &summary.Sessions[downshifts[len(downshifts)/2].Session])
		add("Slowest downshift", &summary.Sessions[downshifts[len(downshifts)-1].Session])
	}
	if len(summary.Sessions) > 0 {
		lowest := slices.MinFunc(summary.Sessions, func(a, b score.SessionScore) int {
			return cmp.Compare(a.GetEnhancementRatio(), b.GetEnhancementRatio())
		})
		frozen := slices.MaxFunc(summary.Sessions, func(a, b score.SessionScore) int {
			return cmp.Compare(max(a.FaultFreeze, a.LongestMainFreeze), max(b.FaultFreeze, b.LongestMainFreeze))
		})
		add("Lowest enhancement ratio", &summary.Sessions[lowest.ID])
		add("Longest freeze", &summary.Sessions[frozen.ID])
	}
	var meeting *history.Meeting
	for index := range plots {
		session := plots[index].session
		if meeting == nil || meeting.Meeting != session.Participant.Meeting {
			var err error
			if meeting, err = reader.ReadMeeting(session.Participant.Meeting); err != nil {
				return nil, err
			}
		}
		plots[index].trace = scorer.TraceSession(meeting, session.ID, traceBinWidth)
	}
	return plots, nil
}

func (r *Report) newTimeChart(title, caption string, faults []score.Fault) *chart {
	c := &chart{Title: title, Caption: caption, xLabel: "time (s)", maxX: r.plan.Scenario.Duration.Seconds()}
	for _, fault := range faults {
		c.markers = append(c.markers, marker{fault.At.Seconds(), fault.Type})
	}
	return c
}

// convertSeries places each second's value in the middle of that second.
func convertSeries(series score.Series, factor float64) []point {
	points := make([]point, len(series))
	for second, value := range series {
		points[second] = point{float64(second) + 0.5, value * factor}
	}
	return points
}

func (r *Report) plotRun() []*chart {
	series := r.summary.Series
	viewers := r.newTimeChart("Sessions", "Concurrent sessions. A smooth viewer is smooth over its whole session.", r.faults)
	viewers.addLine("admitted", convertSeries(series[score.SeriesAdmittedSessions], 1))
	viewers.addLine("smooth viewers", convertSeries(series[score.SeriesSmoothViewers], 1))
	viewers.Lines[0].isFilled = true
	freezes := r.newTimeChart("Freezes", "Frozen tiles of the reference allocation, outside the exclusions.", r.faults)
	freezes.addLine("main tiles", convertSeries(series[score.SeriesFrozenMainTiles], 1))
	freezes.addLine("thumbnails", convertSeries(series[score.SeriesFrozenThumbnails], 1))

	load := r.plotForwarders("Load per forwarder", "Offered IP egress in Mbit/s.", 1e-3, func(load *score.ForwarderLoad) score.Series { return load.EgressKbps })
	if limit := r.plan.Scenario.Cluster.ForwarderEgressLimitMbps; limit > 0 {
		load.addLimit("egress limit", []point{{0, limit}, {load.maxX, limit}})
	}
	cpu := r.plotForwarders("CPU per forwarder", "User and system time in cores.", 1, func(load *score.ForwarderLoad) score.Series { return load.CPUCores })
	charts := []*chart{viewers, freezes, load, cpu}
	for _, link := range r.summary.SharedLinks {
		shared := r.newTimeChart("Shared link of provider "+link.Provider, "IP rates in Mbit/s.", r.faults)
		shared.addLimit("capacity", convertSeries(link.CapacityKbps, 1e-3))
		shared.addLine("rendered", convertSeries(link.RenderedKbps, 1e-3))
		shared.addLine("offered", convertSeries(link.OfferedKbps, 1e-3))
		shared.addLine("dropped", convertSeries(link.DroppedKbps, 1e-3))
		shared.Lines[1].isFilled = true
		charts = append(charts, shared)
	}
	return charts
}

// plotForwarders draws one line per forwarder, or percentiles over a large fleet.
func (r *Report) plotForwarders(title, caption string, factor float64, getSeries func(*score.ForwarderLoad) score.Series) *chart {
	c, forwarders := r.newTimeChart(title, caption, r.faults), r.summary.Forwarders
	if len(forwarders) <= maxForwarderLineCount {
		for _, load := range forwarders {
			name := load.Name
			if len(forwarders) > len(palette) {
				name = ""
			}
			c.addLine(name, convertSeries(getSeries(load), factor))
		}
		return c
	}
	c.Caption += fmt.Sprintf(" Percentiles of %d forwarders.", len(forwarders))
	for _, percentile := range []float64{100, 90, 50, 10} {
		series := make(score.Series, len(getSeries(forwarders[0])))
		for second := range series {
			values := make([]float64, len(forwarders))
			for index, load := range forwarders {
				values[index] = getSeries(load)[second]
			}
			slices.Sort(values)
			series[second] = score.GetPercentile(values, percentile)
		}
		c.addLine(fmt.Sprintf("p%.0f", percentile), convertSeries(series, factor))
	}
	return c
}

func (r *Report) plotLatencies() []*chart {
	return slices.DeleteFunc([]*chart{
		r.plotDistributions("Join latency", "join_acknowledgement", "join_to_first_frame", "explicit_refusal"),
		r.plotDistributions("Freezes after faults and moves", "fault_freeze", "migration_freeze"),
		r.plotDistributions("Layer shifts after a capacity change", "downswitch", "upswitch"),
		r.plotDistributions("Speaker switches and roster convergence", "speaker_switch", "roster_convergence"),
	}, func(c *chart) bool { return len(c.Lines) == 0 })
}

// plotDistributions draws cumulative distributions. One with infinite samples ends below 100%.
func (r *Report) plotDistributions(title string, names ...string) *chart {
	const maxPointCount = 400
	c := &chart{Title: title, Caption: "Cumulative share of samples in percent.", xLabel: "duration (ms)", maxY: 100}
	for _, name := range names {
		values := r.summary.Samples[name+"_ms"]
		if len(values) == 0 {
			continue
		}
		var points []point
		for index := range maxPointCount + 1 {
			percentile := 100 * float64(index) / maxPointCount
			if value := score.GetPercentile(values, percentile); !math.IsInf(value, 1) {
				points = append(points, point{value, percentile})
			}
		}
		c.addLine(fmt.Sprintf("%s (%d)", name, len(values)), points)
	}
	return c
}

func (r *Report) plotSessions() []*chart {
	var charts []*chart
	for _, plot := range r.traces {
		c := r.newTimeChart(fmt.Sprintf("%s: session %d", plot.title, plot.session.ID), "Video in kbps; "+describeParticipant(plot.session.Participant)+".", plot.trace.Faults)
		var capacity, reference, rendered []point
		for _, bin := range plot.trace.Bins {
			appendStep := func(points []point, kbps float64) []point {
				return append(points, point{bin.Start.Seconds(), kbps}, point{bin.End.Seconds(), kbps})
			}
			capacity, reference, rendered = appendStep(capacity, bin.CapacityKbps), appendStep(reference, bin.ReferenceKbps), appendStep(rendered, bin.RenderedKbps)
			c.maxY = max(c.maxY, 1.3*bin.ReferenceKbps, 1.3*bin.RenderedKbps)
		}
		c.addLine("rendered layers", rendered)
		c.addLine("reference allocation", reference)
		c.addLimit("link capacity (clipped)", capacity)
		c.Lines[0].isFilled = true
		charts = append(charts, c)
	}
	return charts
}
