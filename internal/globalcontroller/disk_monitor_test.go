package globalcontroller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestLeaderWithSlowDiskTransfersOnlyToFasterDisks(t *testing.T) {
	clustertest.RequireVolatileDisks(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{PlainHTTP: true, VolatileDisks: true, Configure: configureCluster})
	restoreDisks := map[*localcluster.Process]func(){}
	for _, controller := range cluster.SelectRole(pki.RoleGlobalController) {
		restoreDisks[controller] = controller.DelaySyncs(200 * time.Millisecond)
		t.Cleanup(restoreDisks[controller])
	}
	hasTransferred := func(process *localcluster.Process) bool {
		return strings.Contains(process.ReadLogTail(), "the disk is slow")
	}
	require.Never(t, func() bool { return len(cluster.Select(hasTransferred)) > 0 }, 4*time.Second, 5*pollInterval)

	var slowLeader *localcluster.Process
	require.Eventually(t, func() bool {
		slowLeader = cluster.FindGlobalLeader()
		return slowLeader != nil
	}, testTimeout, pollInterval)
	for controller, restoreDisk := range restoreDisks {
		if controller != slowLeader {
			restoreDisk()
		}
	}
	require.Eventually(t, func() bool {
		leader := cluster.FindGlobalLeader()
		return leader != nil && leader != slowLeader
	}, testTimeout, pollInterval)
}
