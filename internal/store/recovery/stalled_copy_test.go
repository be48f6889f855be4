package recovery

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestAdditionFailsIfItsMembersAnswerWithoutProgress(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	s.writeAddition("stalled")
	layout, err := s.client.ReadShardLayout(s.ctx)
	require.NoError(t, err)
	// A manager that has not started answers as one whose disk blocks its copy: without a failure or progress.
	var caller *Manager
	for index := range members {
		caller, _ = s.newShardMember(index)
	}
	const timeout = 2 * memberFailureTimeout
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	require.Error(t, WaitForAdditionFailure(ctx, caller.environment, layout.Records))
	require.NoError(t, ctx.Err(), "the addition has not failed after %v", timeout)
}

func TestAdditionFailsIfItsMembersReachNoPeer(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	s.writeAddition("isolated")
	layout, err := s.client.ReadShardLayout(s.ctx)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(s.ctx)
	var attempts errgroup.Group
	var caller *Manager
	for index := range members {
		manager, _ := s.newShardMember(index)
		caller = manager
		attempts.Go(func() error {
			// Without peers, each attempt has the statuses of a partitioned member.
			for ; ctx.Err() == nil; _ = waitForPoll(ctx) {
				_, _ = manager.prepareDirectory(withStartProgress(ctx, &manager.progress), nil)
			}
			return nil
		})
	}
	err = WaitForAdditionFailure(ctx, caller.environment, layout.Records)
	cancel()
	require.NoError(t, attempts.Wait())
	require.ErrorContains(t, err, "has made no progress")
	layout, err = s.client.ReadShardLayout(s.ctx)
	require.NoError(t, err)
	require.Equal(t, store.AdditionCancelable, layout.AdditionState)
}

func TestWaitForSilentPeerCountsAsProgress(t *testing.T) {
	s := startTestStore(t, 3)
	s.planShard()
	manager, _ := s.newShardMember(0)
	silent, _ := s.newShardMember(1)
	silent.mutex.Lock()
	defer silent.mutex.Unlock()
	ctx, cancel := context.WithCancel(s.ctx)
	var start errgroup.Group
	start.Go(func() error {
		_, err := manager.StartMember(ctx)
		return err
	})
	// The few steps of the attempts within testTimeout cannot reach this count.
	const expectedCount = 10_000
	require.Eventually(t, func() bool {
		for range expectedCount {
			manager.progress.readCount()
		}
		return manager.progress.readCount() > expectedCount
	}, testTimeout, retryInterval)
	cancel()
	require.Error(t, start.Wait())
}

func TestStallTimeoutGrowsWithSourcesAndAttempts(t *testing.T) {
	require.Equal(t, 4*time.Second, computeStallTimeout(&clusterpb.ShardRecord{AttemptCount: 1}))
	require.Equal(t, 68*time.Second, computeStallTimeout(&clusterpb.ShardRecord{AttemptCount: 1, SourceBytes: 1 << 30}))
	require.Equal(t, 64*time.Second, computeStallTimeout(&clusterpb.ShardRecord{AttemptCount: maxAdditionAttemptCount}))
}

func TestAdditionDoesNotBeginWhileDiskBlocksWrites(t *testing.T) {
	s := startTestStore(t, 3)
	s.planShard()
	manager, _ := s.newShardMember(0)
	// A FIFO blocks its writer until it has a reader.
	path := manager.directory.getPath("disk-probe")
	require.NoError(t, unix.Mkfifo(path, fileMode))
	require.ErrorContains(t, manager.checkNewShardMember(s.ctx, 0), "its disk has not completed a write")
	reader, err := os.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, os.Remove(path))
	require.Eventually(t, func() bool { return manager.checkNewShardMember(s.ctx, 0) == nil }, testTimeout, retryInterval)
}
