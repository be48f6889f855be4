package recovery

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/galewood-learning/galemeet/internal/store"
)

const largeRecordKey = "large-record"

// largeRecordText fills several overflow pages, which have no header that bbolt could check.
var largeRecordText = strings.Repeat("attendance", os.Getpagesize())

func (s *testStore) getDatabasePath(member int) string {
	return dataDirectory(s.getDirectory(member)).getDatabasePath(memberDirectory)
}

func (s *testStore) writeLargeRecord() {
	value, err := store.EncodeRecord(wrapperspb.String(largeRecordText))
	require.NoError(s.t, err)
	require.NoError(s.t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, largeRecordKey, value)
		return err
	}))
}

func (s *testStore) requireLargeRecordOn(members ...int) {
	for _, member := range members {
		snapshot, err := s.memberClients[member].Read(s.ctx, largeRecordKey)
		require.NoError(s.t, err)
		var record wrapperspb.StringValue
		require.NoError(s.t, store.DecodeRecord(snapshot.Entries[0].Value, &record))
		require.Zero(s.t, strings.Compare(largeRecordText, record.GetValue()), "the record on member %d has changed", member)
	}
}

// zeroPages waits until the database of member contains text, and zeroes every page in which text starts.
func (s *testStore) zeroPages(member int, text string) {
	var content []byte
	for !bytes.Contains(content, []byte(text)) {
		require.NoError(s.t, waitForPoll(s.ctx))
		content, _ = os.ReadFile(s.getDatabasePath(member))
	}
	file, err := os.OpenFile(s.getDatabasePath(member), os.O_WRONLY, 0)
	require.NoError(s.t, err)
	defer file.Close()
	pageBytes := os.Getpagesize()
	for offset := 0; offset < len(content); offset += pageBytes {
		if bytes.Contains(content[offset:min(len(content), offset+pageBytes+len(text)-1)], []byte(text)) {
			_, err := file.WriteAt(make([]byte, pageBytes), int64(offset))
			require.NoError(s.t, err)
		}
	}
}

func TestCorruptDatabaseWithHighestLogCountsAsLostDisk(t *testing.T) {
	t.Parallel()
	for name, corruptDatabase := range map[string]func(*testStore){
		"zeroed leaf page": func(s *testStore) { s.zeroPages(0, keyPrefix+"00000005") },
		"truncated before root page": func(s *testStore) {
			database, err := bbolt.Open(s.getDatabasePath(0), fileMode, &bbolt.Options{ReadOnly: true})
			require.NoError(s.t, err)
			defer database.Close()
			require.NoError(s.t, database.View(func(transaction *bbolt.Tx) error {
				return os.Truncate(database.Path(), int64(transaction.Cursor().Bucket().Root())*int64(os.Getpagesize()))
			}))
		},
		"changed record": func(s *testStore) {
			content, err := os.ReadFile(s.getDatabasePath(0))
			require.NoError(s.t, err)
			require.NoError(s.t, os.WriteFile(s.getDatabasePath(0), bytes.ReplaceAll(content, []byte("attendance"), make([]byte, 10)), fileMode))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeLargeRecord()
			s.waitForCheckpoint()
			s.killMembers(2)
			s.writeKeys(5)
			s.killMembers(0, 1)
			corruptDatabase(s)
			s.startMembers(startWithRecovery, 0, 1, 2)
			s.requireKeysOn(0, 1, 2)
			s.requireLargeRecordOn(0, 1, 2)
		})
	}
}

func TestBackupAndCatchUpAvoidRunningMemberWithCorruptDatabase(t *testing.T) {
	s := startTestStore(t, 3)
	// The later keys keep the member from reading or rewriting the corrupt page.
	s.writeKeys(200)
	s.waitForCheckpoint()
	// A further checkpoint would stop the corrupt member.
	s.killMembers(0, 1, 2)
	s.disableCheckpoints()
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
	s.killMembers(2)
	options := RestoreOptions{BackupPath: filepath.Join(t.TempDir(), "backup"), Name: "global-1", DataDirectory: s.getDirectory(1)}
	s.writeKeys(1)
	s.zeroPages(0, keyPrefix+"00000005")
	s.startMembers(startWithRecovery, 2)
	s.requireKeysOn(2)

	require.NoError(t, WriteBackup(s.ctx, s.operator, options.BackupPath, nil))
	s.killMembers(0, 1, 2)
	require.ErrorContains(t, s.writeOfflineBackup(s.getDirectory(0), options.BackupPath), "is corrupt")
	_, err := Restore(s.ctx, s.operator, options)
	require.NoError(t, err)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}

func TestBootstrapRefusesUnreadableStore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"snap", "wal"} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 3)
			require.NoError(t, WriteBackup(s.ctx, s.operator, filepath.Join(t.TempDir(), "backup"), nil))
			s.killMembers(0, 1, 2)
			renameOnAllMembers := func(oldName, newName string) {
				for member := range 3 {
					directory := dataDirectory(s.getDirectory(member))
					require.NoError(t, os.Rename(directory.getPath(memberDirectory, oldName), directory.getPath(memberDirectory, newName)))
				}
			}
			renameOnAllMembers(name, "unmounted")
			s.startMembers(startWithRecovery, 0, 1, 2)
			_, err := Bootstrap(s.ctx, s.operator, nil)
			require.ErrorContains(t, err, "cannot be read")
			s.killMembers(0, 1, 2)
			renameOnAllMembers("unmounted", name)
			s.startMembers(startWithRecovery, 0, 1, 2)
			s.requireKeysOn(0, 1, 2)
		})
	}
}
