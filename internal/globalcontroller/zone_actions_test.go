package globalcontroller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/store"
)

type stubProvisioner struct {
	provision.Provisioner
	onStop func(context.Context) error
}

func (p stubProvisioner) StopZone(ctx context.Context, _ string) error { return p.onStop(ctx) }

func TestStalledDatabaseCancelsStopCommand(t *testing.T) {
	t.Parallel()
	member, err := store.StartMember(t.Context(), store.MemberOptions{
		Name: "global-0", DataDirectory: t.TempDir(), ClientAddress: "127.0.0.1:0", Peers: []store.Peer{{Name: "global-0", Address: "127.0.0.1:0"}},
		Mode: store.StartModeBootstrap, RequestTimeout: 20 * time.Second,
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	self := &replica{environment: nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north", "spare"), pki.RoleGlobalController, "global-0")}
	self.environment.Config.FindZone("spare").Role = config.ZoneRoleOverflow
	self.metrics = newMetrics(self.environment.Metrics, self.term.Load)
	var cause error
	self.provisioner = stubProvisioner{onStop: func(ctx context.Context) error {
		transaction := member.GetServer().Backend().BatchTx()
		transaction.LockOutsideApply()
		defer transaction.Unlock()
		<-ctx.Done()
		cause = context.Cause(ctx)
		return cause
	}}
	nodetest.StartTask(t, func(ctx context.Context) error {
		if err := self.serveWithMember(ctx, member); ctx.Err() == nil {
			return err
		}
		return nil
	})
	require.Eventually(t, func() bool {
		if current := self.term.Load(); current != nil {
			current.runZoneAction(current.ctx, provision.Action{Zone: "spare"})
		}
		return cause != nil
	}, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, cause, provision.ErrLeadershipUnconfirmed)
}
