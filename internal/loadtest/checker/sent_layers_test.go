package checker

import (
	"testing"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

func TestSentLayersThatExceedTheLinkAreReported(t *testing.T) {
	const (
		// The RTT is 20 ms, so each deadline is at 12.02 s.
		step     = "link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 1700}]"
		download = "link_changes: [{type: step, at_s: 0, downlink_kbps: 2400}, {type: tcp_cross_traffic, at_s: 10, hold_s: 10}]"
		collapse = "link_changes: [{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[10, 3000], [10, 1200]]}]"
	)
	// No picture of that layer completes, so check 10 sees nothing.
	sendTopLayer := func(period scenario.Interval, sessions ...history.SessionID) func(*fixture) {
		return func(f *fixture) {
			for _, id := range sessions {
				f.GetSession(id).SentLayers = append(f.GetSession(id).SentLayers, history.SentLayer{Interval: period, Layer: 2})
			}
		}
	}
	late := makePeriod(10, 12.11)
	runInjections(t, []injection{
		{name: "the layer ends before the deadline", sections: step, edit: sendTopLayer(makePeriod(10, 12.019), viewer)},
		{name: "the layer ends after the deadline", sections: step, check: CheckSentLayers, message: "1708 kbps were sent into 1700", edit: sendTopLayer(makePeriod(10, 12.021), viewer)},
		{name: "the layer only pauses at the deadline", sections: step, check: CheckSentLayers, edit: sendTopLayer(makePeriod(12.4, 14), viewer)},
		{name: "the download yields", sections: download, edit: sendTopLayer(late, viewer)},
		{name: "the download does not yield", sections: download, check: CheckSentLayers, message: "into 1200", edit: func(f *fixture) {
			sendTopLayer(late, viewer)(f)
			f.DropPictures(viewer, 0, makePeriod(13, 13.5))
			f.GetSession(viewer).LinkSamples = []history.LinkSample{{Interval: makePeriod(13, 14), Downlink: history.LinkCounters{DroppedPacketCount: 1}}}
		}},
		{name: "the group's total fits", sections: collapse, edit: sendTopLayer(late, viewer)},
		{name: "the group's total exceeds the link", sections: collapse, check: CheckSentLayers, message: "into 6000", edit: sendTopLayer(late, 3, 4, viewer)},
	})
}
