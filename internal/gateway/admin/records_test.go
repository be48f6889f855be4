package admin

import (
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func startTestClient(t *testing.T) *Client {
	return newTestClient(t, storetest.StartMember(t).GetClient())
}

func newTestClient(t *testing.T, storeClient *store.Client) *Client {
	environment := &node.Environment{Identity: node.Identity{Role: pki.RoleOperator}, Config: config.NewCluster(), Logger: slog.Default()}
	environment.Config.Directory = t.TempDir()
	require.NoError(t, database.Prepare(environment.Config))
	client := NewClient(environment, storeClient)
	t.Cleanup(client.Close)
	return client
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
	rosterstore.New(committer).Commit(
		"math", storetest.SetOwner(t, client.store, "math", "owner"), r.BeginCommit(time.Now()), func(status roster.CommitStatus, _ uint64) { statuses <- status })
	require.Equal(t, roster.StatusApplied, <-statuses)
}

func TestAttendanceHasBothSessionsOfOneCommit(t *testing.T) {
	client := startTestClient(t)
	commitJoins(t, client, "first", "second")
	page, err := client.ReadAttendance(t.Context(), "math", 0, PageRequest{})
	require.NoError(t, err)
	require.Len(t, page.Items, 2)
	require.Equal(t, []string{"replaced", ""}, []string{page.Items[0].EndReason, page.Items[1].EndReason})
}

func TestPageTokenWithNULIsInvalid(t *testing.T) {
	_, err := startTestClient(t).ListRejected(t.Context(), PageRequest{Token: base64.RawURLEncoding.EncodeToString([]byte(`"\u0000"`))})
	require.Equal(t, errInvalidPageToken, err)
}

func TestBacklogHasEventsThatNoGatewayHasQueued(t *testing.T) {
	client := startTestClient(t)
	commitJoins(t, client, "first", "second")
	for webhookURL, expectedCount := range map[string]int{"": 0, "https://portal.example": 3} {
		client.environment.Config.Gateway.WebhookURL = webhookURL
		page, err := client.ListBacklog(t.Context(), PageRequest{})
		require.NoError(t, err)
		require.Len(t, page.Items, expectedCount)
		backlogCount, err := client.CountBacklog(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, backlogCount)
	}
}

func TestRetentionErasureAndPruneAreAudited(t *testing.T) {
	client, caller := startTestClient(t), &auth.Caller{ID: "operator"}
	commitJoins(t, client, "first", "second")
	retention, err := client.ReadRetention(t.Context(), eventdb.HistoryRetention)
	require.NoError(t, err)
	require.Equal(t, 365*24*time.Hour, retention)
	require.ErrorContains(t, client.SetRetention(t.Context(), caller, eventdb.HistoryRetention, 12*time.Minute), "at least 1d")
	require.NoError(t, client.SetRetention(t.Context(), caller, eventdb.HistoryRetention, 48*time.Hour))
	retention, err = client.ReadRetention(t.Context(), eventdb.HistoryRetention)
	require.NoError(t, err)
	require.Equal(t, 48*time.Hour, retention)

	_, err = client.EraseParticipant(t.Context(), caller, "student")
	require.NoError(t, err)
	attendance, err := client.ReadAttendance(t.Context(), "math", 0, PageRequest{})
	require.NoError(t, err, "the meeting is running")
	require.Empty(t, attendance.Items)

	oldChanges := make([]events.StoredEvent, 3)
	for index := range oldChanges {
		oldChanges[index] = events.StoredEvent{RosterKey: events.FleetID, Index: index, Event: roster.Event{Kind: events.KindChanged}}
	}
	require.NoError(t, client.callDatabase(t.Context(), func(ctx context.Context, tables *eventdb.Tables) error {
		return tables.InsertEvents(ctx, &eventdb.Cursor{Inserted: events.Watermark{UnixMs: time.Now().Add(-25 * time.Hour).UnixMilli()}}, oldChanges)
	}))
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", time.Now()))
	recordCount, err := client.Prune(t.Context(), caller, 24*time.Hour)
	require.NoError(t, err)
	require.EqualValues(t, len(oldChanges), recordCount)
	_, err = client.ResendRejected(t.Context(), caller, "absent")
	require.Equal(t, errNotRejected, err)

	audit, err := client.ReadFleetAudit(t.Context(), PageRequest{})
	require.NoError(t, err)
	require.Len(t, audit.Items, 3)
	require.Regexp(t, `set_retention:48h0m0s api/operator.*student.*erase_participant api/operator.*prune:`, fmt.Sprint(audit.Items))
}
