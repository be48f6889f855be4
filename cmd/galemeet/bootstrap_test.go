package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
)

func TestOnlyBootstrapCommandCreatesStore(t *testing.T) {
	binary, cluster := clustertest.BuildBinary(t), nodetest.NewCluster(t, 3, "north")
	t.Setenv("GALEMEET_CONFIG", filepath.Join(cluster.Directory, config.FileName))
	// Each call has empty disks. It returns once every controller refuses to start a store.
	startControllers := func() (stop func()) {
		directory := t.TempDir()
		logPath := filepath.Join(directory, "log")
		log, err := os.Create(logPath)
		require.NoError(t, err)
		defer log.Close()
		var processes []*exec.Cmd
		stop = func() {
			for _, process := range processes {
				_, _ = process.Process.Kill(), process.Wait()
			}
		}
		t.Cleanup(stop)
		for _, controller := range cluster.GlobalControllers {
			process := exec.CommandContext(t.Context(), binary, "global-controller", "--name", controller.Name, "--data-directory", filepath.Join(directory, controller.Name))
			process.Stderr = log
			require.NoError(t, process.Start())
			processes = append(processes, process)
		}
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(logPath)
			return strings.Count(string(content), "none of 3 global controllers has a store") >= 3
		}, time.Minute, 50*time.Millisecond)
		return stop
	}
	refusal, err := exec.CommandContext(t.Context(), binary, "global-controller", "--name", "global-0", "--bootstrap", "--data-directory", t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "remove --bootstrap")
	stop := startControllers()
	for _, expectedOutput := range []string{"Created an empty store", "already has a store"} {
		output, err := executeCommand(t, "bootstrap")
		require.NoError(t, err)
		require.Contains(t, output, expectedOutput)
	}
	output, err := executeCommand(t, "status")
	require.NoError(t, err)
	require.Regexp(t, `Leader global-\d \(version \S+, epoch`, output)
	stop()
	startControllers()
}
