package recovery

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"
)

// truncateLeaderLog writes until the leader's log lacks the entries that it has not sent to a paused member.
func (s *testStore) truncateLeaderLog(leader int) {
	const writerCount = 100
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() (err error) {
			for index := uint64(0); index < 2*etcdserver.DefaultSnapshotCatchUpEntries/writerCount && err == nil; index++ {
				err = s.memberClients[leader].Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
					_, err := etcd.Delete(ctx, barrierKey)
					return err
				})
			}
			return err
		})
	}
	require.NoError(s.t, writers.Wait())
}

func TestRaftSnapshotReplacesADatabaseOnlyIfItIsIntact(t *testing.T) {
	t.Parallel()
	for _, isCorrupt := range []bool{true, false} {
		t.Run(fmt.Sprint("corrupt=", isCorrupt), func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeUncheckedEntries()
			leader, followers := s.findLeader()
			paused := s.processes[followers[0]].Process
			require.NoError(t, paused.Signal(syscall.SIGSTOP))
			s.truncateLeaderLog(leader)
			if isCorrupt {
				s.flipBit(leader, "text-value")
			} else {
				s.killMembers(followers[1])
			}
			require.NoError(t, paused.Signal(syscall.SIGCONT))
			s.requireKeysOn(followers[0])
			snapshot, err := s.memberClients[followers[0]].Read(s.ctx, "unchecked/revocation")
			require.NoError(t, err)
			require.Equal(t, "text-value", string(snapshot.Entries[0].Value))

			s.killMembers(followers[0])
			directory := dataDirectory(s.getDirectory(followers[0]))
			log, err := directory.readLog()
			require.NoError(t, err)
			require.Positive(t, log.base.index, "the member has received no snapshot")
			require.NoError(t, directory.verifyMember())
		})
	}
}
