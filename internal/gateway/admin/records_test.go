package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func startTestClient(t *testing.T) *Client {
	return NewClient(&node.Environment{Config: config.NewCluster()}, storetest.StartMember(t).GetClient())
}

// commitJoins stores one commit of the meeting "math", in which one student joins with each of sessionIDs.
func commitJoins(t *testing.T, client *Client, sessionIDs ...string) {
	committer := store.NewCommitter(client.store, store.CommitterOptions{})
	defer committer.Close()
	r := roster.New(roster.State{}, roster.Options{}, 0)
	for _, sessionID := range sessionIDs {
		join := &roster.Join{Member: signaling.Member{Index: r.ReserveIndex(), Role: signaling.RoleStudent}}
		require.Nil(t, r.Submit(0, &roster.Request{Origin: roster.Origin{ParticipantID: "student", SessionID: sessionID}, ID: 1, Join: join}))
	}
	statuses := make(chan roster.CommitStatus, 1)
	rosterstore.New(client.store, committer, eventstore.Options{HasLog: true, HasOutbox: true}).Commit(
		"math", storetest.SetOwner(t, client.store, "math", "owner"), r.BeginCommit(time.Now()), func(status roster.CommitStatus, _ uint64) { statuses <- status })
	require.Equal(t, roster.StatusApplied, <-statuses)
}

func TestAttendanceHasBothSessionsOfOneCommit(t *testing.T) {
	client := startTestClient(t)
	commitJoins(t, client, "first", "second")
	sessions, err := client.ReadAttendance(t.Context(), "math", 0)
	require.NoError(t, err)
	require.Len(t, sessions, 2)
	require.Equal(t, []string{"replaced", ""}, []string{sessions[0].EndReason, sessions[1].EndReason})
}

func TestBacklogHasEventsThatNoGatewayHasQueued(t *testing.T) {
	client := startTestClient(t)
	commitJoins(t, client, "first", "second")
	page, backlogCount, err := client.ListBacklog(t.Context(), PageRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 3, backlogCount)
	require.Len(t, page.Items, 3)
}

func TestEventsOfRunningLessonDoNotExpire(t *testing.T) {
	client := startTestClient(t)
	commitJoins(t, client, "first", "second")
	_, err := client.events.ArchiveLog(t.Context(), "", time.Now().Add(time.Second), time.Now())
	require.NoError(t, err)
	sessions, err := client.ReadAttendance(t.Context(), "math", 0)
	require.NoError(t, err)
	require.Len(t, sessions, 2)
}

func TestPruneDeletesDaysThatAreNotArchived(t *testing.T) {
	client, firstKeptTime := startTestClient(t), time.Now().Add(-23*time.Hour)
	changes := make([]eventstore.Event, 1001)
	for index := range changes {
		changes[index] = eventstore.Event{MeetingID: "math", Event: roster.Event{Kind: eventstore.KindChanged, UnixMs: time.Now().Add(-48 * time.Hour).UnixMilli()}}
	}
	changes[0].UnixMs = firstKeptTime.UnixMilli()
	_, err := client.events.AddChanges(t.Context(), changes)
	require.NoError(t, err)
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", time.Now()))
	recordCount, err := client.Prune(t.Context(), &auth.Caller{}, 24*time.Hour)
	require.NoError(t, err)
	require.Equal(t, 1000, recordCount)
	events, err := client.events.ReadLog(t.Context(), "math", time.Now())
	require.NoError(t, err)
	require.Len(t, events, 1)
}
