package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// newPostgreSQLClient returns a client of the store of embedded whose cluster file selects server.
func newPostgreSQLClient(t *testing.T, embedded *Client, server *databasetest.Server) *Client {
	client := newTestClient(t, embedded.store)
	client.environment.Config.History = server.GetCluster().History
	return client
}

// A restart stands for a failover, after which the server may lack the events that the call has waited for.
func TestHistoryCallFailsIfServerChangesAfterBarrier(t *testing.T) {
	t.Parallel()
	server := databasetest.StartPostgreSQL(t)
	client := newPostgreSQLClient(t, startTestClient(t), server)
	opened, err := client.openDatabase()
	require.NoError(t, err)
	opened.DisableIdleConnections()
	for _, result := range []error{nil, errInvalidPageToken} {
		require.Equal(t, result, client.callHistory(t.Context(), func(context.Context, *eventdb.Tables) error { return result }))
		err := client.callHistory(t.Context(), func(context.Context, *eventdb.Tables) error {
			server.Kill()
			server.Start()
			return result
		})
		require.Equal(t, &signaling.Error{Code: signaling.CodeUnavailable, Message: errServerChanged.Error()}, err)
	}
}

func TestReturnToEmbeddedDatabaseExcludesImportedOne(t *testing.T) {
	t.Parallel()
	embedded, caller := startTestClient(t), &auth.Caller{ID: "operator"}
	countSessions := func(client *Client) int {
		page, err := client.ReadAttendance(t.Context(), "math", 0, PageRequest{})
		require.NoError(t, err)
		return len(page.Items)
	}
	commitJoins(t, embedded, "first")
	require.Equal(t, 1, countSessions(embedded))
	imported := newPostgreSQLClient(t, embedded, databasetest.StartPostgreSQL(t))
	path, err := embedded.environment.Config.GetEmbeddedDatabasePath()
	require.NoError(t, err)
	_, err = imported.ImportDatabase(t.Context(), caller, path)
	require.NoError(t, err)
	require.Equal(t, 1, countSessions(imported))

	databaseID, err := embedded.AttachDatabase(t.Context(), caller)
	require.NoError(t, err)
	tables, err := imported.openTables()
	require.NoError(t, err)
	_, _, err = tables.VerifyAttachment(t.Context(), imported.outbox)
	require.ErrorIs(t, err, events.ErrOtherDatabase)
	require.Equal(t, 1, countSessions(embedded))
	repeatedID, err := embedded.AttachDatabase(t.Context(), caller)
	require.NoError(t, err)
	require.Equal(t, databaseID, repeatedID)
}

// saveStandby returns the function that returns the embedded database of client to its present content.
func saveStandby(t *testing.T, client *Client) (failOver func()) {
	opened, err := client.openDatabase()
	require.NoError(t, err)
	standbyPath := filepath.Join(t.TempDir(), "standby.db")
	require.NoError(t, opened.WriteSnapshot(t.Context(), standbyPath))
	return func() {
		require.NoError(t, opened.ReplaceContent(t.Context(), databasetest.Open(t, &config.Cluster{History: config.History{EmbeddedFile: standbyPath}})))
	}
}

func TestFailoverUndoesNoPruneReplayOrDiscard(t *testing.T) {
	t.Parallel()
	client, caller := startTestClient(t), &auth.Caller{ID: "operator"}
	client.environment.Config.Gateway.WebhookURL = "https://portal.example"
	commitJoins(t, client, "first", "second")
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", time.Now()))
	var backlog []eventdb.QueuedEvent
	require.NoError(t, client.callHistory(t.Context(), func(ctx context.Context, tables *eventdb.Tables) (err error) {
		backlog, err = tables.ListBacklog(ctx, 0, 10)
		require.Len(t, backlog, 3)
		expired := []events.StoredEvent{{RosterKey: "art", Event: roster.Event{Kind: events.KindChanged}}}
		return cmp.Or(err, tables.SetAside(ctx, backlog[0], 400), tables.ConfirmDelivery(ctx, backlog[1:]),
			tables.InsertEvents(ctx, &eventdb.Cursor{Inserted: events.Watermark{UnixMs: time.Now().Add(-48 * time.Hour).UnixMilli()}}, expired))
	}))
	failOver := saveStandby(t, client)

	prunedCount, pruneErr := client.Prune(t.Context(), caller, 24*time.Hour)
	discardedCount, discardErr := client.DiscardRejected(t.Context(), caller, backlog[0].ID)
	replayedCount, replayErr := client.ReplayEvents(t.Context(), caller, time.Now().Add(-time.Hour))
	require.NoError(t, cmp.Or(pruneErr, discardErr, replayErr))
	require.Equal(t, []int64{1, 1, 3}, []int64{prunedCount, discardedCount, int64(replayedCount)})
	require.NoError(t, client.callHistory(t.Context(), func(ctx context.Context, tables *eventdb.Tables) error { return tables.ConfirmDelivery(ctx, backlog) }))
	backlogCount, err := client.CountBacklog(t.Context())
	require.NoError(t, err)
	require.Zero(t, backlogCount, "the insertion of its record has repeated the replay")

	failOver()
	backlogCount, err = client.CountBacklog(t.Context())
	require.NoError(t, err)
	assert.EqualValues(t, 3, backlogCount)
	rejected, err := client.ListRejected(t.Context(), PageRequest{})
	require.NoError(t, err)
	assert.Empty(t, rejected.Items)
	_, err = client.ReadAudit(t.Context(), "art", PageRequest{})
	assert.True(t, HasErrorCode(err, CodeNotFound), err)
}

func TestReplayOfExpiredEventsIsRefusedWithoutEffect(t *testing.T) {
	t.Parallel()
	client, caller := startTestClient(t), &auth.Caller{ID: "operator"}
	client.environment.Config.Gateway.WebhookURL = "https://portal.example"
	commitJoins(t, client, "first")
	require.NoError(t, client.callHistory(t.Context(), func(ctx context.Context, tables *eventdb.Tables) error {
		_, _, err := tables.ExpireQueue(ctx, time.Now().AddDate(1, 0, 0), time.Hour, time.Hour)
		return err
	}))
	_, err := client.ReplayEvents(t.Context(), caller, time.Now().Add(-time.Hour))
	require.ErrorContains(t, err, "have expired")
	audit, err := client.ReadFleetAudit(t.Context(), PageRequest{})
	require.NoError(t, err)
	require.Empty(t, audit.Items)
}

func TestDiscardOfEventThatIsNotRejectedKeepsItInTheBacklog(t *testing.T) {
	t.Parallel()
	client := startTestClient(t)
	client.environment.Config.Gateway.WebhookURL = "https://portal.example"
	commitJoins(t, client, "first")
	before, err := client.ListBacklog(t.Context(), PageRequest{})
	require.NoError(t, err)
	var event events.Event
	require.NoError(t, json.Unmarshal(before.Items[0], &event))
	_, err = client.DiscardRejected(t.Context(), &auth.Caller{ID: "operator"}, event.ID)
	require.True(t, HasErrorCode(err, CodeNotFound), err)
	after, err := client.ListBacklog(t.Context(), PageRequest{})
	require.NoError(t, err)
	require.Equal(t, before, after)
}
