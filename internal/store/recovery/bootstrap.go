package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// bootstrapPermissionDuration is how long a manager may create a store after AllowBootstrap. The permission
// is only in memory, so that members who later lose their disks cannot replace the store with an empty one.
const bootstrapPermissionDuration = 30 * time.Second

// AllowBootstrap implements clusterpb.StoreRecoveryServer.
func (m *Manager) AllowBootstrap(ctx context.Context, _ *clusterpb.AllowBootstrapRequest) (*clusterpb.AllowBootstrapResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	m.bootstrapDeadline.Store(int64(clock.ReadBootTime() + bootstrapPermissionDuration))
	return &clusterpb.AllowBootstrapResponse{}, nil
}

func (m *Manager) allowsBootstrap() bool {
	isRequested := m.options.Mode == store.StartModeBootstrap || clock.ReadBootTime() < time.Duration(m.bootstrapDeadline.Load())
	return isRequested && m.environment.Config.CheckResolved() == nil
}

// Bootstrap lets the running global controllers create an empty store, and waits until it has a leader.
// It changes nothing and returns false if one of them has a store, with an error if that store is unusable.
func Bootstrap(ctx context.Context, environment *node.Environment) (isCreated bool, err error) {
	if err := environment.Config.CheckResolved(); err != nil {
		return false, err
	}
	peers, closePeers, err := dialPeers(environment, "")
	if err != nil {
		return false, err
	}
	defer closePeers()
	hasStore := func(status memberStatus) bool { return status.hasLeader || !status.last.hasNeverHadLeader() }
	answerCount := 0
	for ctx.Err() == nil {
		statuses := collectStatuses(ctx, peers, &clusterpb.GetLogStatusRequest{})
		if slices.ContainsFunc(statuses, hasStore) {
			return isCreated, nil
		}
		if err := checkNoUnusableStore(statuses); err != nil {
			return false, fmt.Errorf("no store was created: %w", err)
		}
		if ctx.Err() == nil {
			answerCount = len(statuses)
		}
		if len(statuses) == len(peers) {
			for _, target := range peers {
				if _, err := target.client.AllowBootstrap(ctx, &clusterpb.AllowBootstrapRequest{}); err != nil {
					return false, fmt.Errorf("global controller %q: %w", target.name, err)
				}
			}
			isCreated = true
		}
		clock.Sleep(ctx, retryInterval)
	}
	return false, fmt.Errorf("no store was created: it needs all %d global controllers, and %d answer", len(peers), answerCount)
}
