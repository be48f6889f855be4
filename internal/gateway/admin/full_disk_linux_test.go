package admin

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
)

func TestErasureAndPruneWorkOnAFullDisk(t *testing.T) {
	const namespaceVariable = "GALEMEET_TEST_MOUNT_NAMESPACE"
	t.Parallel()
	if os.Getenv(namespaceVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	client, caller := startTestClient(t), &auth.Caller{ID: "operator"}
	cluster := client.environment.Config
	path, err := cluster.GetEmbeddedDatabasePath()
	require.NoError(t, err)
	require.NoError(t, unix.Mount("tmpfs", filepath.Dir(path), "tmpfs", 0, "size=48m"))
	defer func() { require.NoError(t, unix.Unmount(filepath.Dir(path), unix.MNT_DETACH)) }()
	require.NoError(t, database.Prepare(cluster))
	require.NoError(t, database.HoldDiskReserve(cluster))
	opened, err := client.openDatabase()
	require.NoError(t, err)
	fillDisk := func(fileName string) {
		require.NoError(t, opened.OverwriteDeletedRows(t.Context()))
		require.ErrorIs(t, os.WriteFile(filepath.Join(filepath.Dir(path), fileName), make([]byte, 48<<20), 0o600), unix.ENOSPC)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, client.callHistory(ctx, readNoResult))

	fillDisk("first")
	commitJoins(t, client, "session")
	rowCount, err := client.EraseParticipant(ctx, caller, "student")
	require.NoError(t, err)
	require.Positive(t, rowCount)
	fillDisk("second")
	require.NoError(t, client.store.ReportClock(ctx, "global-1", time.Now()))
	_, err = client.Prune(ctx, caller, 24*time.Hour)
	require.NoError(t, err)
}
