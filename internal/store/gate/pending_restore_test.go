package gate

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

func (s *testStore) writeBackup() (path string) {
	path = filepath.Join(s.t.TempDir(), "backup")
	require.NoError(s.t, WriteBackup(s.ctx, s.operator, path))
	return path
}

func (s *testStore) restoreBackup(member int, path string) {
	_, err := Restore(s.ctx, s.operator, RestoreOptions{BackupPath: path, Name: s.cluster.GlobalControllers[member].Name, DataDirectory: s.getDirectory(member)})
	require.NoError(s.t, err)
}

func TestOvertakenRestoreNeverTakesEffect(t *testing.T) {
	t.Parallel()
	for name, seesLeader := range map[string]bool{"restored member sees the leader": true, "restored member starts after a crash of all": false} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 5)
			path := s.writeBackup()
			s.killMembers(s.listMembers()...)
			s.restoreBackup(0, path)
			s.startMembers(startGated, 1, 2, 3, 4)
			s.writeKeys(5)
			if seesLeader {
				s.startMembers(startGated, 0)
				s.requireGatesClosed(0)
			}
			s.killMembers(s.listMembers()...)
			s.startMembers(startGated, s.listMembers()...)
			s.requireKeysOn(1, 2, 3, 4)
			s.requireGatesClosed(0)

			// The two remedies that the member's message names.
			if seesLeader {
				s.killMembers(0)
				require.NoError(t, os.RemoveAll(filepath.Join(s.getDirectory(0), memberDirectory)))
				s.startMembers(startGated, 0)
			} else {
				s.killMembers(s.listMembers()...)
				s.restoreBackup(0, path)
				s.startMembers(startGated, 0, 1, 2, 3)
				require.Equal(t, s.acknowledgedCount-5, s.countAcknowledgedKeys(1))
				s.acknowledgedCount -= 5
			}
			s.requireKeysOn(0)
		})
	}
}

func TestLaterRestoreOnAnotherMemberSupersedesPendingRestore(t *testing.T) {
	s := startTestStore(t, 3)
	earlierPath := s.writeBackup()
	s.writeKeys(5)
	laterPath := s.writeBackup()
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, earlierPath)
	s.restoreBackup(1, laterPath)
	s.startMembers(startGated, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}

func TestReplacedDataIsKeptUntilItsReplacementServes(t *testing.T) {
	s := startTestStore(t, 3)
	path := s.writeBackup()
	s.writeKeys(5)
	s.writeBackup() // This export makes member 0 flush its database.
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.restoreBackup(0, path)
	previousPath := filepath.Join(s.getDirectory(0), "previous")
	require.NoError(t, WriteOfflineBackup(s.operator.Logger, previousPath, path))
	s.restoreBackup(0, path)
	s.startMembers(startGated, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
	require.Eventually(t, func() bool {
		_, err := os.Stat(previousPath)
		return os.IsNotExist(err)
	}, testTimeout, pollInterval)
}

func TestFourStoppedMembersWaitForFifthThatMayHoldRestore(t *testing.T) {
	s := startTestStore(t, 5)
	s.killMembers(s.listMembers()...)
	startTime := time.Now()
	s.startMembers(startGated, 1, 2, 3, 4)
	s.writeKeys(1)
	require.GreaterOrEqual(t, time.Since(startTime), absentMemberTimeout)
}

// An earlier release would leave the key, and the next upgrade would hold again.
func TestRestoreWithRegisteredNodesWritesNoHoldKey(t *testing.T) {
	s := startTestStore(t, 3)
	require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, store.NodePrefix+"forwarder", "")
		return err
	}))
	path := s.writeBackup()
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.startMembers(startGated, 0, 1, 2)
	snapshot, err := s.client.Read(s.ctx, store.RestoreHoldKey)
	require.NoError(t, err)
	require.Empty(t, snapshot.Entries)
}
