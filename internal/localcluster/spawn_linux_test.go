package localcluster

import (
	"os/exec"
	"testing"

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
