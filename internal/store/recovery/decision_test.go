package recovery

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestStartDecision(t *testing.T) {
	var (
		empty    = memberStatus{name: "empty"}
		unused   = memberStatus{name: "unused", last: position{1, 3}, currentTerm: 1}
		long     = memberStatus{name: "long", last: position{2, 90}, currentTerm: 7}
		highest  = memberStatus{name: "highest", last: position{3, 50}, currentTerm: 3}
		serving  = memberStatus{name: "serving", isRunning: true, hasLeader: true}
		restored = memberStatus{name: "restored", last: position{2 << generationTermShift, 1}, currentTerm: 2 << generationTermShift}
		extended = memberStatus{name: "extended", last: position{restored.last.term + 1, 9}}
	)
	setTime := func(status memberStatus, unixSeconds int64) memberStatus {
		status.writeTime = timeInterval{time.Unix(unixSeconds, 0), time.Unix(unixSeconds, 0)}
		return status
	}
	newRestore := func(unixSeconds int64) memberStatus {
		status := setTime(restored, unixSeconds)
		status.restoreID = uint64(unixSeconds)
		return status
	}
	for name, test := range map[string]struct {
		// statuses starts with the deciding member's own.
		statuses        []memberStatus
		memberCount     int
		allowsBootstrap bool
		expected        decision
		expectedError   string
	}{
		"leader":                       {[]memberStatus{highest, serving}, 3, true, decision{action: actionCopyAfterBarrier, source: serving}, ""},
		"term precedes index":          {[]memberStatus{long, highest, empty}, 3, false, decision{actionCopyHighestLog, highest, 8}, ""},
		"two of three":                 {[]memberStatus{highest, highest}, 3, false, decision{}, "2 of the 3 required"},
		"four of five":                 {[]memberStatus{empty, long, long, highest}, 5, false, decision{actionCopyHighestLog, highest, 8}, ""},
		"three of five":                {[]memberStatus{long, long, highest}, 5, false, decision{}, "3 of the 4 required"},
		"three of four":                {[]memberStatus{long, long, highest}, 4, false, decision{}, "3 of the 4 required"},
		"four of four":                 {[]memberStatus{empty, long, long, highest}, 4, false, decision{actionCopyHighestLog, highest, 8}, ""},
		"two empty disks":              {[]memberStatus{empty, empty, highest}, 3, true, decision{}, "run galemeet restore"},
		"restored":                     {[]memberStatus{empty, empty, restored}, 3, false, decision{action: actionCopyRestore, source: restored}, ""},
		"restore on a minority":        {[]memberStatus{restored, empty, empty}, 3, false, decision{}, "has not copied"},
		"restore on a quorum":          {[]memberStatus{restored, empty, restored}, 3, false, decision{actionCopyHighestLog, restored, restored.currentTerm + 1}, ""},
		"restore after all writes":     {[]memberStatus{setTime(long, 1), setTime(long, 1), newRestore(2)}, 3, false, decision{action: actionCopyRestore, source: newRestore(2)}, ""},
		"minority wrote after restore": {[]memberStatus{setTime(long, 1), setTime(long, 3), newRestore(2)}, 3, false, decision{action: actionCopyRestore, source: newRestore(2)}, ""},
		"own restore superseded":       {[]memberStatus{newRestore(2), setTime(long, 3), setTime(long, 3), setTime(long, 1)}, 5, false, decision{}, "cannot take effect"},
		"other restore superseded":     {[]memberStatus{setTime(long, 3), newRestore(2), setTime(long, 3), setTime(long, 1)}, 5, false, decision{actionCopyHighestLog, setTime(long, 3), 8}, ""},
		"restore repeats generation":   {[]memberStatus{newRestore(2), setTime(extended, 1), empty}, 3, false, decision{}, "cannot take effect"},
		"restore IDs contradict ages":  {[]memberStatus{setTime(newRestore(2), 4), newRestore(3), empty}, 3, false, decision{}, "conflicting restores"},
		"bootstrap, one unusable":      {[]memberStatus{empty, empty, newUnusableStatus("corrupt")}, 3, true, decision{}, `"corrupt" has a store that cannot be read`},
		"no bootstrap flag":            {[]memberStatus{empty, empty, empty}, 3, false, decision{}, "galemeet bootstrap"},
		"bootstrap":                    {[]memberStatus{empty, unused, empty}, 3, true, decision{action: actionBootstrap}, ""},
		"bootstrap, one missing":       {[]memberStatus{empty, empty, empty, empty}, 5, true, decision{}, "bootstrap needs all 5"},
	} {
		t.Run(name, func(t *testing.T) {
			choice, err := decideStart(test.statuses[0], test.statuses[1:], test.memberCount, test.allowsBootstrap)
			require.Equal(t, test.expected, choice)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestLogEntriesAreKeptOnlyIfTheyContinueTheSnapshot(t *testing.T) {
	for snapshot, expectedLast := range map[position]position{{2, 4}: {2, 7}, {2, 6}: {2, 7}, {3, 9}: {3, 9}, {3, 6}: {3, 6}} {
		state := raftState{commitIndex: 4}
		addRecord := func(recordType int64, message proto.Message) {
			data, err := proto.Marshal(message)
			require.NoError(t, err)
			require.NoError(t, state.addRecord(nil, &walpb.Record{Type: new(recordType), Data: data}))
		}
		// The leader of term 2 overwrites the entries of term 1.
		for _, entry := range []position{{1, 5}, {1, 6}, {1, 7}, {1, 8}, {2, 5}, {2, 6}, {2, 7}} {
			addRecord(wal.EntryType, &raftpb.Entry{Term: new(entry.term), Index: new(entry.index)})
		}
		addRecord(wal.SnapshotType, &walpb.Snapshot{Term: new(snapshot.term), Index: new(snapshot.index)})
		require.Equal(t, expectedLast, state.getLastPosition(), "snapshot %v", snapshot)
	}
}

func TestCrashAtEachStepOfInstallLeavesOneCompleteDirectory(t *testing.T) {
	for _, test := range []struct {
		contents map[string]string
		expected string
	}{
		{map[string]string{memberDirectory: "old", stagingDirectory: "new"}, "old"},
		{map[string]string{replacedDirectory: "old", stagingDirectory: "new"}, "old"},
		{map[string]string{replacedDirectory: "old", memberDirectory: "new"}, "new"},
	} {
		directory := dataDirectory(t.TempDir())
		for subdirectory, content := range test.contents {
			require.NoError(t, os.Mkdir(directory.getPath(subdirectory), directoryMode))
			require.NoError(t, os.WriteFile(directory.getPath(subdirectory, "file"), []byte(content), fileMode))
		}
		require.NoError(t, directory.completeInterruptedInstall())
		require.FileExists(t, directory.getPath(memberDirectory, "file"))
		content, _ := os.ReadFile(directory.getPath(memberDirectory, "file"))
		require.Equal(t, test.expected, string(content))
		require.NoDirExists(t, directory.getPath(stagingDirectory))
	}
}

// FuzzBackup expects that a backup is read back unchanged, and that any corruption is reported.
func FuzzBackup(f *testing.F) {
	f.Add([]byte("database"), uint(0))
	f.Add([]byte("database"), uint(20))
	f.Add([]byte{}, uint(30))
	f.Fuzz(func(t *testing.T, database []byte, offset uint) {
		path := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, writeBackupFile(path, backupHeader, func(file io.Writer) error {
			_, err := file.Write(database)
			return err
		}))
		backup, err := os.ReadFile(path)
		require.NoError(t, err)
		var extracted bytes.Buffer
		extract := func(content []byte) error {
			require.NoError(t, os.WriteFile(path, content, fileMode))
			return readBackupFile(path, func(_ string, content *bufio.Reader) error {
				_, err := content.WriteTo(&extracted)
				return err
			})
		}
		require.NoError(t, extract(backup))
		require.Equal(t, string(database), extracted.String())
		offset %= uint(len(backup))
		require.Error(t, extract(backup[:offset]))
		backup[offset] ^= 1
		require.Error(t, extract(backup))
	})
}
