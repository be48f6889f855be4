package recovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// startUnmigratedStore returns a running store of the earlier format. Package gateway tests the stores of the real releases.
func startUnmigratedStore(t *testing.T, memberCount int) *testStore {
	s := startTestStore(t, memberCount, func(s *testStore) { s.firstStartMode = startUnmigrated })
	s.applyOperations(clientv3.OpPut(store.GenerationKey, "1"), clientv3.OpPut("deleted", "private-chat"))
	s.applyOperations(clientv3.OpDelete("deleted"))
	s.putUncheckedEntries()
	s.waitForDatabaseFiles()
	return s
}

// describeKeys returns the test's keys on member, with their revisions and write counts.
func (s *testStore) describeKeys(member int) (descriptions []string) {
	require.NoError(s.t, s.memberClients[member].Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Get(ctx, keyPrefix, clientv3.WithFromKey())
		if err == nil {
			for _, pair := range response.Kvs {
				descriptions = append(descriptions, pair.String())
			}
		}
		return err
	}))
	return descriptions
}

func (s *testStore) requireMigratedKeys(expected []string, members ...int) {
	for _, member := range members {
		require.Equal(s.t, expected, s.describeKeys(member), "keys of member %d", member)
		generation, err := s.memberClients[member].ReadGeneration(s.ctx)
		require.NoError(s.t, err)
		require.EqualValues(s.t, store.FirstGeneration, generation)
	}
}

// findFiles returns the paths that match pattern in any data directory.
func (s *testStore) findFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(s.cluster.Directory, "global-*", pattern))
	require.NoError(s.t, err)
	return paths
}

func TestMigrationKeepsWritesThatOnlyOneLogHas(t *testing.T) {
	s := startUnmigratedStore(t, 3)
	earlierDatabase, err := os.ReadFile(s.getDatabasePath(1))
	require.NoError(t, err)
	s.killMembers(0)
	s.writeKeys(20)
	expected := s.describeKeys(1)
	s.killMembers(1, 2)
	s.eraseDisk(2)
	require.NoError(t, os.WriteFile(s.getDatabasePath(1), earlierDatabase, fileMode))
	s.startMembers(startWithRecovery, 0, 2)
	s.requireMembersWaiting(0, 2)
	s.startMembers(startWithRecovery, 1)
	s.requireMigratedKeys(expected, 0, 1, 2)

	backupPath := filepath.Join(s.getDirectory(1), UpgradeBackupName)
	require.Equal(t, []string{backupPath}, s.findFiles(UpgradeBackupName))
	require.Empty(t, s.findFiles(replayedFileName))
	backup, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	require.False(t, bytes.Contains(backup, []byte("private-chat")))
	require.Equal(t, readBackupKeys(t, s.writeBackup()), readBackupKeys(t, backupPath))
}

func TestFourOfFiveMembersMigrateBesideUnmigratedRunningMember(t *testing.T) {
	s := startUnmigratedStore(t, 5)
	s.killMembers(1, 2, 3, 4)
	s.startMembers(startWithRecovery, 1, 2, 3, 4)
	s.writeKeys(5)
	expected := s.describeKeys(1)
	s.killMembers(0)
	s.startMembers(startWithRecovery, 0)
	s.requireMigratedKeys(expected, s.listMembers()...)
	s.requireUncheckedEntries()
}

func TestCrashDuringMigrationLosesNothing(t *testing.T) {
	s := startUnmigratedStore(t, 3)
	expected := s.describeKeys(0)
	s.killMembers(0, 1, 2)
	restoreDisks := []func(){s.saveDisk(0), s.saveDisk(1), s.saveDisk(2)}
	for _, crashPoint := range []struct {
		pattern   string
		fileCount int
	}{
		{replayedFileName, 1}, {"*.partial", 1}, {"staging/snap/db", 1}, {"staging/wal*", 1}, {previousDirectory, 1}, {previousDirectory, 2},
	} {
		for _, restoreDisk := range restoreDisks {
			restoreDisk()
		}
		s.startMembers(startWithRecovery, 0, 1, 2)
		// The poll can miss the files, in which case the members crash after their migration.
		for len(s.findFiles(crashPoint.pattern)) < crashPoint.fileCount && (len(s.findFiles(UpgradeBackupName)) == 0 || len(s.findFiles(replayedFileName)) > 0) {
			require.NoError(t, s.ctx.Err())
		}
		s.killMembers(0, 1, 2)
		s.startMembers(startWithRecovery, 0, 1, 2)
		s.requireMigratedKeys(expected, 0, 1, 2)
		s.killMembers(0, 1, 2)
	}
}

