package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// cutHostLink schedules an outage of session 0, which is the speaker.
func cutHostLink(f *fixture, period scenario.Interval) {
	host := f.GetSession(0).Participant
	outage, restored := host.LinkPhases[0], host.LinkPhases[0]
	outage.Start, outage.UplinkKbps, restored.Start = period.Start, 0, period.End
	host.LinkPhases = append(host.LinkPhases, outage, restored)
}

func TestSuspensionForRecoveredTileIsExplained(t *testing.T) {
	// The viewer's link carries two of its three tiles. The third is in the reference for 5 s after the host's outage.
	suspendLastTile := func(f *fixture) {
		session := f.GetSession(viewer)
		lastSource := session.Subscriptions[len(session.Subscriptions)-1].Tiles[2].Source
		session.Participant.LinkPhases[0].DownlinkKbps = 500
		session.Suspensions = append(session.Suspensions, history.Suspension{At: 16 * time.Second, Sources: []history.SessionID{lastSource}})
		cutHostLink(f, makePeriod(15, 16))
		f.DropPictures(viewer, lastSource, makePeriod(16, 40))
	}
	runInjections(t, []injection{
		{name: "the host's tile has returned", edit: suspendLastTile},
		{name: "the host's tile takes no bandwidth", check: CheckBaseLayer, message: "was suspended", edit: func(f *fixture) {
			suspendLastTile(f)
			f.DropPictures(viewer, 0, makePeriod(15, 21))
		}},
		{name: "the forwarder is loaded", check: CheckBaseLayer, message: "was loaded", edit: func(f *fixture) {
			suspendLastTile(f)
			loadForwarder(f, historytest.FirstForwarder, 16)
		}},
	})
}

// omitTile takes the tile of session 1 out of the viewer's subscriptions for period.
func omitTile(f *fixture, period scenario.Interval) {
	session := f.GetSession(viewer)
	tiles := session.Subscriptions[len(session.Subscriptions)-1].Tiles
	others := slices.DeleteFunc(slices.Clone(tiles), func(tile history.Tile) bool { return tile.Source == 1 })
	session.Subscriptions = append(session.Subscriptions, history.Subscription{At: period.Start, Tiles: others}, history.Subscription{At: period.End, Tiles: tiles})
}

func TestTileThatTheClientDropsAtScheduledChangeIsExplained(t *testing.T) {
	// The change at 20 s divides the period of another member's camera, and so alters no reference.
	inject := func(omission, freeze scenario.Interval) func(*fixture) {
		return func(f *fixture) {
			other := f.GetSession(2).Participant
			other.Camera = []scenario.Interval{{Start: other.Camera[0].Start, End: 20 * time.Second}, {Start: 20 * time.Second, End: other.Camera[0].End}}
			omitTile(f, omission)
			f.DropPictures(viewer, 1, freeze)
		}
	}
	reportUnexplained := func(name string, edit func(*fixture)) injection {
		return injection{name: name, edit: edit, check: CheckBaseLayer, message: "no fault or move"}
	}
	runInjections(t, []injection{
		{name: "pictures are in flight at the change", edit: inject(makePeriod(20.1, 20.2), makePeriod(19.8, 21))},
		{name: "the subscription arrives late", edit: inject(makePeriod(20.1, 20.2), makePeriod(20.5, 21.9))},
		reportUnexplained("the freeze outlasts the exclusion", inject(makePeriod(20.1, 20.2), makePeriod(20.1, 22.2))),
		reportUnexplained("the freeze is older than the change", inject(makePeriod(20.1, 20.2), makePeriod(19, 21))),
		reportUnexplained("the client drops the tile before the change", inject(makePeriod(19.8, 19.9), makePeriod(19.8, 21))),
		reportUnexplained("the client drops the tile after the freeze", inject(makePeriod(21.5, 21.6), makePeriod(20.1, 21))),
	})
}

func TestTileThatDependsOnUnheardSpeakerIsExplained(t *testing.T) {
	freeze := func(f *fixture) { f.DropPictures(viewer, 1, makePeriod(23, 25)) }
	unsubscribe := func(f *fixture) {
		omitTile(f, makePeriod(22, 25))
		freeze(f)
	}
	runInjections(t, []injection{
		{name: "the speaker has no link", edit: func(f *fixture) {
			cutHostLink(f, makePeriod(20, 25))
			unsubscribe(f)
		}},
		{name: "the tile stays frozen after the speaker's link has returned", check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) {
			cutHostLink(f, makePeriod(20, 25))
			unsubscribe(f)
			f.DropPictures(viewer, 1, makePeriod(25, 28))
		}},
		{name: "the speaker has a link", check: CheckBaseLayer, message: "no fault or move", edit: unsubscribe},
		{name: "the client has subscribed", check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) {
			cutHostLink(f, makePeriod(20, 25))
			freeze(f)
		}},
	})
}
