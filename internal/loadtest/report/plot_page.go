package report

import (
	"io"
	"time"
)

// minHourAxisDuration is the run length from which a plot's time axis is in hours.
const minHourAxisDuration = 2 * time.Hour

// TimeSeries is one line of a TimePlot. Times is ascending and as long as Values.
type TimeSeries struct {
	Name   string
	Times  []time.Duration
	Values []float64
}

// TimePlot is a chart of values over the time of a run.
type TimePlot struct {
	Title  string
	Series []TimeSeries
}

// WritePlotPage writes one HTML page with plots and metrics, for a run that has no history.
func WritePlotPage(output io.Writer, title string, metrics Metrics, plots []TimePlot) error {
	charts := make([]*chart, len(plots))
	for index, plot := range plots {
		charts[index] = &chart{Title: plot.Title}
		for _, series := range plot.Series {
			unit, label := time.Second, "seconds"
			if count := len(series.Times); count > 0 && series.Times[count-1] >= minHourAxisDuration {
				unit, label = time.Hour, "hours"
			}
			points := make([]point, len(series.Times))
			for pointIndex, at := range series.Times {
				points[pointIndex] = point{float64(at) / float64(unit), series.Values[pointIndex]}
			}
			charts[index].xLabel = label
			charts[index].addLine(series.Name, points)
		}
	}
	return templates.ExecuteTemplate(output, "plot_page.html", map[string]any{"Title": title, "Charts": charts, "Metrics": metrics})
}
