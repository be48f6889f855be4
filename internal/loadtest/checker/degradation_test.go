package checker

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

func TestOnlyAnAnnouncedAndNeededDegradationIsExcused(t *testing.T) {
	const kill = "faults: [{at_s: 10, type: kill, target: forwarder_with_most_viewers}]"
	type degradation struct {
		frozenSource         history.SessionID
		withheldSources      []history.SessionID
		endTime              time.Duration
		isUnaffected, isIdle bool
		hasReserve           bool
	}
	degrade := func(d degradation) func(*fixture) {
		return func(f *fixture) {
			if d.isUnaffected {
				f.InjectFault(0, historytest.SecondForwarder.Name)
			} else {
				f.InjectFault(0, historytest.FirstForwarder.Name)
			}
			if d.hasReserve {
				f.Run.Nodes = append(f.Run.Nodes, history.Node{Name: "north-forwarder-3", Role: history.RoleForwarder, Zone: "north"})
			}
			if !d.isIdle {
				loadForwarder(f, historytest.FirstForwarder, 20)
			}
			f.DropPictures(viewer, d.frozenSource, makePeriod(20, 26))
			f.GetSession(viewer).Degradations = []history.TileLimit{{At: 20 * time.Second, Sources: d.withheldSources}, {At: d.endTime}}
		}
	}
	const main, thumbnail, endTime = 0, 1, 25 * time.Second
	oneThumbnail, allTiles := []history.SessionID{thumbnail}, []history.SessionID{0, 1, 2, 3, 4}
	runInjections(t, []injection{
		{name: "thumbnail", sections: kill, edit: degrade(degradation{frozenSource: thumbnail, withheldSources: oneThumbnail, endTime: endTime})},
		{name: "main tile after all thumbnails", sections: kill, edit: degrade(degradation{frozenSource: main, withheldSources: allTiles, endTime: endTime})},
		{name: "main tile before the thumbnails", sections: kill, check: CheckBaseLayer, edit: degrade(degradation{frozenSource: main, withheldSources: []history.SessionID{main}, endTime: endTime})},
		{name: "not announced", sections: kill, check: CheckBaseLayer, edit: degrade(degradation{frozenSource: thumbnail, endTime: endTime})},
		{name: "freeze outlasts the announcement", sections: kill, check: CheckBaseLayer, edit: degrade(degradation{frozenSource: thumbnail, withheldSources: oneThumbnail, endTime: 23 * time.Second})},
		{name: "member kept its forwarder", sections: kill, check: CheckBaseLayer, edit: degrade(degradation{frozenSource: thumbnail, withheldSources: oneThumbnail, endTime: endTime, isUnaffected: true})},
		{name: "loss within the failover reserve", sections: kill, check: CheckBaseLayer, edit: degrade(degradation{frozenSource: thumbnail, withheldSources: oneThumbnail, endTime: endTime, hasReserve: true})},
		{name: "forwarder has capacity", sections: kill, check: CheckBaseLayer, edit: degrade(degradation{frozenSource: thumbnail, withheldSources: oneThumbnail, endTime: endTime, isIdle: true})},
	})
}

func TestMembersOfOneForwarderAreDegradedInOrder(t *testing.T) {
	const kill = "faults: [{at_s: 10, type: kill, target: forwarder_with_most_viewers}]"
	const publisher, otherViewer, endSeconds = 2, 4, 35
	thumbnails, allTiles := []history.SessionID{1}, []history.SessionID{0, 1, 2}
	// The first member is degraded at 20 s, and the second at 30 s.
	degrade := func(first history.SessionID, firstSources []history.SessionID, second history.SessionID) func(*fixture) {
		return func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.GetSession(first).Degradations = []history.TileLimit{{At: 20 * time.Second, Sources: firstSources}, {At: endSeconds * time.Second}}
			f.GetSession(second).Degradations = []history.TileLimit{{At: 30 * time.Second, Sources: thumbnails}, {At: endSeconds * time.Second}}
		}
	}
	runInjections(t, []injection{
		{name: "viewer before viewer", sections: kill, edit: degrade(viewer, thumbnails, otherViewer)},
		{name: "viewer before publisher", sections: kill, edit: degrade(viewer, thumbnails, publisher)},
		{name: "publisher before viewer", sections: kill, check: CheckBaseLayer, message: "out of order", edit: degrade(publisher, thumbnails, viewer)},
		{name: "teacher before publisher", sections: kill, check: CheckBaseLayer, message: "out of order", edit: degrade(0, thumbnails, publisher)},
		{name: "main tile before another member's thumbnails", sections: kill, check: CheckBaseLayer, message: "out of order", edit: degrade(viewer, allTiles, otherViewer)},
	})
}
