package score

import (
	"fmt"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// contextWindow is how long before a freeze a new transport or epoch is mentioned.
const contextWindow = 5 * time.Second

// describeFreezeContext returns the records that tell late pictures from missing ones, and a narrow link from a move.
func (v *viewer) describeFreezeContext(source *viewer, freeze Freeze) string {
	missed, sentCount := makeInterval(freeze.Start+1, freeze.End), 0
	for _, sent := range source.SentPictures {
		if missed.Contains(sent.CapturedAt) {
			sentCount++
		}
	}
	received, maxDelay := v.pictures[source.ID].selectCaptured(missed), time.Duration(0)
	for _, current := range received {
		maxDelay = max(maxDelay, current.completedAt-current.capturedAt)
	}
	parts := []string{
		"meeting " + v.meeting.records.ID, fmt.Sprintf("downlink %.0f kbps", v.link.getLowestDownlinkKbps(freeze.Start, 0)),
		fmt.Sprintf("%d of %d pictures arrived", len(received), sentCount),
	}
	if len(received) > 0 {
		parts = append(parts, fmt.Sprintf("delay up to %d ms", maxDelay.Milliseconds()))
	}
	recent := makeInterval(freeze.Start-contextWindow, freeze.End)
	addTransports := func(role string, transports []history.Transport) {
		for _, transport := range transports {
			if recent.Contains(transport.Start) {
				parts = append(parts, fmt.Sprintf("%s opened transport %d at %.2f s (planned: %t)", role, transport.ID, transport.Start.Seconds(), transport.IsPlanned))
			}
		}
	}
	addTransports("the viewer", v.transports)
	addTransports("the source", source.transports)
	view := findLatest(v.AssignmentViews, freeze.End, func(view *history.AssignmentView) time.Duration { return view.At })
	if view != nil && recent.Contains(view.At) {
		parts = append(parts, fmt.Sprintf("epoch %d since %.2f s", view.Epoch, view.At.Seconds()))
	}
	return strings.Join(parts, ", ")
}
