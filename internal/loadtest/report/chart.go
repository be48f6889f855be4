package report

import (
	"fmt"
	"html/template"
	"math"
	"strings"
)

// The size of a chart and the bounds of its plot area, in SVG units.
const (
	chartWidth, chartHeight = 560, 250
	plotLeft, plotRight     = 52, 546
	plotTop, plotBottom     = 10, 214
)

// palette stays distinguishable under the common forms of color blindness, on light and dark backgrounds.
var palette = []string{"#2f7ed8", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#8d6ad9", "#9a9a3a"}

// limitColor marks capacities and limits.
const limitColor = "#8a919c"

// chart is a line chart. Both axes start at 0.
type chart struct {
	Title, Caption string
	Lines          []line

	xLabel string
	// maxX and maxY are derived from the lines if they are 0. Higher values are clipped.
	maxX, maxY float64
	markers    []marker
}

type line struct {
	// Name is empty for a line that the legend omits.
	Name     string
	Color    string
	IsDashed bool

	isFilled bool
	points   []point
}

type point struct{ x, y float64 }

// marker is a labeled vertical line.
type marker struct {
	x     float64
	label string
}

// addLine adds a line in the next color of the palette.
func (c *chart) addLine(name string, points []point) {
	solidCount := 0
	for _, existing := range c.Lines {
		if !existing.IsDashed {
			solidCount++
		}
	}
	c.Lines = append(c.Lines, line{Name: name, Color: palette[solidCount%len(palette)], points: points})
}

// addLimit adds a dashed grey line.
func (c *chart) addLimit(name string, points []point) {
	c.Lines = append(c.Lines, line{Name: name, Color: limitColor, IsDashed: true, points: points})
}

// computeTickStep returns 1, 2 or 5 times a power of ten, which divides maximum into at most tickCount parts.
func computeTickStep(maximum, tickCount float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(maximum/tickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if power*factor*tickCount >= maximum {
			return power * factor
		}
	}
	return power * 10
}

func (c *chart) computeBounds() (maxX, maxY float64) {
	for _, current := range c.Lines {
		for _, p := range current.points {
			maxX, maxY = max(maxX, p.x), max(maxY, p.y)
		}
	}
	if c.maxX > 0 {
		maxX = c.maxX
	}
	if c.maxY > 0 {
		maxY = c.maxY
	}
	if maxX <= 0 {
		maxX = 1
	}
	if maxY <= 0 {
		maxY = 1
	}
	step := computeTickStep(maxY, 5)
	return maxX, step * math.Ceil(maxY/step)
}

func formatTick(value float64) string {
	if value >= 10000 {
		return formatNumber(value/1000) + "k"
	}
	return formatNumber(value)
}

// RenderSVG draws the chart.
func (c *chart) RenderSVG() template.HTML {
	maxX, maxY := c.computeBounds()
	scaleX := func(x float64) float64 { return plotLeft + min(x, maxX)/maxX*(plotRight-plotLeft) }
	scaleY := func(y float64) float64 { return plotBottom - min(y, maxY)/maxY*(plotBottom-plotTop) }
	escape := template.HTMLEscapeString
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg viewBox="0 0 %d %d" role="img" aria-label="%s">`, chartWidth, chartHeight, escape(c.Title))
	for tick, step := 0.0, computeTickStep(maxY, 5); tick*step <= maxY*1.001; tick++ {
		fmt.Fprintf(&svg, `<path class="grid" d="M%d %.1fH%d"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`,
			plotLeft, scaleY(tick*step), plotRight, plotLeft-7, scaleY(tick*step)+4, formatTick(tick*step))
	}
	for tick, step := 0.0, computeTickStep(maxX, 8); tick*step <= maxX*1.001; tick++ {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%d" text-anchor="middle">%s</text>`, scaleX(tick*step), plotBottom+16, formatTick(tick*step))
	}
	fmt.Fprintf(&svg, `<text x="%d" y="%d" text-anchor="end">%s</text>`, plotRight, chartHeight-3, escape(c.xLabel))
	for _, current := range c.Lines {
		if len(current.points) == 0 {
			continue
		}
		var coordinates strings.Builder
		for _, p := range current.points {
			fmt.Fprintf(&coordinates, "%.1f,%.1f ", scaleX(p.x), scaleY(p.y))
		}
		if current.isFilled {
			fmt.Fprintf(&svg, `<polygon class="area" fill="%s" points="%.1f,%d %s%.1f,%d"/>`,
				current.Color, scaleX(current.points[0].x), plotBottom, &coordinates, scaleX(current.points[len(current.points)-1].x), plotBottom)
		}
		class := "solid"
		if current.IsDashed {
			class = "dashed"
		}
		fmt.Fprintf(&svg, `<polyline class="%s" stroke="%s" points="%s"><title>%s</title></polyline>`, class, current.Color, &coordinates, escape(current.Name))
	}
	for index, current := range c.markers {
		fmt.Fprintf(&svg, `<path class="marker" d="M%.1f %dV%d"/><text class="marker" x="%.1f" y="%d" text-anchor="end">%s</text>`,
			scaleX(current.x), plotTop, plotBottom, scaleX(current.x)-4, plotTop+11+index%3*12, escape(current.label))
	}
	svg.WriteString("</svg>")
	return template.HTML(svg.String()) // Every text above is escaped.
}
