package main

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestBootstrapAndRestoreStoreTheDatabasePositionAndRecentErasures(t *testing.T) {
	binary, cluster := clustertest.BuildBinary(t), nodetest.NewCluster(t, 3, "north")
	cluster.History = databasetest.StartPostgreSQL(t).GetCluster().History
	configPath := filepath.Join(cluster.Directory, config.FileName)
	require.NoError(t, cluster.Write(configPath))
	t.Setenv("GALEMEET_CONFIG", configPath)
	tables, cursor := eventdb.New(databasetest.Open(t, cluster)), &eventdb.Cursor{OutboxID: "lost"}
	insertErasure := func(participantID string, revision, unixMs int64) events.StoredEvent {
		cursor.Inserted = events.Watermark{Position: events.Position{1: revision}, UnixMs: unixMs}
		erasure := events.StoredEvent{
			RosterKey: events.FleetID, RosterVersion: store.NewVersion(1, revision), TokenID: "token",
			Event:   roster.Event{Kind: events.KindChanged, Detail: eventdb.ActionErase, ParticipantID: participantID, ActorID: "api/operator", UnixMs: unixMs},
			Erasure: &events.ErasureScope{Versions: []uint64{store.NewVersion(1, revision-1)}, UntilUnixMs: unixMs + 1},
		}
		require.NoError(t, tables.InsertEvents(t.Context(), cursor, []events.StoredEvent{erasure}))
		return erasure
	}
	requireSummary := func(expectedErasures ...events.StoredEvent) {
		client, err := store.NewClusterClient(nodetest.NewEnvironment(t, cluster, pki.RoleOperator, ""))
		require.NoError(t, err)
		defer client.Close()
		watermarks, err := events.NewOutbox(client).ReadInherited(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[string]events.Watermark{"lost": cursor.Inserted}, watermarks)
		records, err := events.NewOutbox(client).ReadPage(t.Context(), "")
		require.NoError(t, err)
		var erasures []events.StoredEvent
		for _, record := range records {
			decoded, err := record.DecodeEvents()
			require.NoError(t, err)
			erasures = append(erasures, decoded...)
		}
		require.ElementsMatch(t, expectedErasures, erasures)
	}

	const hourMs = 3_600_000
	insertErasure("ada", 5, hourMs)
	beforeBootstrap := insertErasure("bo", 7, 2*hourMs)
	stop, backupPath := startEmptyControllers(t, binary, cluster), filepath.Join(t.TempDir(), "backup")
	_, err := executeCommand(t, "bootstrap --continue-history")
	require.NoError(t, err)
	requireSummary(beforeBootstrap)
	require.Eventually(t, func() bool { return len(readStore(t, cluster, store.TopologyKey).Entries) > 0 }, time.Minute, 50*time.Millisecond)
	_, err = executeCommand(t, "backup "+backupPath)
	require.NoError(t, err)
	stop()

	beforeRestore, directory := insertErasure("cy", 9, 3*hourMs), t.TempDir()
	_, err = executeCommand(t, "restore "+backupPath+" --name global-0 --data-directory "+filepath.Join(directory, "global-0"))
	require.NoError(t, err)
	for _, controller := range cluster.GlobalControllers {
		process := exec.CommandContext(t.Context(), binary, "global-controller", "--name", controller.Name, "--data-directory", filepath.Join(directory, controller.Name))
		require.NoError(t, process.Start())
		t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	}
	requireSummary(beforeBootstrap, beforeRestore)
}

func TestBootstrapContinuesFromTheLastTimeOfTheHistory(t *testing.T) {
	cluster, lastTime := nodetest.NewCluster(t, 3, "north"), time.Now().AddDate(0, 0, -100)
	t.Setenv("GALEMEET_CONFIG", filepath.Join(cluster.Directory, config.FileName))
	cursor := &eventdb.Cursor{OutboxID: "lost", Inserted: events.Watermark{Position: events.Position{1: 9}, UnixMs: lastTime.UnixMilli()}}
	require.NoError(t, eventdb.New(databasetest.Open(t, cluster)).InsertEvents(t.Context(), cursor, nil))
	startEmptyControllers(t, clustertest.BuildBinary(t), cluster)
	_, err := executeCommand(t, "bootstrap")
	require.NoError(t, err)
	var reports []store.Entry
	require.Eventually(t, func() bool {
		reports = readStore(t, cluster, store.ClockPrefix).Entries
		return len(reports) > 0
	}, time.Minute, 50*time.Millisecond)
	reportedTime, err := store.SelectReportedTime(reports)
	require.NoError(t, err)
	require.WithinDuration(t, lastTime, reportedTime, 24*time.Hour)
}
