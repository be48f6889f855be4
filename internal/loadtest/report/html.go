package report

import (
	"embed"
	"html/template"
	"io"
	"strings"
)

//go:embed *.html
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"formatNumber": formatNumber, "formatBound": formatBound, "formatExamples": formatExamples,
	"formatReasonCounts": formatReasonCounts, "toLower": strings.ToLower,
}).ParseFS(templateFiles, "*.html"))

// page is the data of the HTML template.
type page struct {
	*Report
	Headlines     []headline
	ChartSections []chartSection
}

type headline struct{ Label, Value string }

type chartSection struct {
	Title  string
	Charts []*chart
}

// FormatMetric formats one of the report's metrics for the template.
func (p page) FormatMetric(name string) string { return p.formatMetric(name) }

// WriteHTML writes the report as one HTML page that needs no script and no other file.
// It requires a report that Evaluate returned.
func (r *Report) WriteHTML(output io.Writer) error {
	data := page{Report: r, ChartSections: []chartSection{
		{"Over time", r.plotRun()}, {"Latencies", r.plotLatencies()}, {"Layers against link capacity", r.plotSessions()},
	}}
	for _, candidate := range []struct {
		metric, label, unit string
		factor              float64
	}{
		{"session_count", "sessions", "", 1},
		{"smooth_session_share", "smooth", "%", 100},
		{"smooth_viewers_per_core", "smooth viewers per core", "", 1},
		{"join_to_first_frame_p99_ms", "first frame, p99", " ms", 1},
		{"fault_freeze_p99_ms", "fault freeze, p99", " ms", 1},
		{"promise_violation_count", "promise violations", "", 1},
	} {
		if value, hasSamples := r.Metrics[candidate.metric]; hasSamples {
			data.Headlines = append(data.Headlines, headline{candidate.label, formatNumber(value*candidate.factor) + candidate.unit})
		}
	}
	return templates.ExecuteTemplate(output, "report.html", data)
}
