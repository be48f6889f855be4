package globalcontroller_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// restoreBackupWithoutNodes returns a restored cluster, and a function that runs a command on it.
func restoreBackupWithoutNodes(t *testing.T, outageDuration time.Duration) (*localcluster.Cluster, func(...string) (string, error)) {
	cluster := clustertest.Start(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north"}}, PlainHTTP: true, Configure: func(settings *config.Cluster) {
		settings.Lease.OutageDuration = outageDuration
	}})
	return cluster, restoreOwnBackup(t, cluster)
}

func restoreOwnBackup(t *testing.T, cluster *localcluster.Cluster) func(...string) (string, error) {
	runCommand := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--config", cluster.ConfigPath)...).CombinedOutput()
		return string(output), err
	}
	members, path := cluster.SelectRole(pki.RoleGlobalController), filepath.Join(t.TempDir(), "backup")
	output, err := runCommand("backup", path)
	require.NoError(t, err, output)
	localcluster.KillAll(members)
	output, err = runCommand("restore", path, "--name", members[0].Name, "--data-directory", members[0].DataDirectory)
	require.NoError(t, err, output)
	for _, member := range members {
		require.NoError(t, member.Start())
	}
	return runCommand
}

func TestRestoreOfBackupWithoutNodesWaitsForLaterLeases(t *testing.T) {
	t.Parallel()
	cluster, runCommand := restoreBackupWithoutNodes(t, time.Hour)
	// The command asks the replicas in order, so at least one of the two leaders is not the last.
	for range 2 {
		require.Eventually(t, func() bool {
			output, _ := runCommand("drain", "--zone", "north", "--undo")
			return strings.Contains(output, "the store was restored") && !strings.Contains(output, "is the leader")
		}, testTimeout, pollInterval)
		killLeader(t, cluster)
	}
}

func TestEndOfRestoreHoldIsStored(t *testing.T) {
	t.Parallel()
	cluster, runCommand := restoreBackupWithoutNodes(t, 0)
	require.Eventually(t, func() bool {
		_, err := runCommand("drain", "--zone", "north", "--undo")
		return err == nil
	}, testTimeout, pollInterval)
	client, err := store.NewClusterClient(nodetest.NewEnvironment(t, cluster.Config, pki.RoleOperator, ""))
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool {
		snapshot, err := client.Read(t.Context(), store.RestoreHoldKey)
		return err == nil && len(snapshot.Entries) == 0
	}, testTimeout, pollInterval)
}

func TestRestoreWaitsForZoneWithoutNodesInTheBackup(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north"}, {Name: "south"}}, Configure: func(settings *config.Cluster) {
		settings.Lease.OutageDuration = 0
	}})
	// One of two zones cannot fence the other, whose forwarders may have started after the backup.
	unreachable := slices.DeleteFunc(cluster.SelectZone("south"), func(process *localcluster.Process) bool { return process.Role != pki.RoleZoneController })
	localcluster.KillAll(unreachable)
	runCommand := restoreOwnBackup(t, cluster)
	isHeld := func() bool {
		output, _ := runCommand("drain", "--zone", "north", "--undo")
		return strings.Contains(output, "the store was restored")
	}
	require.Eventually(t, isHeld, testTimeout, pollInterval)
	time.Sleep(2 * cluster.Config.Lease.GatewayDuration) // The hold's margin.
	require.Eventually(t, isHeld, testTimeout, pollInterval)

	for _, process := range unreachable {
		require.NoError(t, process.Start())
	}
	require.Eventually(t, func() bool {
		_, err := runCommand("drain", "--zone", "north", "--undo")
		return err == nil
	}, testTimeout, pollInterval)
}
