package recovery

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/internal/store"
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
	s.startMembers(startWithRecovery, leader)
	freeSpace := s.fillDisk(leader)
	s.startMembers(startWithRecovery, followers...)
	s.writeKeys(20)
	s.requireMembersWaiting(leader)
	_, err := os.Stat(dataDirectory(s.getDirectory(leader)).getDatabasePath(memberDirectory))
	require.NoError(t, err, "a failed copy must keep the previous data")
	freeSpace()
	s.requireKeysOn(leader)
}

// rerunInMountNamespace runs the test in a process that may mount file systems, with smallDiskVariable set.
func rerunInMountNamespace(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), smallDiskVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "the test needs user namespaces: %s", output)
}

func (s *testStore) mountSmallDisks() {
	for _, member := range s.listMembers() {
		require.NoError(s.t, os.Mkdir(s.getDirectory(member), directoryMode))
		require.NoError(s.t, unix.Mount("tmpfs", s.getDirectory(member), "tmpfs", 0, "size=640m,mode=700"))
		s.t.Cleanup(func() { require.NoError(s.t, unix.Unmount(s.getDirectory(member), 0)) })
	}
}

func (s *testStore) fillSmallDisks() {
	for _, member := range s.listMembers() {
		s.waitForReserve(member)
	}
	for _, member := range s.listMembers() {
		require.ErrorIs(s.t, os.WriteFile(filepath.Join(s.getDirectory(member), "other-data"), make([]byte, 416<<20), fileMode), unix.ENOSPC)
	}
}

func writeLargeValue(ctx context.Context, etcd *clientv3.Client) error {
	_, err := etcd.Put(ctx, fmt.Sprint("large/", time.Now().UnixNano()), strings.Repeat("x", 1<<20))
	return err
}

// requireRecoveryOnReserves restarts each member once, when it has exited, and expects a working store with all keys.
// It cannot wait for all exits first: after two, the third member has no quorum, and so no write that could fail.
func (s *testStore) requireRecoveryOnReserves() {
	exitedMembers := make(chan int, len(s.processes))
	for member, process := range s.processes {
		go func() {
			if process != nil {
				_, _ = process.Process.Wait() // A member never exits with status 0.
			}
			exitedMembers <- member
		}()
	}
	for restartCount := 0; restartCount < len(s.processes); {
		select {
		case member := <-exitedMembers:
			s.startMembers(startWithRecovery, member)
			restartCount++
		case <-time.After(retryInterval):
			require.NoError(s.t, s.ctx.Err(), "%d members have exited", restartCount)
			_ = s.client.Attempt(s.ctx, writeLargeValue) // It fails when it reaches the full disks.
		}
	}
	require.NoError(s.t, s.client.Retry(s.ctx, writeLargeValue))
	s.writeKeys(20)
	s.requireKeysOn(s.listMembers()...)
	s.waitForCheckpoint()
}

func TestMembersRestartWhileAllDisksStayFull(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	s := startTestStore(t, 3, (*testStore).mountSmallDisks)
	s.fillSmallDisks()
	s.requireRecoveryOnReserves()
}

func TestMembersRestartWhileLastMemberRunsOnFullDisk(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	s := startTestStore(t, 3, (*testStore).mountSmallDisks)
	leader, followers := s.findLeader()
	for _, member := range followers {
		s.waitForReserve(member)
	}
	s.killMembers(followers...)
	// The uncommitted entry gives the leader the highest log, so the others must copy it.
	require.Error(t, s.memberClients[leader].Attempt(s.ctx, writeLargeValue))
	s.fillSmallDisks()
	s.requireRecoveryOnReserves()
}