// findMigratingMember returns the one of three stopped members that all select for the migration.
func (s *testStore) findMigratingMember() int {
	return slices.MaxFunc(s.listMembers(), func(left, right int) int {
		leftLog, leftErr := dataDirectory(s.getDirectory(left)).readLog()
		rightLog, rightErr := dataDirectory(s.getDirectory(right)).readLog()
		require.NoError(s.t, errors.Join(leftErr, rightErr))
		return leftLog.getLastPosition().compare(rightLog.getLastPosition())
	})
}

func TestMigrationDoesNotSpreadCorruption(t *testing.T) {
	t.Parallel()
	for name, corruptDatabase := range map[string]func(*testStore, int){
		"key": func(s *testStore, member int) { s.flipBit(member, "revocation") },
		"index": func(s *testStore, member int) {
			require.NoError(s.t, updateDatabase(s.getDatabasePath(member), func(database *bbolt.DB) error {
				return database.Update(func(transaction *bbolt.Tx) error {
					bucket, key := transaction.Bucket(schema.Meta.Name()), schema.MetaConsistentIndexKeyName
					return bucket.Put(key, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(bucket.Get(key))-4))
				})
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startUnmigratedStore(t, 3)
			expected := s.describeKeys(0)
			s.killMembers(0, 1, 2)
			corruptDatabase(s, s.findMigratingMember())
			s.startMembers(startWithRecovery, 0, 1, 2)
			s.requireMigratedKeys(expected, 0, 1, 2)
		})
	}
}

func TestMigrationTakesWritesThatOnlyOneDiskHasFromItsLog(t *testing.T) {
	s := startUnmigratedStore(t, 3)
	s.killMembers(0)
	s.applyOperations(clientv3.OpPut(keyPrefix+"late-revocation", ""))
	s.waitForDatabaseFiles()
	expected := s.describeKeys(1)
	s.killMembers(1, 2)
	s.eraseDisk(2)
	s.flipBit(1, "late-revocation")
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireMigratedKeys(expected, 0, 1, 2)
}

// leaveOnlyStaleSecondCopy stops all three members. Member 1 has compacted the last revision of member 0, and member 2 has lost its disk.
func (s *testStore) leaveOnlyStaleSecondCopy() (keyDescriptions []string) {
	s.killMembers(0)
	s.writeKeys(1)
	revision := s.applyOperations(clientv3.OpPut("compacted", ""))
	require.NoError(s.t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Compact(ctx, revision)
		return err
	}))
	s.waitForDatabaseFiles()
	keyDescriptions = s.describeKeys(1)
	s.killMembers(1, 2)
	s.eraseDisk(2)
	return keyDescriptions
}

func TestMigrationDetectsCorruptKeyWithoutRecentSecondCopy(t *testing.T) {
	s := startUnmigratedStore(t, 3)
	expected := s.leaveOnlyStaleSecondCopy()
	restoreDisk := s.saveDisk(1)
	s.flipBit(1, "revocation")
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireMembersWaiting(0, 1, 2)
	require.Empty(t, s.findFiles(UpgradeBackupName))

	s.killMembers(1)
	restoreDisk()
	s.startMembers(startWithRecovery, 1)
	s.requireMigratedKeys(expected, 0, 1, 2)
}

// appendUncommittedEntries extends the log of the stopped member, like that of a leader that has lost its quorum.
func (s *testStore) appendUncommittedEntries(member int, entryCount uint64) {
	state, err := dataDirectory(s.getDirectory(member)).readLog()
	require.NoError(s.t, err)
	log, err := wal.Open(zap.NewNop(), dataDirectory(s.getDirectory(member)).getPath(memberDirectory, "wal"), &walpb.Snapshot{})
	require.NoError(s.t, err)
	_, hardState, _, err := log.ReadAll()
	require.NoError(s.t, err)
	var entries []*raftpb.Entry
	for offset := range entryCount {
		entries = append(entries, &raftpb.Entry{Term: new(state.getLastPosition().term), Index: new(state.getLastPosition().index + 1 + offset)})
	}
	require.NoError(s.t, errors.Join(log.Save(hardState, entries), log.Close()))
}

