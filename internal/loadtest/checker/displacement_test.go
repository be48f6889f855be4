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

// omitTileAtChange schedules a change at 20 s. It divides the period of another member's camera, and so alters no reference.
func omitTileAtChange(omission, freeze scenario.Interval) func(*fixture) {
	return func(f *fixture) {
		other := f.GetSession(2).Participant
		other.Camera = []scenario.Interval{{Start: other.Camera[0].Start, End: 20 * time.Second}, {Start: 20 * time.Second, End: other.Camera[0].End}}
		omitTile(f, omission)
		f.DropPictures(viewer, 1, freeze)
	}
}

func TestUnsubscribedTileIsExplainedOnLoadedForwarder(t *testing.T) {
	inject := func(omission, freeze scenario.Interval, keyframeTimesS ...float64) func(*fixture) {
		return func(f *fixture) {
			omitTileAtChange(omission, freeze)(f)
			loadForwarder(f, historytest.FirstForwarder, int(freeze.Start.Seconds()))
			pictures := f.GetSession(1).SentPictures
			for index, sent := range pictures {
				if makePeriod(19, 23).Contains(sent.CapturedAt) {
					pictures[index].IsKeyframe = slices.ContainsFunc(keyframeTimesS, func(timeS float64) bool { return makePeriod(timeS, timeS+0.03).Contains(sent.CapturedAt) })
				}
			}
		}
	}
	reportLoad := func(name string, edit func(*fixture)) injection {
		return injection{name: name, edit: edit, check: CheckBaseLayer, message: "was loaded"}
	}
	omission := makePeriod(20.1, 20.4)
	runInjections(t, []injection{
		{name: "the tile returns at the next keyframe", edit: inject(omission, makePeriod(20, 20.6), 20.6)},
		{name: "the tile returns with a replay", edit: inject(omission, makePeriod(20, 20.3), 20.3)},
		reportLoad("the forwarder skips a keyframe", inject(omission, makePeriod(20, 21.1), 20.6, 21.1)),
		reportLoad("the keyframe follows the exclusion", inject(omission, makePeriod(20, 22.2), 22.2)),
		reportLoad("a picture was late before the omission", inject(omission, makePeriod(19.5, 20.6), 20.6)),
		reportLoad("the freeze ends before the omission", inject(omission, makePeriod(19.8, 20.05), 20.05)),
		reportLoad("the freeze starts after the omission", inject(omission, makePeriod(20.5, 21), 21)),
		reportLoad("no scheduled change precedes the omission", inject(makePeriod(19.6, 19.9), makePeriod(19.6, 20), 20)),
	})
}

func TestMainTileThatRendersAsThumbnailLosesNoBaseLayer(t *testing.T) {
	demote := func(period, missing scenario.Interval) func(*fixture) {
		return func(f *fixture) {
			omitTileAtChange(period, scenario.Interval{})(f)
			subscriptions := f.GetSession(viewer).Subscriptions
			subscriptions[len(subscriptions)-2].Tiles = []history.Tile{{Source: 1, MaxLayer: 2}, {Source: 0}, {Source: 2}}
			f.DropPictures(viewer, 0, missing)
			loadForwarder(f, historytest.FirstForwarder, int(period.Start.Seconds()))
		}
	}
	runInjections(t, []injection{
		{name: "every picture renders", edit: demote(makePeriod(20.1, 20.4), scenario.Interval{})},
		{name: "pictures are missing", check: CheckBaseLayer, message: "was loaded", edit: demote(makePeriod(20.1, 20.4), makePeriod(20.1, 20.4))},
		{name: "the demotion outlasts the exclusion", check: CheckBaseLayer, message: "was loaded", edit: demote(makePeriod(20.1, 22.4), scenario.Interval{})},
		{name: "no scheduled change", check: CheckBaseLayer, message: "was loaded", edit: demote(makePeriod(15.1, 15.4), scenario.Interval{})},
	})
}

func TestTileThatTheClientDropsAtScheduledChangeIsExplained(t *testing.T) {
	reportUnexplained := func(name string, edit func(*fixture)) injection {
		return injection{name: name, edit: edit, check: CheckBaseLayer, message: "no fault or move"}
	}
	runInjections(t, []injection{
		{name: "pictures are in flight at the change", edit: omitTileAtChange(makePeriod(20.1, 20.2), makePeriod(19.8, 21))},
		{name: "the subscription arrives late", edit: omitTileAtChange(makePeriod(20.1, 20.2), makePeriod(20.5, 21.9))},
		reportUnexplained("the freeze outlasts the exclusion", omitTileAtChange(makePeriod(20.1, 20.2), makePeriod(20.1, 22.2))),
		reportUnexplained("the freeze is older than the change", omitTileAtChange(makePeriod(20.1, 20.2), makePeriod(19, 21))),
		reportUnexplained("the client drops the tile before the change", omitTileAtChange(makePeriod(19.8, 19.9), makePeriod(19.8, 21))),
		reportUnexplained("the client drops the tile after the freeze", omitTileAtChange(makePeriod(21.5, 21.6), makePeriod(20.1, 21))),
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
