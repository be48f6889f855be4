package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *testStore) writeBackup() (path string) {
	path = filepath.Join(s.t.TempDir(), "backup")
	require.NoError(s.t, WriteBackup(s.ctx, s.operator, path, nil))
	return path
}

func (s *testStore) restoreBackup(member int, path string) {
	_, err := Restore(s.ctx, s.operator, RestoreOptions{BackupPath: path, Name: s.cluster.GlobalControllers[member].Name, DataDirectory: s.getDirectory(member)})
	require.NoError(s.t, err)
}

func TestSupersededRestoreNeverTakesEffect(t *testing.T) {
	t.Parallel()
	for name, seesLeader := range map[string]bool{"restored member sees the leader": true, "restored member starts after a crash of all": false} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 5)
			path := s.writeBackup()
			s.killMembers(s.listMembers()...)
			s.restoreBackup(0, path)
			s.startMembers(startWithRecovery, 1, 2, 3, 4)
			s.writeKeys(5)
			if seesLeader {
				s.startMembers(startWithRecovery, 0)
				s.requireMembersWaiting(0)
			}
			s.killMembers(s.listMembers()...)
			s.startMembers(startWithRecovery, s.listMembers()...)
			s.requireKeysOn(1, 2, 3, 4)
			s.requireMembersWaiting(0)

			// The two remedies that the member's message names.
			if seesLeader {
				s.killMembers(0)
				require.NoError(t, os.RemoveAll(filepath.Join(s.getDirectory(0), memberDirectory)))
				s.startMembers(startWithRecovery, 0)
			} else {
				s.killMembers(s.listMembers()...)
				s.restoreBackup(0, path)
				s.startMembers(startWithRecovery, 0, 1, 2, 3)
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
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}

func TestReplacedDataIsKeptUntilItsReplacementServes(t *testing.T) {
	s := startTestStore(t, 3)
	path := s.writeBackup()
	s.writeKeys(5)
	// The other two members can acknowledge a write that member 0 has not received.
	s.requireKeysOn(0)
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.restoreBackup(0, path)
	previousPath := filepath.Join(s.getDirectory(0), "previous")
	require.NoError(t, s.writeOfflineBackup(previousPath, path))
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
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
	s.startMembers(startWithRecovery, 1, 2, 3, 4)
	s.writeKeys(1)
	require.GreaterOrEqual(t, time.Since(startTime), absentMemberTimeout)
}

func TestTouchedLogDoesNotReviveSupersededRestore(t *testing.T) {
	s := startTestStore(t, 5)
	path := s.writeBackup()
	s.killMembers(s.listMembers()...)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 1, 2, 3, 4)
	s.writeKeys(5)
	s.killMembers(s.listMembers()...)
	logPath, err := dataDirectory(s.getDirectory(0)).findLastLogFile(memberDirectory)
	require.NoError(t, errors.Join(err, os.Chtimes(logPath, time.Time{}, time.Now().Add(time.Second))))
	s.startMembers(startWithRecovery, s.listMembers()...)
	s.requireKeysOn(1, 2, 3, 4)
}

func TestRestoreAppliesOnMemberThatHasReturnedSinceStartWithoutIt(t *testing.T) {
	s := startTestStore(t, 5)
	path := s.writeBackup()
	s.killMembers(s.listMembers()...)
	s.startMembers(startWithRecovery, 1, 2, 3, 4)
	s.writeKeys(5)
	s.startMembers(startWithRecovery, 0)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(s.listMembers(), func(member int) bool { return len(dataDirectory(s.getDirectory(member)).readAbsentNames()) > 0 })
	}, testTimeout, pollInterval)
	s.killMembers(s.listMembers()...)
	s.eraseDisk(0)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2, 3)
	require.Equal(t, s.acknowledgedCount-5, s.countAcknowledgedKeys(1))
}

func TestRepeatedRestoreAppliesOnAbsentMemberAfterLossOfMajority(t *testing.T) {
	s := startTestStore(t, 5)
	path := s.writeBackup()
	s.killMembers(s.listMembers()...)
	s.startMembers(startWithRecovery, 1, 2, 3, 4)
	s.writeKeys(5)
	s.killMembers(s.listMembers()...)
	s.eraseDisk(1)
	s.eraseDisk(2)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, s.listMembers()...)
	s.requireMembersWaiting(s.listMembers()...)
	require.Eventually(t, func() bool {
		return len(dataDirectory(s.getDirectory(3)).readAbsentNames())+len(dataDirectory(s.getDirectory(4)).readAbsentNames()) == 0
	}, testTimeout, pollInterval)

	s.killMembers(s.listMembers()...)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, s.listMembers()...)
	require.Equal(t, s.acknowledgedCount-5, s.countAcknowledgedKeys(3))
}
