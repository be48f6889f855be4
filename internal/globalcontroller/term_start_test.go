package globalcontroller

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// startLeadingReplica runs a replica on the one of members that leads.
func startLeadingReplica(t *testing.T, members []*store.Member, logger *slog.Logger) *replica {
	var leaderIndex int
	require.Eventually(t, func() bool {
		leaderIndex = slices.IndexFunc(members, (*store.Member).IsLeader)
		return leaderIndex >= 0
	}, time.Minute, 10*time.Millisecond)
	member := members[leaderIndex]
	self := &replica{environment: nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleGlobalController, "global-0"), member: member}
	self.environment.Logger = logger
	self.metrics = newMetrics(self.environment.Metrics, self.term.Load)
	self.createMirrors()
	for _, runTask := range []func(context.Context) error{self.followStore, self.leadWhenElected} {
		nodetest.StartTask(t, func(ctx context.Context) error {
			if err := runTask(ctx); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return self
}

// returnLeadership undoes an election, which a slow machine can cause.
func returnLeadership(t *testing.T, members []*store.Member, member *store.Member) {
	for _, other := range members {
		if other != member {
			_ = other.TransferLeadership(t.Context()) // The next poll repeats it.
		}
	}
}

func TestLeaderWhoseTermCannotStartResignsAndIsNotReady(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	require.NoError(t, members[0].GetClient().Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, store.SchedulePrefix+"math", "\x00")
		return err
	}))
	self := startLeadingReplica(t, members, slog.New(slog.DiscardHandler))
	member := self.member
	require.Eventually(t, func() bool {
		if self.checkStore() != nil {
			return member.GetLeaderName() != "" && !member.IsLeader()
		}
		returnLeadership(t, members, member)
		return false
	}, time.Minute, 10*time.Millisecond)
}

// messageCounter is a slog.Handler that counts the ended terms and the resignations.
type messageCounter struct {
	slog.Handler
	termCount, resignationCount atomic.Int64
}

func (*messageCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c *messageCounter) Handle(_ context.Context, record slog.Record) error {
	switch record.Message {
	case "leader term ended":
		c.termCount.Add(1)
	case "transferring the leadership":
		c.resignationCount.Add(1)
	}
	return nil
}

func TestStoreAlarmCausesNoResignation(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	require.Eventually(t, func() bool {
		_, err := members[0].GetServer().Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: 7})
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	counter := &messageCounter{Handler: slog.DiscardHandler}
	self := startLeadingReplica(t, members, slog.New(counter))
	require.Eventually(t, func() bool {
		returnLeadership(t, members, self.member)
		return counter.termCount.Load() > maxFailedStartCount
	}, time.Minute, 10*time.Millisecond)
	require.Zero(t, counter.resignationCount.Load())
	require.Error(t, self.checkStore())
}

func TestLeaderWithStalledDatabaseResignsAfterOneTimeout(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	counter := &messageCounter{Handler: slog.DiscardHandler}
	self := startLeadingReplica(t, members, slog.New(counter))
	require.Eventually(t, func() bool {
		returnLeadership(t, members, self.member)
		return self.term.Load() != nil
	}, time.Minute, 10*time.Millisecond)
	// Raft continues while the database applies nothing.
	transaction := self.member.GetServer().Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	earlierTermCount := counter.termCount.Load()
	if current := self.term.Load(); current != nil {
		current.end(context.DeadlineExceeded)
	}
	require.Eventually(t, func() bool { return !self.member.IsLeader() }, time.Minute, 10*time.Millisecond)
	require.Less(t, counter.termCount.Load()-earlierTermCount, int64(maxFailedStartCount/2))
}

func TestLeaderWithStalledDatabaseResignsBeforeItsOwnWriteFails(t *testing.T) {
	t.Parallel()
	members := storetest.StartThreeMembers(t)
	self := startLeadingReplica(t, members, slog.New(slog.DiscardHandler))
	require.Eventually(t, func() bool {
		returnLeadership(t, members, self.member)
		return self.term.Load() != nil
	}, time.Minute, 10*time.Millisecond)
	transaction := self.member.GetServer().Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	follower := members[(slices.Index(members, self.member)+1)%len(members)]
	require.NoError(t, follower.GetClient().Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, "/unrelated", "")
		return err
	}))
	require.Eventually(t, func() bool { return !self.member.IsLeader() }, time.Minute, 10*time.Millisecond)
}
