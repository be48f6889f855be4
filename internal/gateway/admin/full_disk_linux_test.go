package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/diskspace/diskspacetest"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// startClientOnFullDisk returns a client whose disk has only the released reserve of 2 MiB, and whose outbox needs more than that.
func startClientOnFullDisk(t *testing.T) *Client {
	client := startClientWithHeldReserve(t)
	client.ReleaseDiskReserve()
	return client
}

// startClientWithHeldReserve is startClientOnFullDisk before the release.
func startClientWithHeldReserve(t *testing.T) *Client {
	client, directory := startTestClient(t), t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=3900k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	cluster := client.environment.Config
	cluster.History.EmbeddedFile = filepath.Join(directory, "history.db")
	require.NoError(t, database.Prepare(cluster))
	require.NoError(t, database.HoldDiskReserve(cluster))
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", time.Now()))
	_, err := client.EraseParticipant(t.Context(), &auth.Caller{ID: "operator"}, "nobody")
	require.NoError(t, err)
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 4<<20), 0o600), unix.ENOSPC)
	var backlog []roster.Event
	for index := range 3000 {
		backlog = append(backlog, eventstest.NewSession(1, fmt.Sprint("student-", index), time.Now(), time.Hour)...)
	}
	eventstest.CommitEvents(t, client.store, "math", backlog...)
	return client
}

func TestPruneOnFullDiskInsertsNoBacklog(t *testing.T) {
	t.Parallel()
	diskspacetest.RunInMountNamespace(t, func() {
		_, err := startClientOnFullDisk(t).Prune(t.Context(), &auth.Caller{ID: "operator"}, 24*time.Hour)
		require.NoError(t, err)
	})
}

func TestFailedErasureOnFullDiskLeavesReserveForPrune(t *testing.T) {
	t.Parallel()
	diskspacetest.RunInMountNamespace(t, func() {
		client := startClientWithHeldReserve(t)
		_, restoreReserve, err := client.PrepareErasure(t.Context(), "student-1")
		require.Error(t, err)
		restoreReserve()
		reserve, err := os.Stat(client.environment.Config.History.EmbeddedFile + ".reserve")
		require.NoError(t, err)
		require.EqualValues(t, 1<<20, reserve.Size())
		client.ReleaseDiskReserve()
		_, err = client.Prune(t.Context(), &auth.Caller{ID: "operator"}, 24*time.Hour)
		require.NoError(t, err)
	})
}

func TestErasureWorksOnFullDiskBesideLargeBacklog(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "backlog-consumes-disk-reserve", "the erasure has failed", func(t *testing.T) {
		diskspacetest.RunInMountNamespace(t, func() {
			_, err := startClientOnFullDisk(t).EraseParticipant(t.Context(), &auth.Caller{ID: "operator"}, "student-1")
			require.NoError(t, err, "the erasure has failed")
		})
	})
}
