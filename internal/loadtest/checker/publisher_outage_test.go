package checker

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// suspendThirdTile limits the viewer's link to two of its three tiles, and drops the third tile's pictures
// for freeze. The viewer learns of the suspension at announcedAt.
func suspendThirdTile(f *fixture, freeze scenario.Interval, announcedAt time.Duration) {
	session := f.GetSession(viewer)
	source := session.Subscriptions[len(session.Subscriptions)-1].Tiles[2].Source
	session.Participant.LinkPhases[0].DownlinkKbps = 500
	session.Suspensions = append(session.Suspensions, history.Suspension{At: announcedAt, Sources: []history.SessionID{source}}, history.Suspension{At: freeze.End})
	f.DropPictures(viewer, source, freeze)
}

func TestSuspensionAtStartOfEarlierTileOutageIsExplained(t *testing.T) {
	// The third tile enters the reference at 15 s, when the host's uplink fails.
	inject := func(freeze scenario.Interval, edits ...func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			cutHostLink(f, makePeriod(15, 40))
			f.DropPictures(viewer, 0, makePeriod(15, 40))
			suspendThirdTile(f, freeze, freeze.Start)
			for _, edit := range edits {
				edit(f)
			}
		}
	}
	timelyFreeze := makePeriod(10, 16.5)
	runInjections(t, []injection{
		{name: "the tile resumes after 1.5 s", edit: inject(timelyFreeze)},
		{name: "the tile resumes after 2.2 s", check: CheckBaseLayer, message: "was suspended", edit: inject(makePeriod(10, 17.2))},
		{name: "the suspension starts later in the outage", check: CheckBaseLayer, message: "was suspended", edit: inject(makePeriod(18, 19))},
		{name: "the link carries all tiles", check: CheckBaseLayer, message: "was suspended", edit: inject(makePeriod(15.1, 16.5), func(f *fixture) {
			f.GetSession(viewer).Participant.LinkPhases[0].DownlinkKbps = 700
		})},
		{name: "no suspension is announced", check: CheckBaseLayer, message: "no fault or move", edit: inject(timelyFreeze, func(f *fixture) {
			f.GetSession(viewer).Suspensions = nil
		})},
		{name: "the forwarder is loaded", check: CheckBaseLayer, message: "was loaded", edit: inject(timelyFreeze, func(f *fixture) {
			loadForwarder(f, historytest.FirstForwarder, 16)
		})},
	})
}

func TestSuspensionAtTileChangeBesideRecoveredTileIsExplained(t *testing.T) {
	// The reference omits the host's tile until 21 s. The second tile returns at 18 s and displaces the third.
	inject := func(freeze scenario.Interval, announcedAt time.Duration) func(*fixture) {
		return func(f *fixture) {
			cutHostLink(f, makePeriod(15, 16))
			publisher := f.GetSession(1).Participant
			publisher.Camera = []scenario.Interval{{Start: publisher.Camera[0].Start, End: 17 * time.Second}, {Start: 18 * time.Second, End: publisher.Camera[0].End}}
			suspendThirdTile(f, freeze, announcedAt)
		}
	}
	runInjections(t, []injection{
		{name: "pictures are in flight at the change", edit: inject(makePeriod(17.9, 40), 18050*time.Millisecond)},
		{name: "the suspension precedes the change", check: CheckBaseLayer, message: "was suspended", edit: inject(makePeriod(17.7, 40), 17750*time.Millisecond)},
		{name: "a picture is late before the change", check: CheckBaseLayer, message: "was suspended", edit: inject(makePeriod(17.2, 40), 18050*time.Millisecond)},
	})
}

func TestPicturesInFlightAtUnsubscriptionForUnheardSpeakerAreExplained(t *testing.T) {
	inject := func(omission scenario.Interval) func(*fixture) {
		return func(f *fixture) {
			cutHostLink(f, makePeriod(20, 25))
			omitTile(f, omission)
			f.DropPictures(viewer, 1, makePeriod(23, 25))
		}
	}
	runInjections(t, []injection{
		{name: "no picture is late at the unsubscription", edit: inject(makePeriod(23.1, 25))},
		{name: "a picture is late before the unsubscription", check: CheckBaseLayer, message: "no fault or move", edit: inject(makePeriod(23.6, 25))},
	})
}