func TestReserveYieldsToIncomingSnapshot(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	s := startTestStore(t, 3, (*testStore).mountSmallDisks)
	directory := dataDirectory(s.getDirectory(0))
	s.waitForReserve(0)
	// The leader sends a snapshot that needs a part of the reserve's space, and repeats it after each failure.
	s.limitFreeSpace(0, 64<<10)
	snapshots := snap.New(zap.NewNop(), directory.getPath(memberDirectory, "snap"))
	require.Eventually(t, func() bool {
		reader, writer := io.Pipe()
		defer reader.Close()
		time.AfterFunc(retryInterval, func() {
			_, err := writer.Write(make([]byte, 1<<20))
			_ = writer.CloseWithError(err)
		})
		_, err := snapshots.SaveDBFrom(reader, 1)
		return err == nil
	}, 20*time.Second, pollInterval)
}

func TestRestoreNeedsRoomForOnlyOneFurtherCopy(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	s := startTestStore(t, 3, (*testStore).mountSmallDisks)
	path := s.writeBackup()
	s.killMembers(s.listMembers()...)
	for _, member := range s.listMembers() {
		directory := dataDirectory(s.getDirectory(member))
		require.NoError(t, directory.completeInterruptedInstall())
		// A copy of this store is little more than its first log segment.
		s.limitFreeSpace(member, wal.SegmentSizeBytes*3/2)
	}
	s.restoreBackup(0, path)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, s.listMembers()...)
	s.requireKeysOn(s.listMembers()...)
}

// limitFreeSpace fills the small disk of member with another file until freeBytes remain.
func (s *testStore) limitFreeSpace(member int, freeBytes int64) {
	file, err := os.Create(filepath.Join(s.getDirectory(member), "other-data"))
	require.NoError(s.t, err)
	defer file.Close()
	// A running member can take more than freeBytes between the two calls.
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		var fileSystem unix.Statfs_t
		require.NoError(t, unix.Statfs(s.getDirectory(member), &fileSystem))
		require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, int64(fileSystem.Bavail)*fileSystem.Bsize-freeBytes))
	}, 20*time.Second, pollInterval)
}

func TestRestartedMemberRecreatesReserveThatFitsLessThanTwice(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	s := startTestStore(t, 3, (*testStore).mountSmallDisks)
	s.limitFreeSpace(0, s.waitForReserve(0)*8/10)
	s.killMembers(0)
	s.startMembers(startWithRecovery, 0)
	s.requireKeysOn(0)
	s.waitForReserve(0)
}

func TestMemberHasReserveOnceItHasStarted(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(0)
	s.eraseDisk(0)
	manager := s.newManager(0)
	defer manager.Close()
	_, err := manager.StartMember(s.ctx)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(s.getDirectory(0), "reserve"))
}

func (s *testStore) waitForReserve(member int) (reserveBytes int64) {
	for reserveBytes == 0 {
		require.NoError(s.t, waitForPoll(s.ctx), "member %d has no reserve", member)
		if information, err := os.Stat(filepath.Join(s.getDirectory(member), "reserve")); err == nil {
			reserveBytes = information.Size()
		}
	}
	return reserveBytes
}

func TestStartOnReserveLeavesRoomForWholeLog(t *testing.T) {
	if os.Getenv(smallDiskVariable) == "" {
		rerunInMountNamespace(t)
		return
	}
	s := startTestStore(t, 3, (*testStore).mountSmallDisks)
	s.waitForReserve(0)
	s.killMembers(0)
	// This file stands for the four earlier segments that a start drops.
	directory := dataDirectory(s.getDirectory(0))
	require.NoError(t, os.WriteFile(directory.getPath(memberDirectory, "earlier-segments"), make([]byte, 4*wal.SegmentSizeBytes), fileMode))
	s.limitFreeSpace(0, 64<<10)
	manager := s.newManager(0)
	defer manager.Close()
	member, err := manager.StartMember(s.ctx)
	require.NoError(t, err)
	require.NoError(t, member.HoldDiskReserve())
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(string(directory), &fileSystem))
	require.Greater(t, int64(fileSystem.Bavail)*fileSystem.Bsize, store.ExpectedLogSegmentCount*wal.SegmentSizeBytes)
}
