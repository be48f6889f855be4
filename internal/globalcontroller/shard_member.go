package globalcontroller

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store"
)

// serveShardMember takes the place of serveWithMember in a process that only stores a shard.
func (r *replica) serveShardMember(ctx context.Context, member *store.Member) error {
	r.member = member
	r.environment.SetReadinessCheck(r.checkStore)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.probeStoreWrites(ctx) })
	tasks.Go(func() error { return r.waitForMemberStop(ctx) })
	r.environment.SetStatus(node.Status{Ready: true})
	for isLeader := true; member.WaitForLeadership(ctx, isLeader) == nil; isLeader = !isLeader {
		r.environment.SetStatus(node.Status{Ready: true, ShardLeader: isLeader})
	}
	return tasks.Wait()
}
