package recovery

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestFlippedBitInDatabasePositionReplacesNoCopy(t *testing.T) {
	t.Parallel()
	for _, key := range [][]byte{schema.MetaTermKeyName, schema.MetaConsistentIndexKeyName} {
		for name, hasHighestLog := range map[string]bool{" of a stale member": false, " of the highest log": true} {
			t.Run(string(key)+name, func(t *testing.T) {
				s, corrupt := startTestStore(t, 3), 2
				s.writeUncheckedEntries()
				s.killMembers(2)
				s.writeKeys(5)
				s.killMembers(0, 1)
				if hasHighestLog {
					corrupt = s.extendHighestLog()
				}
				stopped := &Manager{directory: dataDirectory(s.getDirectory(corrupt))}
				expected := stopped.readStoppedStatus(false).last
				database, err := bbolt.Open(s.getDatabasePath(corrupt), fileMode, nil)
				require.NoError(t, err)
				require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
					value := bytes.Clone(transaction.Bucket(schema.Meta.Name()).Get(key))
					value[3] ^= 1
					return transaction.Bucket(schema.Meta.Name()).Put(key, value)
				}))
				require.NoError(t, database.Close())
				require.Equal(t, expected, stopped.readStoppedStatus(false).last)
				s.startMembers(startWithRecovery, 0, 1, 2)
				s.requireUncheckedEntries()
			})
		}
	}
}

// etcd applies committed entries before it has written them to its own log.
func TestDatabaseAheadOfItsLogIsNoLostDisk(t *testing.T) {
	s := startTestStore(t, 3, (*testStore).disableCheckpoints)
	s.killMembers(0)
	logPath, earlierLogPath := dataDirectory(s.getDirectory(0)).getPath(memberDirectory, "wal"), t.TempDir()
	require.NoError(t, os.CopyFS(earlierLogPath, os.DirFS(logPath)))
	s.startMembers(startWithoutRecovery, 0)
	s.putUncheckedEntries()
	s.requireKeysOn(0)
	s.writeBackup() // This export makes member 0 flush its database.
	s.killMembers(0, 1, 2)
	require.NoError(t, os.RemoveAll(logPath))
	require.NoError(t, os.CopyFS(logPath, os.DirFS(earlierLogPath)))
	require.NoError(t, os.RemoveAll(s.getDirectory(1)))
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireUncheckedEntries()
}

func TestEntriesAfterLastCheckpointAreRebuiltFromLog(t *testing.T) {
	s := startTestStore(t, 3, (*testStore).disableCheckpoints)
	s.putUncheckedEntries()
	s.waitForDatabaseFiles()
	s.killMembers(0, 1, 2)
	for member := range 3 {
		s.flipBit(member, "revocation")
	}
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireUncheckedEntries()
}
