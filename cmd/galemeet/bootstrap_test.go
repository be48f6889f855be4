package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// startEmptyControllers returns once every controller refuses to start a store. Each call has empty disks.
func startEmptyControllers(t *testing.T, binary string, cluster *config.Cluster) (stop func()) {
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

func TestOnlyBootstrapCommandCreatesStore(t *testing.T) {
	binary, cluster := clustertest.BuildBinary(t), nodetest.NewCluster(t, 3, "north")
	t.Setenv("GALEMEET_CONFIG", filepath.Join(cluster.Directory, config.FileName))
	refusal, err := exec.CommandContext(t.Context(), binary, "global-controller", "--name", "global-0", "--bootstrap", "--data-directory", t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "remove --bootstrap")
	stop := startEmptyControllers(t, binary, cluster)
	for _, expectedOutput := range []string{"Created an empty store", "already has a store"} {
		output, err := executeCommand(t, "bootstrap")
		require.NoError(t, err)
		require.Contains(t, output, expectedOutput)
	}
	output, err := executeCommand(t, "status")
	require.NoError(t, err)
	require.Regexp(t, `Leader global-\d \(version \S+, epoch`, output)
	stop()
	startEmptyControllers(t, binary, cluster)
}

func TestBootstrapRefusesDatabaseOfStoppedCluster(t *testing.T) {
	cluster, server := nodetest.NewCluster(t, 3, "north"), databasetest.StartPostgreSQL(t)
	cluster.History = server.GetCluster().History
	configPath := filepath.Join(cluster.Directory, config.FileName)
	require.NoError(t, cluster.Write(configPath))
	t.Setenv("GALEMEET_CONFIG", configPath)
	cursor := &eventdb.Cursor{OutboxID: "other", Inserted: events.Watermark{Position: events.Position{1: 9}}}
	require.NoError(t, eventdb.New(databasetest.Open(t, cluster)).InsertEvents(t.Context(), cursor, nil))
	startEmptyControllers(t, clustertest.BuildBinary(t), cluster)
	for _, arguments := range []string{"bootstrap", "bootstrap --min-generation 5"} {
		_, err := executeCommand(t, arguments)
		require.ErrorContains(t, err, "no store was created: the database in history.database_url_file has the history of an earlier store")
	}
	output, err := executeCommand(t, "bootstrap --continue-history")
	require.NoError(t, err)
	require.Contains(t, output, "as generation 2")
}

// readStore returns the keys with prefix, and the version of the read.
func readStore(t *testing.T, cluster *config.Cluster, prefix string) store.Snapshot {
	client, err := store.NewClusterClient(nodetest.NewEnvironment(t, cluster, pki.RoleOperator, ""))
	require.NoError(t, err)
	defer client.Close()
	snapshot, err := client.Read(t.Context(), prefix)
	require.NoError(t, err)
	return snapshot
}

func TestBootstrapOnEmptyHostRepeatsNoVersionAndRevokesEarlierTokens(t *testing.T) {
	binary, cluster := clustertest.BuildBinary(t), nodetest.NewCluster(t, 3, "north")
	t.Setenv("GALEMEET_CONFIG", filepath.Join(cluster.Directory, config.FileName))
	var lastVersion uint64
	for range 2 {
		stop, startTime := startEmptyControllers(t, binary, cluster), time.Now()
		output, err := executeCommand(t, "bootstrap")
		require.NoError(t, err)
		require.Contains(t, output, "Created an empty store.")
		generation, cutoff := readStore(t, cluster, store.GenerationKey), readStore(t, cluster, store.TokenCutoffKey)
		assert.Greater(t, generation.Entries[0].Version, lastVersion)
		if assert.Len(t, cutoff.Entries, 1) {
			assert.GreaterOrEqual(t, string(cutoff.Entries[0].Value), strconv.FormatInt(startTime.Unix(), 10))
		}
		require.Empty(t, readStore(t, cluster, store.RestoreHoldKey).Entries)
		lastVersion = cutoff.Version
		stop()
	}
}

func TestRestoreAtOtherAddressesRefusesDatabaseOfStoppedCluster(t *testing.T) {
	original, rehearsal, server := nodetest.NewCluster(t, 3, "north"), nodetest.NewCluster(t, 3, "north"), databasetest.StartPostgreSQL(t)
	runCommand := func(cluster *config.Cluster, arguments string) (string, error) {
		cluster.History = server.GetCluster().History
		configPath := filepath.Join(cluster.Directory, config.FileName)
		require.NoError(t, cluster.Write(configPath))
		return executeCommand(t, arguments+" --config "+configPath)
	}
	t.Setenv("GALEMEET_CONFIG", filepath.Join(original.Directory, config.FileName))
	stop, backupPath := startEmptyControllers(t, clustertest.BuildBinary(t), original), filepath.Join(t.TempDir(), "backup")
	_, err := runCommand(original, "bootstrap")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(readStore(t, original, store.TopologyKey).Entries) > 0 }, time.Minute, 50*time.Millisecond)
	_, err = runCommand(original, "backup "+backupPath)
	require.NoError(t, err)
	stop()
	cursor := &eventdb.Cursor{OutboxID: "original", Inserted: events.Watermark{Position: events.Position{1: 9}}}
	require.NoError(t, eventdb.New(databasetest.Open(t, original)).InsertEvents(t.Context(), cursor, nil))

	restoreArguments := "restore " + backupPath + " --name global-0 --data-directory "
	directory := t.TempDir()
	for _, flags := range []string{"", " --skip-history --min-generation 5"} {
		_, err = runCommand(rehearsal, restoreArguments+directory+flags)
		require.ErrorContains(t, err, "--continue-history")
		require.NoDirExists(t, filepath.Join(directory, "member"))
	}
	_, err = runCommand(original, restoreArguments+t.TempDir())
	require.NoError(t, err)
	_, err = runCommand(rehearsal, restoreArguments+directory+" --continue-history")
	require.NoError(t, err)
}
