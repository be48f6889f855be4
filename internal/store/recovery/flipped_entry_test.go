package recovery

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// uncheckedEntries have no checksum of their own.
var uncheckedEntries = map[string]string{"unchecked/revocation": "text-value"}

// writeUncheckedEntries returns once a checkpoint includes uncheckedEntries.
func (s *testStore) writeUncheckedEntries() {
	s.putUncheckedEntries()
	s.waitForCheckpoint()
}

func (s *testStore) putUncheckedEntries() {
	for key, value := range uncheckedEntries {
		s.applyOperations(clientv3.OpPut(key, value))
	}
}

// flipBit changes the first byte of each occurrence of text in the database of member.
func (s *testStore) flipBit(member int, text string) {
	require.True(s.t, s.flipBitIfPresent(member, text))
}

func (s *testStore) flipBitIfPresent(member int, text string) (isPresent bool) {
	content, err := os.ReadFile(s.getDatabasePath(member))
	require.NoError(s.t, err)
	file, err := os.OpenFile(s.getDatabasePath(member), os.O_RDWR, 0)
	require.NoError(s.t, err)
	defer file.Close()
	current := make([]byte, len(text))
	for offset := range content {
		if !bytes.HasPrefix(content[offset:], []byte(text)) {
			continue
		}
		// Since the first read, a running member may have reused a free page that had text.
		_, err := file.ReadAt(current, int64(offset))
		if err == nil && string(current) == text {
			_, err = file.WriteAt([]byte{text[0] ^ 2}, int64(offset))
		}
		require.NoError(s.t, err)
	}
	return bytes.Contains(content, []byte(text))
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
	for name, text := range map[string]string{"key": "revocation", "text": "text-value"} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeUncheckedEntries()
			s.killMembers(2)
			s.writeKeys(5)
			s.killMembers(0, 1)
			source := s.extendHighestLog()
			s.flipBit(source, text)
			s.startMembers(startWithRecovery, 0, 1, 2)
			s.requireUncheckedEntries()
		})
	}
}

// extendHighestLog appends an empty entry to the highest log of the stopped members, so that all select it. It returns its member.
func (s *testStore) extendHighestLog() (source int) {
	var highest raftState
	for member := range s.processes {
		state, err := dataDirectory(s.getDirectory(member)).readLog()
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

func TestIntactCopyIsFoundWithoutThirdCopy(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(2)
	s.writeUncheckedEntries()
	s.killMembers(0, 1)
	s.flipBit(s.extendHighestLog(), "revocation")
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireUncheckedEntries()
}

func TestFlippedBitWithoutSecondDatabaseIsDetected(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	s.writeUncheckedEntries()
	// A start replaces the write-ahead log.
	s.killMembers(0)
	s.startMembers(startWithRecovery, 0)
	s.requireKeysOn(0)
	s.killMembers(0, 1, 2)
	s.flipBit(0, "revocation")
	require.ErrorIs(t, s.writeOfflineBackup(s.getDirectory(0), path), checkpoint.ErrCorrupt)
	require.NoFileExists(t, path)

	require.NoError(t, WriteOfflineBackup(s.ctx, s.operator.Logger, OfflineBackupOptions{DataDirectory: s.getDirectory(0), BackupPath: path, SkipsVerification: true}))
	require.Contains(t, readBackupKeys(t, path), "unchecked/pevocation")
}

func TestRunningMemberWithFlippedBitStopsAndIsRepaired(t *testing.T) {
	s := startTestStore(t, 3)
	s.putUncheckedEntries()
	// The later keys keep the member from rewriting the corrupt page from its memory.
	s.writeKeys(200)
	s.waitForCheckpoint()
	leader, _ := s.findLeader()
	s.flipBitUntilExit(leader, "revocation")
	s.writeKeys(1)
	s.startMembers(startWithRecovery, leader)
	s.requireUncheckedEntries()
}

// flipBitUntilExit repeats the corruption, because a compaction can rewrite the page at the same time.
func (s *testStore) flipBitUntilExit(member int, text string) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go func(process *exec.Cmd) {
		defer cancel()
		_ = process.Wait()
	}(s.processes[member])
	for clock.Sleep(ctx, retryInterval) {
		s.flipBitIfPresent(member, text)
	}
	require.NoError(s.t, s.ctx.Err(), "member %d keeps running", member)
}
