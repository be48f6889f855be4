package recovery

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestStoppedMemberParsesUnchangedLogOnce(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeKeys(5)
	s.killMembers(0, 1, 2)
	manager := s.newManager(0)
	expected := manager.readStoppedStatus(false)
	require.False(t, expected.isUnusable)
	require.NotZero(t, expected.last.index)

	// Only a second parse can notice a change that keeps the size and the modification time.
	path, err := manager.directory.findLastLogFile(memberDirectory)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, fileMode)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("invalid record content"), 8)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Chtimes(path, time.Time{}, expected.writeTime.latest))
	require.Equal(t, expected.last, manager.readStoppedStatus(false).last)
	require.NoError(t, manager.exportState(s.ctx, false, func(*clusterpb.ExportStateResponse) error { return nil }))

	require.NoError(t, os.Chtimes(path, time.Time{}, expected.writeTime.latest.Add(time.Second)))
	require.True(t, manager.readStoppedStatus(false).isUnusable)
}

func TestStatusOfRunningMemberOmitsAppliedLogSegments(t *testing.T) {
	s := startTestStore(t, 3, (*testStore).disableCheckpoints)
	directory := dataDirectory(s.getDirectory(0))
	var segmentNames []string
	for len(segmentNames) < 2 {
		s.applyOperations(clientv3.OpDelete(strings.Repeat("x", 4<<20)))
		segmentNames, _ = directory.listSegmentNames(memberDirectory)
	}
	s.writeKeys(2)
	s.requireKeysOn(0)
	s.killMembers(1, 2)
	// A status that depends on this segment fails, however long reading it would take.
	file, err := os.OpenFile(directory.getPath(memberDirectory, "wal", segmentNames[0]), os.O_WRONLY, fileMode)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("invalid record content"), 8)
	require.NoError(t, errors.Join(err, file.Close()))

	peers, closePeers, err := dialPeers(s.operator, "")
	require.NoError(t, err)
	defer closePeers()
	for hasPosition := false; !hasPosition; require.NoError(t, waitForPoll(s.ctx)) {
		statuses := collectStatuses(s.ctx, peers[:1], &clusterpb.GetLogStatusRequest{})
		hasPosition = len(statuses) == 1 && statuses[0].last.index > uint64(s.acknowledgedCount) && len(statuses[0].membership.GetMembers()) == 3
	}
}