func TestMigrationDetectsCorruptKeyBesideDivergedLog(t *testing.T) {
	s := startUnmigratedStore(t, 3)
	s.killMembers(0, 1, 2)
	s.appendUncommittedEntries(0, 10)
	s.startMembers(startUnmigrated, 1, 2)
	s.waitForDatabaseFiles()
	expected := s.describeKeys(1)
	s.killMembers(1, 2)
	s.eraseDisk(2)
	restoreDisk := s.saveDisk(1)
	s.flipBit(1, "revocation")
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireMembersWaiting(0, 1, 2)
	require.Empty(t, s.findFiles(UpgradeBackupName))

	s.killMembers(1)
	restoreDisk()
	s.startMembers(startWithRecovery, 1)
	s.requireMigratedKeys(expected, 0, 1, 2)
}

// dropAppliedEntries leaves the stopped member the log of one that has just received a snapshot.
func (s *testStore) dropAppliedEntries(member int) {
	directory := dataDirectory(s.getDirectory(member))
	state, err := directory.readLog()
	require.NoError(s.t, err)
	var applied position
	require.NoError(s.t, viewDatabase(s.getDatabasePath(member), func(view checkpoint.View) error {
		applied = readStoredPosition(view)
		return nil
	}))
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{ClusterID: &state.clusterID})
	require.NoError(s.t, errors.Join(err, os.RemoveAll(directory.getPath(memberDirectory, "wal"))))
	log, err := wal.Create(zap.NewNop(), directory.getPath(memberDirectory, "wal"), metadata)
	require.NoError(s.t, err)
	require.NoError(s.t, errors.Join(log.SaveSnapshot(&walpb.Snapshot{Term: &applied.term, Index: &applied.index, ConfState: &raftpb.ConfState{}}),
		log.Save(&raftpb.HardState{Term: &state.currentTerm, Commit: &applied.index}, state.entries[state.countEntriesUpTo(applied.index):]), log.Close()))
}

func TestMigrationDetectsCorruptKeyThatNoLogOrOtherStoreHas(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "migration-trusts-one-disk", "keys of member 0", func(t *testing.T) {
		t.Run("three members", func(t *testing.T) {
			s := startUnmigratedStore(t, 3)
			s.killMembers(0)
			s.writeKeys(1)
			s.applyOperations(clientv3.OpPut("unchecked/late-revocation", ""))
			s.waitForDatabaseFiles()
			expected := s.describeKeys(1)
			s.killMembers(1, 2)
			s.eraseDisk(2)
			s.dropAppliedEntries(1)
			s.flipBit(1, "late-revocation")
			s.startMembers(startWithRecovery, 0, 1, 2)
			s.requireMigratedKeys(expected, 0, 1, 2)
		})
	})
}

func TestMigrationWaitsWhileOnlyTwoCopiesDiffer(t *testing.T) {
	s, path := startUnmigratedStore(t, 3), filepath.Join(t.TempDir(), "backup")
	s.killMembers(0, 1, 2)
	s.eraseDisk(2)
	s.flipBit(0, "revocation")
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireMembersWaiting(0, 1, 2)
	s.killMembers(0, 1, 2)

	require.NoError(t, s.writeOfflineBackup(s.getDirectory(1), path))
	s.restoreBackup(2, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireUncheckedEntries()
}

func TestMigrationClearsQuotaAlarmAndAppliesNoRefusedWrite(t *testing.T) {
	s := startUnmigratedStore(t, 3)
	var earlierDatabases [3][]byte
	for member := range 3 {
		var err error
		earlierDatabases[member], err = os.ReadFile(s.getDatabasePath(member))
		require.NoError(t, err)
	}
	expected := s.describeKeys(0)
	require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		alarm := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: 7}
		if _, err := etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(ctx, alarm); err != nil {
			return err
		}
		if _, err := etcd.Put(ctx, keyPrefix+"refused", ""); !errors.Is(err, rpctypes.ErrNoSpace) {
			return fmt.Errorf("the put has returned %w", err)
		}
		return nil
	}))
	s.killMembers(0, 1, 2)
	for member, content := range earlierDatabases {
		require.NoError(t, os.WriteFile(s.getDatabasePath(member), content, fileMode))
	}
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireMigratedKeys(expected, 0, 1, 2)
	s.writeKeys(1)
}
