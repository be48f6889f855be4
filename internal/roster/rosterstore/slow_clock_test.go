package rosterstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const day = 24 * time.Hour

var noon = time.Date(2030, 1, 4, 12, 30, 0, 0, time.UTC)

// startStoreAtNoon returns a store whose client has read a global controller's report of noon.
func startStoreAtNoon(t *testing.T) (*Store, *eventstore.Store) {
	s := startStore(t, eventstore.Options{HasLog: true, HasOutbox: true})
	require.NoError(t, s.client.ReportClock(t.Context(), "global-1", noon))
	_, err := s.client.ConfirmTime(t.Context(), noon)
	require.NoError(t, err)
	return s, eventstore.New(s.client)
}

// countUnexpiredEvents runs the background steps and reads the log.
func countUnexpiredEvents(t *testing.T, events *eventstore.Store, wallTime time.Time, retention time.Duration) int {
	_, err := events.ArchiveLog(t.Context(), "", wallTime.Add(-retention), wallTime)
	require.NoError(t, err)
	_, err = events.ExpireArchive(t.Context(), "", wallTime.Add(-retention))
	require.NoError(t, err)
	logged, err := events.ReadLog(t.Context(), meetingID, wallTime)
	require.NoError(t, err)
	return len(logged)
}

func TestSlowClockOfOwnerShortensNoRetention(t *testing.T) {
	for name, test := range map[string]struct{ retention, firstClockLag, clockLag time.Duration }{
		"weeks":            {14 * day, 30 * day, 30 * day},
		"a year":           {14 * day, 365 * day, 365 * day},
		"within retention": {14 * day, 3 * day, 3 * day},
		"within one day":   {time.Hour, 5 * time.Hour, 5 * time.Hour},
		"step in a lesson": {14 * day, 0, 30 * day},
	} {
		t.Run(name, func(t *testing.T) {
			s, events := startStoreAtNoon(t)
			r, epoch, slowTime := roster.New(roster.State{}, roster.Options{}, 0), storetest.SetOwner(t, s.client, meetingID, "owner"), noon.Add(-test.clockLag)
			commitEach(t, s, r, epoch, noon.Add(-test.firstClockLag), makeJoin(r, "a", "1", signaling.RoleStudent))
			commitEach(t, s, r, epoch, slowTime, makeModeration(signaling.ActionEnd, ""))
			require.Equal(t, 2, countUnexpiredEvents(t, events, noon, test.retention), "the end and the departure")

			commitEach(t, s, r, epoch, slowTime.Add(-time.Hour), makeModeration(signaling.ActionBan, "b"))
			change := eventstore.Event{MeetingID: meetingID, Event: roster.Event{Kind: eventstore.KindChanged, UnixMs: slowTime.Add(-2 * time.Hour).UnixMilli()}}
			_, err := events.AddChanges(t.Context(), []eventstore.Event{change, change})
			require.NoError(t, err)
			require.Equal(t, 5, countUnexpiredEvents(t, events, noon.Add(test.retention), test.retention))

			require.Zero(t, countUnexpiredEvents(t, events, noon.Add(test.retention+day), test.retention))
			for _, prefix := range []string{"a/", "e/", "events/last/"} {
				remaining, err := s.client.Read(t.Context(), prefix)
				require.NoError(t, err)
				require.Empty(t, remaining.Entries, prefix)
			}
		})
	}
}

func TestSlowClockOfReaderHidesNoEvent(t *testing.T) {
	s, events := startStoreAtNoon(t)
	commitEach(t, s, roster.New(roster.State{}, roster.Options{}, 0), storetest.SetOwner(t, s.client, meetingID, "owner"), noon, makeModeration(signaling.ActionBan, "a"))
	require.Equal(t, 1, countUnexpiredEvents(t, events, noon, 14*day))
	logged, err := events.ReadLog(t.Context(), meetingID, noon.Add(-30*day))
	require.NoError(t, err)
	require.Len(t, logged, 1)

	require.NoError(t, s.client.ReportClock(t.Context(), "global-1", noon.AddDate(10, 0, 0)))
	require.Equal(t, 1, countUnexpiredEvents(t, events, noon, 14*day), "the report of a fast clock must not fail a read")
}

func TestSlowClockOfOwnerDropsNoUndeliveredEvent(t *testing.T) {
	s, events := startStoreAtNoon(t)
	commitEach(t, s, roster.New(roster.State{}, roster.Options{}, 0), storetest.SetOwner(t, s.client, meetingID, "owner"), time.Now().Add(-30*day), makeModeration(signaling.ActionBan, "a"))
	_, err := events.QueueOutbox(t.Context(), "")
	require.NoError(t, err)
	for expectedCount, horizon := range []time.Time{time.Now().Add(-14 * day), time.Now().Add(day)} {
		_, droppedCount, err := events.ExpireQueue(t.Context(), horizon, horizon)
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, droppedCount)
	}
}
