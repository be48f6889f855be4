//go:build linux

package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

const mediaModesScenario = `
name: media-modes
duration_s: 8
cluster:
  zones: [{name: north, role: home, forwarder_count: 2, origin_share: 1}]
meeting_groups:
- {name: full, meeting_count: 2, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [0.5, 1]]}
- {name: first_frame, meeting_count: 2, size: [2, 2, 2], publisher_share: 1, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [0.5, 1]]}
- {name: none, meeting_count: 2, size: [2, 2, 2], publisher_share: 1, media_mode: none, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [0.5, 1]]}
faults:
- {at_s: 7, type: kill, target: 'zone_controller:north'}
`

func TestShardsOfAnExternalClusterMergeIntoOneHistory(t *testing.T) {
	const shardCount, startupAllowance = 2, 5 * time.Second
	cluster := clustertest.Start(t, localcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Lease.NodeDuration = testNodeLease }})
	options := newTestOptions(t, parseScenario(t, mediaModesScenario))
	external := ExternalCluster{
		Config: cluster.Config, GatewayURLs: getLocalSettings(cluster).GatewayURLs,
		StartTime: time.Now().Add(startupAllowance), ClockTolerance: time.Millisecond,
	}
	merged := options.HistoryDirectory
	var directories []string
	var group errgroup.Group
	for index := range shardCount {
		shardOptions, shard := options, external
		shardOptions.HistoryDirectory, shard.Shard = t.TempDir(), generator.Part{Index: index, Count: shardCount}
		directories = append(directories, shardOptions.HistoryDirectory)
		group.Go(func() error { return Generate(t.Context(), shardOptions, shard) })
	}
	require.NoError(t, group.Wait())
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		for _, entry := range entries {
			if !entry.IsDir() {
				require.NoError(t, os.Rename(filepath.Join(directory, entry.Name()), filepath.Join(merged, entry.Name())))
			}
		}
	}
	require.ErrorContains(t, RecordFault(merged, 1, nil, external.StartTime), "has 1 faults")
	require.ErrorContains(t, RecordFault(merged, 0, nil, external.StartTime.Add(time.Hour)), "outside the run")
	require.NoError(t, RecordFault(merged, 0, []string{"north-controller-1"}, external.StartTime.Add(7*time.Second)))

	result, err := report.Evaluate(merged)
	require.NoError(t, err)
	requireSafety(t, result)
	records, meetings := readHistory(t, merged)
	require.Equal(t, 7*time.Second, records.Faults[0].At)
	for _, meeting := range meetings {
		for _, session := range meeting.Sessions {
			_, isAdmitted := session.FindAdmission()
			require.True(t, isAdmitted, "session %d was not admitted", session.ID)
			require.NotEmpty(t, session.OpenedTransports)
			require.Equal(t, meeting.Group.Name != "none", countPicturesAfter(session, 0) > 0, "pictures of session %d", session.ID)
			if meeting.Group.Name == "first_frame" {
				require.Empty(t, session.Subscriptions[len(session.Subscriptions)-1].Tiles, "session %d did not pause", session.ID)
			}
		}
	}
}
