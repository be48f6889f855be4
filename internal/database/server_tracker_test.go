package database_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
)

// The URL's first host stands for a failed primary that restarts after the promotion of the second.
func TestServerIDChangesWithQueryOnSecondPrimary(t *testing.T) {
	t.Parallel()
	first, second := databasetest.StartPostgreSQL(t), databasetest.StartPostgreSQL(t)
	cluster := second.GetCluster()
	databaseURL := fmt.Sprintf("postgres://galemeet@/postgres?host=%s,%s&port=5432", filepath.Dir(first.GetDataDirectory()), filepath.Dir(second.GetDataDirectory()))
	require.NoError(t, os.WriteFile(cluster.History.DatabaseURLFile, []byte(databaseURL), 0o600))
	first.Kill()
	unmixed, mixed := databasetest.Open(t, cluster), databasetest.Open(t, cluster)
	readServerID := func(opened *database.Database) string {
		serverID, err := opened.ReadServerID(t.Context())
		require.NoError(t, err)
		return serverID
	}
	// The transaction holds the pool's only connection, and returns it last, so that ReadServerID gets it again.
	queryOnNewConnection := func(opened *database.Database) {
		require.NoError(t, opened.RunTransaction(t.Context(), func(*database.Transaction) error {
			_, err := opened.ReadUnixMs(t.Context())
			return err
		}))
	}
	serverID := readServerID(unmixed)
	queryOnNewConnection(unmixed)
	require.Equal(t, serverID, readServerID(unmixed))

	serverID = readServerID(mixed)
	first.Start()
	queryOnNewConnection(mixed)
	require.NotEqual(t, serverID, readServerID(mixed))
}
