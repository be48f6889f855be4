// Package virtualrun runs a scenario's media path in virtual time, to find rare failures without
// reserving CPUs. The forwarders' event loops, the Go client, the load generator, the link emulator
// and the scorer are the production code. The sockets are in memory, and a model replaces the control
// plane: it admits everyone, and injects only kills and rolling restarts of forwarders.
//
// Goroutine scheduling and the nodes' own random choices differ between two runs of one seed.
package virtualrun

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// Options describes one run.
type Options struct {
	Scenario scenario.Source
	Seed     uint64
	Scale    float64
	// HistoryDirectory receives a history without the store's log and the servers' counters.
	HistoryDirectory string
	// MessageCost is the time that a forwarder needs to send one message.
	MessageCost time.Duration
	// MeanStall is the mean duration of a forwarder's stalls, of which it has about one per second.
	MeanStall time.Duration
}

// RunScenario executes and scores a scenario.
func RunScenario(t *testing.T, options Options) *score.Summary {
	t.Helper()
	manifest := history.Manifest{Scenario: options.Scenario, Seed: options.Seed, Scale: options.Scale, Hardware: "simulation", StartTime: time.Now(), IsExternalCluster: true}
	require.NoError(t, history.WriteManifest(options.HistoryDirectory, manifest))
	plan, err := manifest.BuildPlan()
	require.NoError(t, err)
	keyPath := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(keyPath, []byte("test "+strings.Repeat("0", 64)), 0o600))
	keyring, err := auth.LoadKeyring(keyPath)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		// The bubble's clock starts in the year 2000, before the origin of the event loops' clock.
		time.Sleep(time.Until(manifest.StartTime))
		runPlan(t, plan, keyring, options)
		// Delayed writes and closes end their goroutines.
		time.Sleep(time.Hour)
	})
	return scoreHistory(t, options.HistoryDirectory)
}

func runPlan(t *testing.T, plan *scenario.Plan, keyring *auth.Keyring, options Options) {
	writer, err := history.NewWriter(options.HistoryDirectory, "cluster")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c, err := startCluster(ctx, plan, keyring, writer, options)
	require.NoError(t, err)
	settings := generator.Settings{IsLoopback: true, HistoryDirectory: options.HistoryDirectory, GatewayURLs: map[string][]string{}}
	for _, zone := range plan.Scenario.Cluster.Zones {
		settings.GatewayURLs[zone.Name] = []string{"http://gateway.invalid"}
	}
	clients, err := generator.New(generator.Options{Settings: settings, Plan: plan, Keyring: keyring, VirtualNetwork: c.network})
	require.NoError(t, err)
	require.NoError(t, clients.Run(ctx, c.startTime))
	cancel()
	c.goroutines.Wait()
	require.NoError(t, writer.Close())
	require.NoError(t, c.firstError)
}

func scoreHistory(t *testing.T, directory string) *score.Summary {
	reader, err := history.Open(directory)
	require.NoError(t, err)
	defer reader.Close()
	run, err := reader.ReadRun()
	require.NoError(t, err)
	scorer := score.NewScorer(reader.Manifest, reader.Plan, run)
	tally := scorer.NewTally()
	for _, planned := range reader.Plan.Meetings {
		records, err := reader.ReadMeeting(planned)
		require.NoError(t, err)
		tally.AddMeeting(records)
	}
	return scorer.Summarize(tally)
}
