package recovery

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

// startStoreWithOneCurrentDisk stops all members so that only member 0 has the last
// 100 acknowledged writes: member 1 acknowledged them and then got its old disk
// back, and member 2 was down.
func startStoreWithOneCurrentDisk(t *testing.T) *testStore {
	s := startTestStore(t, 3)
	s.killMembers(1)
	restoreStaleDisk := s.saveDisk(1)
	s.startMembers(startWithRecovery, 1)
	s.requireKeysOn(1)
	s.killMembers(2)
	s.writeKeys(100)
	s.killMembers(0, 1)
	restoreStaleDisk()
	return s
}

func TestStaleDiskLosesAcknowledgedWritesWithoutRecovery(t *testing.T) {
	s := startStoreWithOneCurrentDisk(t)
	s.startMembers(startWithoutRecovery, 1, 2)
	require.Equal(t, s.acknowledgedCount-100, s.countAcknowledgedKeys(1))
}

func TestStaleDiskWaitsForTheMemberThatHasAllWrites(t *testing.T) {
	s := startStoreWithOneCurrentDisk(t)
	s.startMembers(startWithRecovery, 1, 2)
	s.requireMembersWaiting(1, 2)
	s.startMembers(startWithRecovery, 0)
	s.requireKeysOn(1, 2, 0)
}

func TestEmptyDiskDoesNotVoteWithRunningMemberThatLags(t *testing.T) {
	s := startStoreWithOneCurrentDisk(t)
	s.eraseDisk(1)
	s.startMembers(startWithoutRecovery, 2)
	// A forgotten --bootstrap flag must not create a second store.
	s.startMembers(startBootstrap, 1)
	s.requireMembersWaiting(1)
	s.startMembers(startWithRecovery, 0)
	s.requireKeysOn(1, 2, 0)
}

func TestMemberWithBadDiskCatchesUpFromServingQuorum(t *testing.T) {
	s := startTestStore(t, 3)
	_, followers := s.findLeader()
	member := followers[0]
	s.killMembers(member)
	restoreStaleDisk := s.saveDisk(member)
	corruptDatabase := func() {
		require.NoError(t, os.WriteFile(dataDirectory(s.getDirectory(member)).getDatabasePath(memberDirectory), []byte(strings.Repeat("x", 1<<16)), fileMode))
	}
	for _, corruptDisk := range []func(){func() { s.eraseDisk(member) }, restoreStaleDisk, corruptDatabase} {
		corruptDisk()
		s.writeKeys(20)
		s.startMembers(startWithRecovery, member)
		s.requireKeysOn(member)
		s.killMembers(member)
	}
	s.startMembers(startWithRecovery, member)
	s.requireKeysOn(member)
	s.killMembers(followers[1])
	s.writeKeys(1) // The quorum now needs the recovered member.
}

func TestAcknowledgedWritesSurviveSimultaneousCrashOfAllMembers(t *testing.T) {
	s := startTestStore(t, 3)
	for round := range 2 {
		writeContext, stopWriter := context.WithCancel(s.ctx)
		writerStopped := make(chan struct{})
		go func() {
			for s.writeKey(writeContext) == nil {
				continue
			}
			close(writerStopped)
		}()
		time.Sleep(300 * time.Millisecond)
		s.killMembers(0, 1, 2)
		stopWriter()
		<-writerStopped
		if round == 1 {
			s.eraseDisk(0)
		}
		s.startMembers(startWithRecovery, 0, 1, 2)
		s.requireKeysOn(0, 1, 2)
	}
}

func TestCrashDuringCatchUpLosesNothing(t *testing.T) {
	s := startTestStore(t, 3)
	require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, "padding", strings.Repeat("x", 3<<20))
		return err
	}))
	stagedPaths := []string{dataDirectory(s.getDirectory(0)).getDatabasePath(stagingDirectory), filepath.Join(s.getDirectory(0), stagingDirectory, "wal")}
	for _, stagedPath := range stagedPaths {
		s.killMembers(0)
		s.writeKeys(5)
		require.NoError(t, dataDirectory(s.getDirectory(0)).removeStaging())
		s.startMembers(startWithRecovery, 0)
		// The poll can miss the path, in which case the member crashes after its start.
		for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Microsecond) {
			if _, err := os.Stat(stagedPath); err == nil {
				break
			}
		}
	}
	s.killMembers(0, 1, 2)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}

func TestFourOfFiveMembersRestartWithOneEmptyDisk(t *testing.T) {
	s := startTestStore(t, 5)
	s.killMembers(0, 1, 2)
	s.eraseDisk(1)
	s.startMembers(startWithRecovery, 1)
	s.requireMembersWaiting(1)
	s.startMembers(startWithRecovery, 2)
	s.requireKeysOn(1, 2, 3, 4)
	s.writeKeys(1)
}

func TestRestoreRaisesGenerationAndReplacesEveryMember(t *testing.T) {
	s := startTestStore(t, 3)
	options := RestoreOptions{BackupPath: filepath.Join(t.TempDir(), "backup"), Name: "global-1", DataDirectory: s.getDirectory(1)}
	require.NoError(t, WriteBackup(s.ctx, s.operator, options.BackupPath, nil))
	backedUpCount := s.acknowledgedCount
	s.writeKeys(5)
	_, err := Restore(s.ctx, s.operator, options)
	require.ErrorContains(t, err, "stop all global controllers")

	// The second restore of one backup must not repeat the generation of the first.
	for _, expectedGeneration := range []uint64{2, 3} {
		s.killMembers(0, 1, 2)
		s.eraseDisk(0)
		generation, err := Restore(s.ctx, s.operator, options)
		require.NoError(t, err)
		require.Equal(t, expectedGeneration, generation)
		s.startMembers(startWithRecovery, 0, 1, 2)
		for member := range 3 {
			require.Equal(t, backedUpCount, s.countAcknowledgedKeys(member))
		}
		snapshot, err := s.client.Read(s.ctx, keyPrefix)
		require.NoError(t, err)
		require.Equal(t, expectedGeneration, store.GetGeneration(snapshot.Version))
	}
}

func TestTwoEmptyDisksRequireRestoreFromTheSurvivor(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(0, 1, 2)
	s.eraseDisk(1)
	s.eraseDisk(2)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireMembersWaiting(0, 1, 2)
	s.killMembers(0, 1, 2)

	options := RestoreOptions{BackupPath: filepath.Join(t.TempDir(), "backup"), Name: "global-2", DataDirectory: s.getDirectory(2)}
	require.NoError(t, s.writeOfflineBackup(s.getDirectory(0), options.BackupPath))
	s.eraseDisk(0)
	_, err := Restore(s.ctx, s.operator, options)
	require.NoError(t, err)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}
