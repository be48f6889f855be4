package gate

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/store"
)

// uncheckedEntries have no checksum. The second value is a record of an earlier release.
var uncheckedEntries = map[string]string{"unchecked/revocation": "text-value", "unchecked/record": "\x02\x0a\x0aold-record"}

// writeUncheckedEntries returns once the database files of members hold uncheckedEntries.
func (s *testStore) writeUncheckedEntries(members ...int) {
	// The second marker reaches the file only after the transaction with the first has been committed.
	for _, entries := range []map[string]string{uncheckedEntries, {"first-marker": ""}, {"second-marker": ""}} {
		for key, value := range entries {
			require.NoError(s.t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
				_, err := etcd.Put(ctx, key, value)
				return err
			}))
			for _, member := range members {
				for content := []byte(nil); !bytes.Contains(content, []byte(key)); content, _ = os.ReadFile(s.getDatabasePath(member)) {
					require.NoError(s.t, waitForPoll(s.ctx))
				}
			}
		}
	}
}

// flipBit changes the first byte of each occurrence of text in the database of member.
func (s *testStore) flipBit(member int, text string) {
	content, err := os.ReadFile(s.getDatabasePath(member))
	require.NoError(s.t, err)
	require.True(s.t, bytes.Contains(content, []byte(text)))
	file, err := os.OpenFile(s.getDatabasePath(member), os.O_WRONLY, 0)
	require.NoError(s.t, err)
	defer file.Close()
	for offset := range content {
		if bytes.HasPrefix(content[offset:], []byte(text)) {
			_, err := file.WriteAt([]byte{text[0] ^ 2}, int64(offset))
			require.NoError(s.t, err)
		}
	}
}

func (s *testStore) requireUncheckedEntries() {
	s.requireKeysOn(s.listMembers()...)
	for member, client := range s.memberClients {
		snapshot, err := client.Read(s.ctx, "unchecked/")
		require.NoError(s.t, err)
		actual := map[string]string{}
		for _, entry := range snapshot.Entries {
			actual[entry.Key] = string(entry.Value)
		}
		require.Equal(s.t, uncheckedEntries, actual, "entries of member %d", member)
	}
}

func TestFlippedBitWithHighestLogReplacesNoCopy(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{"key": "revocation", "text": "text-value", "record": "old-record", "format version": "\x02\x0a\x0aold"} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeUncheckedEntries(0, 1, 2)
			s.killMembers(2)
			s.writeKeys(5)
			s.killMembers(0, 1)
			source := s.extendHighestLog()
			s.flipBit(source, text)
			s.startMembers(startGated, 0, 1, 2)
			s.requireUncheckedEntries()
		})
	}
}

// extendHighestLog appends an empty entry to the highest log of the stopped members, so that all select it. It returns its member.
func (s *testStore) extendHighestLog() (source int) {
	var highest raftState
	for member := range s.processes {
		state, _, err := dataDirectory(s.getDirectory(member)).readState()
		require.NoError(s.t, err)
		if state.getLastPosition().compare(highest.getLastPosition()) > 0 {
			source, highest = member, state
		}
	}
	last, directory := highest.getLastPosition(), dataDirectory(s.getDirectory(source))
	highest.entries = append(highest.entries, &raftpb.Entry{Term: new(last.term), Index: new(last.index + 1)})
	options, err := completeOptions(s.cluster, s.cluster.GlobalControllers[source].Name, store.MemberOptions{})
	require.NoError(s.t, err)
	identity, err := computeIdentity(options)
	require.NoError(s.t, err)
	require.NoError(s.t, os.CopyFS(directory.getPath(stagingDirectory, "snap"), os.DirFS(directory.getPath(memberDirectory, "snap"))))
	require.NoError(s.t, directory.stageLog(identity, highest))
	require.NoError(s.t, directory.installStaging())
	return source
}

func TestBackupOmitsFlippedBit(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeUncheckedEntries(0, 1, 2)
	s.flipBit(0, "text-value")
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, WriteBackup(s.ctx, s.operator, path))

	s.killMembers(2)
	s.requireKeysOn(0, 1)
	require.ErrorContains(t, WriteBackup(s.ctx, s.operator, path), `key "unchecked/revocation"`)

	s.killMembers(0, 1)
	s.restoreBackup(1, path)
	s.startMembers(startGated, 0, 1, 2)
	s.requireUncheckedEntries()
}

func TestDifferenceWithoutThirdCopyReplacesNoCopy(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(2)
	s.writeUncheckedEntries(0, 1)
	s.killMembers(0, 1)
	source := s.extendHighestLog()
	s.flipBit(source, "revocation")
	s.startMembers(startGated, 0, 1, 2)
	s.requireGatesClosed(0, 1, 2)

	s.killMembers(0, 1, 2)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(1-source), path))
	s.restoreBackup(2, path)
	s.startMembers(startGated, 0, 1, 2)
	s.requireUncheckedEntries()
}

func TestFlippedBitWithoutSecondDatabaseIsDetected(t *testing.T) {
	t.Parallel()
	t.Run("offline backup", func(t *testing.T) {
		knownbug.ExpectFailure(t, "uncompared-entry-stays-damaged", "backup of a damaged key", func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeUncheckedEntries(0, 1, 2)
			// A start replaces the write-ahead log.
			s.killMembers(0)
			s.startMembers(startGated, 0)
			s.requireKeysOn(0)
			s.killMembers(0, 1, 2)
			s.flipBit(0, "revocation")
			require.Error(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(0), filepath.Join(t.TempDir(), "backup")), "backup of a damaged key")
		})
	})
}

func TestFlippedBitOfLastWritesIsFoundInOtherLogs(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{"key": "revocation", "value": "text-value", "intact": "", "damaged peers": ""} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 3)
			earlier := dataDirectory(t.TempDir())
			require.NoError(t, stageBackup(earlier, s.writeBackup()))
			if name == "damaged peers" {
				database, err := bbolt.Open(earlier.getDatabasePath(stagingDirectory), fileMode, nil)
				require.NoError(t, err)
				require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
					cursor := transaction.Bucket(schema.Key.Name()).Cursor()
					cursor.Last()
					return cursor.Delete()
				}))
				require.NoError(t, database.Close())
			}
			earlierDatabase, err := os.ReadFile(earlier.getDatabasePath(stagingDirectory))
			require.NoError(t, err)
			for _, operation := range []clientv3.Op{
				clientv3.OpPut("deleted/a", ""), clientv3.OpPut("deleted/b", ""), clientv3.OpDelete("deleted/a"), clientv3.OpDelete("deleted/", clientv3.WithPrefix()),
			} {
				require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
					_, err := etcd.Txn(ctx).Then(clientv3.OpTxn(nil, []clientv3.Op{operation}, nil)).Commit()
					return err
				}))
			}
			s.writeUncheckedEntries(0, 1, 2)
			s.killMembers(0, 1, 2)
			source := s.extendHighestLog()
			if text != "" {
				s.flipBit(source, text)
			}
			readers := map[string]checksumReader{}
			for _, offset := range []int{1, 2} {
				require.NoError(t, os.WriteFile(s.getDatabasePath((source+offset)%3), earlierDatabase, fileMode))
				directory := s.getDirectory((source + offset) % 3)
				readers[directory] = (&Gate{directory: dataDirectory(directory)}).readOwnChecksums
			}
			require.Equal(t, text == "", compareDatabase(s.ctx, s.getDatabasePath(source), readers) == nil)
			s.startMembers(startGated, 0, 1, 2)
			s.requireUncheckedEntries()
		})
	}
}
