package score

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// SessionTrace is the detail behind one session's score, for diagnosis.
type SessionTrace struct {
	Tiles   []TileTrace
	Freezes []Freeze
	Faults  []Fault
	Bins    []TraceBin
}

// TileTrace is one subscription that the viewer was due.
type TileTrace struct {
	scenario.Interval
	Source history.SessionID
	IsMain bool
	// Scored is the time that counts for freezes and rendered pictures.
	Scored scenario.Intervals
}

// TraceBin describes one period of a session. Rates are nominal and at the IP level.
type TraceBin struct {
	scenario.Interval
	CapacityKbps, EstimateKbps, ReferenceKbps, RenderedKbps float64
	// Tiles has the tiles that were due in the middle of the period, in priority order.
	Tiles []TileBin
	// MaxDelay is the longest time from capture to completion.
	MaxDelay time.Duration
}

// TileBin describes the pictures of one tile that were captured within a TraceBin.
type TileBin struct {
	Source history.SessionID
	// ReferenceLayer is -1 outside the reference allocation.
	ReferenceLayer int
	// RenderedCounts has the number of rendered pictures of each top layer.
	RenderedCounts [scenario.MaxLayerCount]int
	// UnrenderedCount is the complete pictures that were late or had a broken reference chain.
	UnrenderedCount int
	IsSuspended     bool
}

// TraceSession analyzes one session of records again, in bins of binWidth.
func (s *Scorer) TraceSession(records *history.Meeting, id history.SessionID, binWidth time.Duration) SessionTrace {
	v := s.newMeeting(records).findViewer(id)
	v.analyzeSession()
	trace := SessionTrace{Faults: v.faults}
	_, trace.Freezes = v.measureQuality(Never, &history.Histogram{})
	for _, current := range v.spans {
		exclusions, _ := v.listExclusions(current)
		scored := current.getReferenceTime().Intersect(makeInterval(0, v.getLastCapture(current))).Subtract(exclusions)
		trace.Tiles = append(trace.Tiles, TileTrace{current.interval, current.source.ID, current.isMain, scored})
	}
	for start := v.Start.Truncate(binWidth); start < v.End; start += binWidth {
		trace.Bins = append(trace.Bins, v.traceBin(v.Intersect(makeInterval(start, start+binWidth))))
	}
	return trace
}

func (v *viewer) traceBin(period interval) TraceBin {
	at, videoKbps := (period.Start+period.End)/2, v.meeting.videoKbps
	bin := TraceBin{Interval: period, CapacityKbps: v.link.getLowestDownlinkKbps(at, 0)}
	if status := findLatest(v.Suspensions, at, func(status *history.Suspension) time.Duration { return status.At }); status != nil {
		bin.EstimateKbps = float64(status.EstimateKbps)
	}
	spans := v.findSpans(at)
	for index, layer := range v.allocateLayers(spans, at, referenceWindow, v.link.getLowestDownlinkKbps(at, referenceWindow)) {
		source := spans[index].source.ID
		tile := TileBin{Source: source, ReferenceLayer: layer, IsSuspended: v.isSuspended(source, at)}
		if layer != noLayer {
			bin.ReferenceKbps += videoKbps[layer]
		}
		pictures := v.pictures[source].selectCaptured(period)
		// A bin is no multiple of the frame interval, so it may hold one picture more than expected.
		pictureCount := max(v.countExpectedPictures(period), float64(len(pictures)))
		for _, current := range pictures {
			bin.MaxDelay = max(bin.MaxDelay, current.completedAt-current.capturedAt)
			if current.isRendered {
				tile.RenderedCounts[current.layer]++
				bin.RenderedKbps += videoKbps[current.layer] / pictureCount
			} else {
				tile.UnrenderedCount++
			}
		}
		bin.Tiles = append(bin.Tiles, tile)
	}
	return bin
}
