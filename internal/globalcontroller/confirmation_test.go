package globalcontroller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestLeaderWithStalledDatabaseIsNotReady(t *testing.T) {
	t.Parallel()
	member, err := store.StartMember(t.Context(), store.MemberOptions{
		Name: "global-0", DataDirectory: t.TempDir(), ClientAddress: "127.0.0.1:0", Peers: []store.Peer{{Name: "global-0", Address: "127.0.0.1:0"}},
		Mode: store.StartModeBootstrap,
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	self := &replica{environment: nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleGlobalController, "global-0")}
	self.metrics = newMetrics(self.environment.Metrics, self.term.Load)
	nodetest.StartTask(t, func(ctx context.Context) error {
		if err := self.serveWithMember(ctx, member); ctx.Err() == nil {
			return err
		}
		return nil
	})
	isServing := func() bool { return self.term.Load() != nil && self.checkStore() == nil }
	require.Eventually(t, isServing, time.Minute, 10*time.Millisecond)
	func() {
		transaction := member.GetServer().Backend().BatchTx()
		transaction.LockOutsideApply()
		defer transaction.Unlock()
		require.Eventually(t, func() bool { return self.checkStore() != nil && self.term.Load() == nil }, time.Minute, 10*time.Millisecond)
	}()
	require.Eventually(t, isServing, time.Minute, 10*time.Millisecond)
}
