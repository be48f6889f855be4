package checker

import (
	"testing"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

func TestDownshiftIsJudgedOutsideGapsOfTheSourceUplink(t *testing.T) {
	const reduction = "link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 800}]"
	const sourceID, undisturbedID = 0, 4
	freezeAllViewers := func(f *fixture) {
		for _, session := range f.Meetings[0].Sessions {
			f.DropPictures(session.ID, sourceID, makePeriod(10, 13))
		}
	}
	congestUplink := func(f *fixture) {
		f.GetSession(sourceID).LinkSamples = []history.LinkSample{{Interval: makePeriod(10, 16), Uplink: history.LinkCounters{DroppedPacketCount: 1}}}
	}
	keepOneLink := func(f *fixture) {
		participant := f.GetSession(undisturbedID).Participant
		participant.LinkPhases = participant.LinkPhases[:1]
	}
	combineEdits := func(edits ...func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			for _, edit := range edits {
				edit(f)
			}
		}
	}
	freezeSource := combineEdits(freezeAllViewers, congestUplink, keepOneLink)
	t.Run("known bug", func(t *testing.T) {
		knownbug.ExpectFailure(t, "checker-blames-wrong-viewer", "time until the layers fit", func(t *testing.T) {
			runInjections(t, []injection{{name: "uplink freezes all viewers", sections: reduction, edit: freezeSource}})
		})
	})
	runInjections(t, []injection{
		{name: "every viewer has a reduction", sections: reduction, check: CheckLayerFit, message: "to 800 kbps", edit: combineEdits(freezeAllViewers, congestUplink)},
		{name: "other viewers render the source", sections: reduction, check: CheckLayerFit, message: "to 800 kbps",
			edit: combineEdits(congestUplink, keepOneLink, func(f *fixture) { f.DropPictures(viewer, sourceID, makePeriod(10, 13)) })},
		{name: "tile resumes later than the source", sections: reduction, check: CheckLayerFit, message: "to 800 kbps",
			edit: combineEdits(freezeSource, func(f *fixture) { f.DropPictures(viewer, sourceID, makePeriod(13, 14)) })},
		{name: "tile resumes above the capacity", sections: reduction, check: CheckLayerFit, message: "to 800 kbps",
			edit: combineEdits(freezeSource, func(f *fixture) { f.SetLayer(viewer, sourceID, makePeriod(13, 15), 2) })},
	})
}
