package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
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
