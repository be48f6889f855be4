//go:build linux

package bench

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

func countKernelThreads(t *testing.T, deviceName string) (count int) {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if name, _ := process.Comm(); strings.Contains(name, deviceName) {
			count++
		}
	}
	return count
}

func findServerPID(t *testing.T, directory string) int {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	index := slices.IndexFunc(processes, func(process procfs.Proc) bool {
		arguments, _ := process.CmdLine()
		return slices.Contains(arguments, filepath.Join(directory, config.FileName))
	})
	require.NotEqual(t, -1, index)
	return processes[index].PID
}

func TestBenchOnVethDeliversPicturesAndLeavesNothingAfterSIGKILL(t *testing.T) {
	directory := t.TempDir()
	scenarioPath := filepath.Join(directory, "long.yaml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(strings.Replace(longScenario, "at_s: 0.5", "at_s: 4", 1)), 0o600))
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "bench", scenarioPath, "--network-path", "veth", "--history", directory)
	if os.Geteuid() != 0 {
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "the network path veth needs root")
		return
	}
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(progress); !regexp.MustCompile(` [1-9]\d* pictures/s`).MatchString(lines.Text()); t.Log(lines.Text()) {
		require.True(t, lines.Scan(), "the bench ended without a picture")
	}

	process, err := procfs.NewProc(findServerPID(t, directory))
	require.NoError(t, err)
	devices, err := process.NetDev()
	require.NoError(t, err)
	require.Positive(t, devices["server"].TxPackets)
	delete(devices, "lo")
	delete(devices, "server")
	require.Len(t, devices, 1)
	deviceName := devices.Total().Name
	require.NoFileExists(t, fmt.Sprintf("/sys/class/net/%s/mtu", deviceName))
	require.Positive(t, countKernelThreads(t, deviceName))

	// One server is paused at this time.
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Empty(collect, listProcessesUsing(t, directory))
		assert.Zero(collect, countKernelThreads(t, deviceName), "kernel threads of the device")
	}, time.Minute, 100*time.Millisecond)
}
