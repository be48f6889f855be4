package checker

import (
	"testing"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

func TestIgnoredOpeningOfRoomsIsReported(t *testing.T) {
	const sections = "events: [{type: open_rooms, at_s: 10, duration_s: 10, room_size: 2}]"
	// The fixture's store and audio know no rooms.
	acknowledgeOpening := func(f *fixture) {
		host := f.GetSession(0)
		host.Attempts = append(host.Attempts, history.Attempt{
			Operation: history.OperationModerate, Action: signaling.ActionOpenRooms, RequestID: 50, Start: 10 * time.Second, End: 11 * time.Second,
			Outcome: history.OutcomeAcknowledged, RosterVersion: host.RosterViews[len(host.RosterViews)-1].Version,
		})
	}
	runInjections(t, []injection{
		{name: "the store lacks the rooms", sections: sections, edit: acknowledgeOpening, check: CheckAcknowledgement, message: "the moderation was acknowledged"},
		{name: "audio leaves its room", sections: sections, edit: acknowledgeOpening, check: CheckRooms, message: "the audio of session 0 from room 0"},
		{name: "a video packet leaves its room", sections: sections, check: CheckRooms, message: "the video of session 1 from room 1", edit: func(f *fixture) {
			acknowledgeOpening(f)
			f.GetSession(0).WireRuns = append(f.GetSession(0).WireRuns, history.WireRun{Stream: history.Stream{Source: 1}, LatestCapture: 11500 * time.Millisecond})
		}},
	})
}
