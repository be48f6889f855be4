package store_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// startBlockedDefragmentation returns three members with mostly empty databases. The first defragments until unblock is called.
func startBlockedDefragmentation(t *testing.T) (members []*store.Member, unblock func()) {
	members = storetest.StartThreeMembers(t)
	require.NoError(t, members[0].GetClient().Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		if _, err := etcd.Put(ctx, "key", strings.Repeat("x", 2<<20)); err != nil {
			return err
		}
		response, err := etcd.Put(ctx, "key", "")
		if err == nil {
			_, err = etcd.Compact(ctx, response.Header.Revision)
		}
		return err
	}))
	require.Eventually(t, func() bool {
		putUntilAcknowledged(t, members[0].GetClient(), time.Now().String())
		return !slices.ContainsFunc(members, func(member *store.Member) bool {
			totalBytes, usedBytes := member.GetSize()
			return totalBytes < 2<<20 || usedBytes > 512<<10
		})
	}, testTimeout, 10*time.Millisecond)
	// A defragmentation waits for every open read transaction.
	snapshot := members[0].GetServer().Backend().Snapshot()
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	unblock = sync.OnceFunc(func() { cancel(); _ = snapshot.Close(); task.Wait() })
	t.Cleanup(unblock)
	task.Go(func() {
		for ctx.Err() == nil {
			_ = members[0].TransferLeadership(ctx)
			_ = members[0].ReclaimSpace(t.Context(), 1<<20)
		}
	})
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(members[0].GetServer().Cfg.SnapDir(), "db.tmp.*"))
		return len(paths) > 0
	}, testTimeout, 10*time.Millisecond)
	return members, unblock
}

func TestOnlyOneMemberDefragmentsAtOnce(t *testing.T) {
	members, unblock := startBlockedDefragmentation(t)
	reclaimSpace := func(member *store.Member) bool {
		_ = member.ReclaimSpace(t.Context(), 1<<20)
		totalBytes, _ := member.GetSize()
		return totalBytes < 1<<20
	}
	require.False(t, slices.ContainsFunc(members[1:], reclaimSpace))
	unblock()
	require.Eventually(t, func() bool { return reclaimSpace(members[0]) && slices.ContainsFunc(members[1:], reclaimSpace) }, testTimeout, 10*time.Millisecond)
}

func TestDefragmentingMemberTransfersLeadership(t *testing.T) {
	members, _ := startBlockedDefragmentation(t)
	server := members[0].GetServer()
	leaderChanged := members[1].GetServer().LeaderChangedNotify()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = server.MoveLeader(ctx, server.Lead(), uint64(server.MemberID())) // It can miss a short leadership.
		select {
		case <-leaderChanged:
			return true
		default:
			return false
		}
	}, testTimeout, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		return !members[0].IsLeader() && slices.ContainsFunc(members[1:], (*store.Member).IsLeader)
	}, testTimeout, 10*time.Millisecond)
}

func TestDefragmentationLockIsTakenOverAfterItsTimeout(t *testing.T) {
	members, _ := startBlockedDefragmentation(t)
	follower := members[1+slices.IndexFunc(members[1:], func(member *store.Member) bool { return !member.IsLeader() })]
	require.NoError(t, follower.DefragmentExclusively(t.Context()))
	follower.ExpireForeignLock()
	require.NoError(t, follower.DefragmentExclusively(t.Context()))
	totalBytes, _ := follower.GetSize()
	require.Less(t, totalBytes, int64(1<<20))
}

func TestCanceledDefragmentationReleasesItsLock(t *testing.T) {
	members := storetest.StartThreeMembers(t)
	snapshot := members[0].GetServer().Backend().Snapshot()
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	unblock := sync.OnceFunc(func() { cancel(); _ = snapshot.Close(); task.Wait() })
	t.Cleanup(unblock)
	task.Go(func() { _ = members[0].DefragmentExclusively(ctx) })
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(members[0].GetServer().Cfg.SnapDir(), "db.tmp.*"))
		return len(paths) > 0
	}, testTimeout, 10*time.Millisecond)
	unblock()
	lock, err := members[1].GetClient().Read(t.Context(), store.DefragmentationKey)
	require.NoError(t, err)
	require.Empty(t, lock.Entries)
}
