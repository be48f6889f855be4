package localcluster

import (
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIdlePriorityLastsUntilItIsRestored(t *testing.T) {
	command := exec.Command("sleep", "60")
	require.NoError(t, startCommand(command, nil, nil, true))
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	pid := command.Process.Pid
	requirePolicy := func(expectedPolicy uint32) {
		attributes, err := unix.SchedGetAttr(pid, 0)
		require.NoError(t, err)
		require.Equal(t, expectedPolicy, attributes.Policy)
	}
	requirePolicy(unix.SCHED_IDLE)
	if err := unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0); err != nil {
		t.Skipf("leaving SCHED_IDLE needs CAP_SYS_NICE: %v", err)
	}
	restorePriority(pid)
	requirePolicy(unix.SCHED_NORMAL)
}

func TestPauseReturnsOnceTheProcessHasStopped(t *testing.T) {
	command := exec.Command("sh", "-c", "for round in 1 2; do while [ $round = 2 ]; do :; done; echo; done")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, startCommand(command, nil, nil, false))
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	// A process that still loads its code can be in an uninterruptible sleep.
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	process := &Process{child: &child{command: command}}
	entry, err := procfs.NewProc(command.Process.Pid)
	require.NoError(t, err)
	for range 200 {
		require.NoError(t, process.Pause())
		statistics, err := entry.Stat()
		require.NoError(t, err)
		require.NotContains(t, []string{"R", "S"}, statistics.State)
		require.NoError(t, process.Resume())
	}
}
