package report

import (
	"html/template"
	"io"
	"strings"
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

// plotPageTemplate shares the report's style sheet.
var plotPageTemplate = template.Must(template.New("plots").Funcs(template.FuncMap{"formatNumber": formatNumber}).Parse(`<!doctype html>
<html lang="en">
<head><meta charset="utf-8"><title>{{.Title}}</title>` + pageSource[strings.Index(pageSource, "<style>"):strings.Index(pageSource, "</head>")] + `</head>
<body>
<h2>{{.Title}}</h2>
<div class="cards">
  {{range .Charts}}
  <figure class="card">
    <figcaption><h3>{{.Title}}</h3></figcaption>
    {{.RenderSVG}}
    <div class="legend">{{range .Lines}}{{if .Name}}<span><i style="border-color: {{.Color}}"></i>{{.Name}}</span>{{end}}{{end}}</div>
  </figure>
  {{end}}
</div>
<h2>All metrics</h2>
<section class="card">
  <div class="metrics">{{range $name, $value := .Metrics}}<div><code>{{$name}}</code><span class="number">{{formatNumber $value}}</span></div>{{end}}</div>
</section>
</body>
</html>
`))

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
	return plotPageTemplate.Execute(output, map[string]any{"Title": title, "Charts": charts, "Metrics": metrics})
}
