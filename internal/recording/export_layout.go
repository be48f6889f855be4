package recording

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	exportFrameRate = 30
	// A camera beside a larger picture has 1/insetDivisor of its width.
	insetDivisor = 5
	// commandsName is the file that switches the overlays. Their spans can exceed the size of a program's argument.
	commandsName = "commands.txt"
)

// splitSpans returns the parts of spans outside and inside of covering. The spans of each list are disjoint and ascending.
func splitSpans(spans, covering []Span) (outside, inside []Span) {
	for _, span := range spans {
		for span.StartMs < span.EndMs {
			switch {
			case len(covering) == 0 || covering[0].StartMs >= span.EndMs:
				outside, span.StartMs = append(outside, span), span.EndMs
			case covering[0].EndMs <= span.StartMs:
				covering = covering[1:]
			case covering[0].StartMs > span.StartMs:
				outside, span.StartMs = append(outside, Span{span.StartMs, covering[0].StartMs}), covering[0].StartMs
			default:
				endMs := min(span.EndMs, covering[0].EndMs)
				inside, span.StartMs = append(inside, Span{span.StartMs, endMs}), endMs
			}
		}
	}
	return outside, inside
}

// formatPresence returns an ffmpeg expression that is not zero during the span with index and its neighbors.
// They make the result independent of how many frames a command precedes its overlay.
func formatPresence(spans []Span, index int) string {
	var terms []string
	for _, span := range spans[max(index-1, 0):min(index+2, len(spans))] {
		terms = append(terms, fmt.Sprintf("between(t,%s,%s)", formatSeconds(span.StartMs), formatSeconds(span.EndMs)))
	}
	return strings.Join(terms, "+")
}

// buildVideoFilters gives the whole frame to the first of screen and cameras that has a source, and a corner to each later one.
// It also returns the content of commandsName.
func (x *Index) buildVideoFilters() (string, []byte) {
	width, height := 1280, 720
	if screen := x.FindTrack(TrackScreen); screen != nil && screen.Height > height {
		width, height = 1920, 1080
	}
	var overlays, commands bytes.Buffer
	overlayCount := 0
	addOverlay := func(inputIndex, divisor, left, top int, spans []Span) {
		if len(spans) == 0 {
			return
		}
		overlayCount++
		fmt.Fprintf(&overlays, "[base%[1]d];[%[2]d:v]setpts=PTS+%[3]s/TB,scale=%[4]d:%[5]d:force_original_aspect_ratio=decrease:force_divisible_by=2:eval=frame,"+
			"pad=%[4]d:%[5]d:-1:-1:eval=frame[top%[1]d];[base%[1]d][top%[1]d]overlay@%[1]d=%[6]d:%[7]d:enable='%[8]s'",
			overlayCount, inputIndex, formatSeconds(x.Tracks[inputIndex].OffsetMs), width/divisor, height/divisor, left, top, formatPresence(spans, 0))
		for index, span := range spans {
			fmt.Fprintf(&commands, "%s overlay@%d enable '%s';\n", formatSeconds(span.StartMs), overlayCount, formatPresence(spans, index))
		}
	}
	var covered []Span
	insetTop := height
	for _, name := range []TrackName{TrackScreen, TrackFirstCamera, TrackSecondCamera} {
		inputIndex := slices.Index(x.Tracks, x.FindTrack(name))
		if inputIndex < 0 {
			continue
		}
		fullSpans, insetSpans := splitSpans(x.Tracks[inputIndex].Spans, covered)
		if len(covered) > 0 {
			insetTop -= height / insetDivisor
		}
		addOverlay(inputIndex, 1, 0, 0, fullSpans)
		addOverlay(inputIndex, insetDivisor, width-width/insetDivisor, insetTop, insetSpans)
		covered = append(covered, fullSpans...)
		slices.SortFunc(covered, func(a, b Span) int { return cmp.Compare(a.StartMs, b.StartMs) })
	}
	background := fmt.Sprintf("color=size=%dx%d:rate=%d", width, height, exportFrameRate)
	if overlayCount > 0 {
		background += ",sendcmd=filename=" + commandsName
	}
	return background + overlays.String() + ";", commands.Bytes()
}
