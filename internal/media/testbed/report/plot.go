package main

import (
	"bytes"
	"fmt"

	"github.com/galewood-learning/galemeet/internal/media/testbed"
)

// The plot's geometry in pixels, and its vertical range.
const (
	panelWidth, panelHeight = 700, 170
	leftMargin, panelGap    = 60, 55
	maxPlottedKbps          = 1600
)

var plotSeries = []struct {
	name, color string
	getKbps     func(testbed.SharedSecond) float64
}{
	{"capacity", "#888888", func(s testbed.SharedSecond) float64 { return s.CapacityKbps }},
	{"offered", "#e69f00", func(s testbed.SharedSecond) float64 { return s.OfferedKbps }},
	{"rendered", "#0072b2", func(s testbed.SharedSecond) float64 { return s.RenderedKbps }},
	{"dropped", "#d55e00", func(s testbed.SharedSecond) float64 { return s.DroppedKbps }},
}

// plotSharedLink returns an SVG image with one panel per result.
func plotSharedLink(names []string, results []testbed.Result) []byte {
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		leftMargin+panelWidth+20, len(results)*(panelHeight+panelGap)+10)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, result := range results {
		fmt.Fprintf(&svg, `<g transform="translate(%d %d)">`+"\n", leftMargin, 30+index*(panelHeight+panelGap))
		plotPanel(&svg, names[index], result.SharedSeconds)
		svg.WriteString("</g>\n")
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

func plotPanel(svg *bytes.Buffer, title string, seconds []testbed.SharedSecond) {
	getX := func(second int) float64 { return float64(second) * panelWidth / float64(len(seconds)) }
	getY := func(kbps float64) float64 { return panelHeight * (1 - min(kbps, maxPlottedKbps)/maxPlottedKbps) }
	fmt.Fprintf(svg, `<text y="-10" font-weight="bold">%s (kbps per viewer, clipped at %d)</text>`+"\n", title, maxPlottedKbps)
	for kbps := 0.0; kbps <= maxPlottedKbps; kbps += 400 {
		fmt.Fprintf(svg, `<path d="M0 %.1fh%d" stroke="#eeeeee"/><text x="-6" y="%.1f" text-anchor="end">%.0f</text>`+"\n",
			getY(kbps), panelWidth, getY(kbps)+4, kbps)
	}
	for second := 0; second <= len(seconds); second += 20 {
		fmt.Fprintf(svg, `<text x="%.1f" y="%d" text-anchor="middle">%d s</text>`+"\n", getX(second), panelHeight+16, second)
	}
	for index, series := range plotSeries {
		fmt.Fprintf(svg, `<text x="%d" y="-10" fill="%s">%s</text><polyline fill="none" stroke="%[2]s" stroke-width="1.5" points="`,
			panelWidth-280+70*index, series.color, series.name)
		for second, sample := range seconds {
			fmt.Fprintf(svg, "%.1f,%.1f ", getX(second), getY(series.getKbps(sample)))
		}
		svg.WriteString(`"/>` + "\n")
	}
}
