package eventdb

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestInsertedCommandIsAppliedOnceAndKeepsItsCount(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		for lessonID := range int64(maxDeletedLessonCount + 1) {
			f.insertCommit(startTime, "math", eventstest.NewSession(lessonID+1, "ada", startTime, 0)...)
		}
		f.deliverBacklog()
		f.insertCommit(startTime.Add(2*day), "art", eventstest.NewSession(1, "bo", startTime.Add(2*day), 0)...)
		require.NoError(t, f.SetAside(t.Context(), f.listBacklog()[0], 400))
		expectedCounts := map[Command]int64{NewPruneCommand(startTime.Add(day)): 3 * (maxDeletedLessonCount + 1), NewReplayCommand(startTime.Add(day)): 2, NewResendCommand(""): 1}
		for _, expectedBacklogCount := range []int{2, 0} {
			for command := range expectedCounts {
				f.insertCommit(startTime.Add(2*day), events.FleetID, roster.Event{Kind: events.KindChanged, UnixMs: command.UnixMs, Detail: command.Action})
			}
			for hadWork := true; hadWork; {
				var err error
				hadWork, err = f.ContinuePendingCommands(t.Context())
				require.NoError(t, err)
			}
			require.Len(t, f.listSessions(Filter{}), 1)
			require.Len(t, f.listBacklog(), expectedBacklogCount)
			if expectedBacklogCount > 0 {
				f.deliverBacklog()
			}
		}
		for command, expectedCount := range expectedCounts {
			recordCount, isComplete, err := f.ContinueCommand(t.Context(), command)
			require.NoError(t, err)
			require.Equal(t, []any{expectedCount, true}, []any{recordCount, isComplete}, command.Action)
		}
	})
}

func TestRefilledDiscardAppliesInAnyOrderWithItsEvent(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		for _, steps := range [][]string{{"event", "record", "apply"}, {"record", "event", "apply"}, {"record", "apply", "event"}} {
			batch := f.newCommit("math", eventstest.NewSession(1, "ada", startTime, time.Hour)...)
			command := NewDiscardCommand(events.DescribeEvent(&batch[0]).ID)
			for _, step := range steps {
				switch step {
				case "event":
					require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, batch))
				case "record":
					f.insertCommit(startTime, events.FleetID, roster.Event{Kind: events.KindChanged, UnixMs: command.UnixMs, Detail: command.Action})
				default:
					_, err := f.ContinuePendingCommands(t.Context())
					require.NoError(t, err)
				}
			}
			backlog := f.listBacklog()
			require.Len(t, backlog, 1, steps)
			require.Equal(t, events.DescribeEvent(&batch[1]).ID, backlog[0].ID, steps)
			f.deliverBacklog()
			recordCount, _, err := f.ContinueCommand(t.Context(), command)
			require.NoError(t, err)
			require.EqualValues(t, 1, recordCount, steps)
		}
	})
}
