package globalcontroller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// Under a CPU quota, a garbage collection stops the whole process as SIGSTOP does (journal/store-overload.md).
func TestLeaderKeepsItsTermThroughGarbageCollectionsUnderCPUQuota(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "store-overload", "a pause has ended the leader's term", func(t *testing.T) {
		const pauseDuration, pauseCount = 800 * time.Millisecond, 10
		cluster := startProcesses(t, localcluster.Zone{Name: "north", ForwarderCount: 1})
		var leader *localcluster.Process
		require.Eventually(t, func() bool { leader = cluster.FindGlobalLeader(); return leader != nil }, time.Minute, 10*time.Millisecond)
		for range pauseCount {
			require.NoError(t, leader.Pause())
			time.Sleep(pauseDuration)
			require.NoError(t, leader.Resume())
			require.Never(t, func() bool { return cluster.FindGlobalLeader() != leader }, time.Second, 10*time.Millisecond, "a pause has ended the leader's term")
		}
	})
}
