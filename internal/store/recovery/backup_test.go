package recovery

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// readBackupKeys returns all revisions of the backup at path, by key, except those of the checkpoints.
func readBackupKeys(t *testing.T, path string) map[string]string {
	directory, descriptions := dataDirectory(t.TempDir()), map[string]string{}
	require.NoError(t, stageBackup(directory, path, nil))
	require.NoError(t, viewDatabase(directory.getDatabasePath(stagingDirectory), func(view checkpoint.View) error {
		return view.Scan(view.LastRevision, view.LastRevision, func(revision, pair []byte) error {
			if key := string(checkpoint.ParseKey(pair)); !strings.HasPrefix(key, "checkpoint/") {
				descriptions[key] += string(revision) + string(pair)
			}
			return nil
		})
	}))
	return descriptions
}

func TestBackupHasNoDeletedOrReplacedValue(t *testing.T) {
	s, offlinePath := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	for _, key := range []string{"before-checkpoint", "after-checkpoint"} {
		s.waitForCheckpoint()
		s.applyOperations(clientv3.OpPut(key+"/private-key", "private-chat"), clientv3.OpPut(key, "private-name"))
		s.applyOperations(clientv3.OpDelete(key+"/private-key"), clientv3.OpPut(key, "current-value"))
	}
	onlinePath := s.writeBackup()
	s.killMembers(0, 1, 2)
	require.NoError(t, s.writeOfflineBackup(s.getDirectory(0), offlinePath))
	for _, path := range []string{onlinePath, offlinePath} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Zero(t, bytes.Count(content, []byte("private-")))
		require.Equal(t, 2, bytes.Count(content, []byte("current-value")))
	}
}

func TestBackupOmitsFlippedBitWithoutThirdCopy(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(2)
	s.putUncheckedEntries()
	// The later keys keep the member from rewriting the corrupt page.
	s.writeKeys(200)
	s.waitForCheckpoint()
	// Without checkpoints, the member moves no page while the test changes its file.
	s.restartWithoutCheckpoints(0, 1, 2)
	s.killMembers(2)
	s.waitForDatabaseFiles()
	s.flipBit(0, "text-value")
	actual, err := s.readUncheckedEntries(0)
	require.True(t, err != nil || actual["unchecked/revocation"] != "text-value", "the first source of the backup is intact")
	require.Contains(t, readBackupKeys(t, s.writeBackup())["unchecked/revocation"], "text-value")
}

func TestBackupCarriesAttachment(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	var attachments []string
	readAttachment := func(content io.Reader) error {
		attachment, err := io.ReadAll(content)
		attachments = append(attachments, string(attachment))
		return err
	}
	for _, writeAttachment := range []AttachmentWriter{
		func(string) error { return nil },
		func(path string) error { return os.WriteFile(path, []byte("attendance"), fileMode) },
	} {
		require.NoError(t, WriteBackup(s.ctx, s.operator, path, writeAttachment))
		require.NoError(t, stageBackup(dataDirectory(t.TempDir()), path, readAttachment))
	}
	require.Equal(t, []string{"attendance"}, attachments)
}

func TestOfflineBackupWithoutLogSavesLastCheckpoint(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	s.writeUncheckedEntries()
	expected := readBackupKeys(t, s.writeBackup())
	s.killMembers(0, 1, 2)
	require.NoError(t, os.RemoveAll(dataDirectory(s.getDirectory(0)).getPath(memberDirectory, "wal")))
	var output strings.Builder
	require.NoError(t, WriteOfflineBackup(s.ctx, slog.New(slog.NewTextHandler(&output, nil)), OfflineBackupOptions{DataDirectory: s.getDirectory(0), BackupPath: path}))
	require.Contains(t, output.String(), "lacks the last seconds")
	require.Equal(t, expected, readBackupKeys(t, path))
	s.flipBit(0, "revocation")
	require.ErrorIs(t, s.writeOfflineBackup(s.getDirectory(0), path), checkpoint.ErrCorrupt)
}

// The reference is the database of a member that has applied every entry itself.
func TestReplayGivesTheKeysOfARunningMember(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	for round := range 4 {
		s.killMembers(0)
		require.NoError(t, s.writeOfflineBackup(s.getDirectory(0), path), "round %d", round)
		s.startMembers(startWithRecovery, 0)
		s.waitForCheckpoint()
		for index := range 30 {
			s.writeKeys(1)
			key := fmt.Sprint("guarded/", index%3)
			s.applyOperations(clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 0)},
				[]clientv3.Op{clientv3.OpPut(key, fmt.Sprint(round)), clientv3.OpGet(key)}, []clientv3.Op{clientv3.OpDelete("guarded/", clientv3.WithPrefix())}))
		}
	}
	replayed := readBackupKeys(t, s.writeBackup())
	s.waitForCheckpoint()
	s.killMembers(0, 1, 2)
	require.NoError(t, WriteOfflineBackup(s.ctx, s.operator.Logger, OfflineBackupOptions{DataDirectory: s.getDirectory(1), BackupPath: path, SkipsVerification: true}))
	require.Equal(t, readBackupKeys(t, path), replayed)
}

func TestOverlappingBackupsToOnePathLeaveValidFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, writeBackupFile(path, backupHeader, func(content io.Writer) error {
		require.NoError(t, writeBackupFile(path, backupHeader, func(content io.Writer) error {
			_, err := io.WriteString(content, "inner content")
			return err
		}))
		_, err := io.WriteString(content, "outer")
		return err
	}))
	require.NoError(t, readBackupFile(path, func(string, *bufio.Reader) error { return nil }))
}

func TestBackupNeedsOnlyOneReachableMember(t *testing.T) {
	s := startTestStore(t, 3)
	cluster := *s.cluster
	cluster.GlobalControllers = slices.Clone(cluster.GlobalControllers)
	for index, stopped := range nodetest.NewCluster(t, 3, "north").GlobalControllers[:2] {
		cluster.GlobalControllers[index].Address = stopped.Address
	}
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, WriteBackup(s.ctx, nodetest.NewEnvironment(t, &cluster, pki.RoleOperator, ""), path, nil))

	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}

func TestRefusedRestoreWritesNoHistory(t *testing.T) {
	s := startTestStore(t, 3)
	s.applyOperations(clientv3.OpPut(events.DatabaseIDKey, "id"))
	var databaseIDs []string
	options := RestoreOptions{
		BackupPath: s.writeBackup(), Name: s.cluster.GlobalControllers[0].Name, DataDirectory: s.getDirectory(0),
		RestoreHistory: func(_ context.Context, databaseID, _ string) error {
			databaseIDs = append(databaseIDs, databaseID)
			return nil
		},
	}
	s.killMembers(0, 1, 2)
	s.operator.Config.Shards = []config.Shard{{}}
	_, err := Restore(s.ctx, s.operator, options)
	require.ErrorContains(t, err, "shard")
	require.Empty(t, databaseIDs)
	s.operator.Config.Shards = nil
	_, err = Restore(s.ctx, s.operator, options)
	require.NoError(t, err)
	require.Equal(t, []string{"id"}, databaseIDs)
}
