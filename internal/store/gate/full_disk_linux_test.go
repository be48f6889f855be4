package gate

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fillDisk makes every file write of member fail, as on a full disk, and returns
// a function that frees the space again.
func (s *testStore) fillDisk(member int) (freeSpace func()) {
	pid := s.processes[member].Process.Pid
	var previous unix.Rlimit
	require.NoError(s.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &previous))
	require.NoError(s.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 0, Max: previous.Max}, nil))
	return func() { require.NoError(s.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &previous, nil)) }
}

func TestFullDiskOfLeaderLosesNoWriteAndMemberRejoinsWhenSpaceReturns(t *testing.T) {
	s := startTestStore(t, 3)
	leader, followers := s.findLeader()
	s.fillDisk(leader)
	s.writeKeys(20)
	s.requireKeysOn(followers...)

	// The followers stop first, so that the member cannot start before its disk is full.
	s.killMembers(0, 1, 2)
	s.startMembers(startGated, leader)
	freeSpace := s.fillDisk(leader)
	s.startMembers(startGated, followers...)
	s.writeKeys(20)
	s.requireGatesClosed(leader)
	_, err := os.Stat(dataDirectory(s.getDirectory(leader)).getDatabasePath(memberDirectory))
	require.NoError(t, err, "a failed copy must keep the previous data")
	freeSpace()
	s.requireKeysOn(leader)
}
