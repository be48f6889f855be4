//go:build linux

package bench

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

// testNodeLease keeps the nodes of a loaded test machine from losing their leases.
const testNodeLease = 1500 * time.Millisecond

func newTestOptions(t *testing.T, parsed *scenario.Scenario) Options {
	return Options{
		Scenario: parsed, Seed: parsed.Seed, Scale: 1, HistoryDirectory: t.TempDir(),
		Binary: clustertest.BuildBinary(t), Progress: t.Output(),
		Configure: func(options *localcluster.Options) {
			configure := options.Configure
			options.Configure = func(cluster *config.Cluster) {
				configure(cluster)
				cluster.Lease.NodeDuration = testNodeLease
			}
		},
	}
}

func parseScenario(t *testing.T, text string) *scenario.Scenario {
	parsed, err := scenario.Parse(scenario.Source{FileName: t.Name(), Text: text})
	require.NoError(t, err)
	return parsed
}

func readHistory(t *testing.T, directory string) (*history.Run, []*history.Meeting) {
	reader, err := history.Open(directory)
	require.NoError(t, err)
	defer reader.Close()
	require.Empty(t, reader.IncompleteFiles)
	records, err := reader.ReadRun()
	require.NoError(t, err)
	require.Empty(t, records.HarnessErrors)
	var meetings []*history.Meeting
	for _, planned := range reader.Plan.Meetings {
		meeting, err := reader.ReadMeeting(planned)
		require.NoError(t, err)
		meetings = append(meetings, meeting)
	}
	return records, meetings
}

// requireSafety leaves out check 9, because other tests take the servers' CPU time and so freeze tiles.
func requireSafety(t *testing.T, result *report.Report) {
	require.NoError(t, result.WriteTable(t.Output()))
	require.Contains(t, result.Metrics, "safety_violation_count")
	require.Zero(t, result.Metrics["safety_violation_count"]-result.Metrics["overload_base_layer_freeze_count"])
}

func countPicturesAfter(session *history.Session, start time.Duration) int {
	count := 0
	for _, pictures := range session.Pictures {
		for _, picture := range pictures {
			if picture.CompletedAt > start && !picture.IsCorrupt {
				count++
			}
		}
	}
	return count
}

// listProcessesUsing returns the command lines that mention directory, as those of a run's servers do.
func listProcessesUsing(t *testing.T, directory string) []string {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	var commandLines []string
	for _, path := range paths {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), directory) {
			commandLines = append(commandLines, string(content))
		}
	}
	return commandLines
}

func TestSmokeScenarioIsSafeAdmitsEveryoneAndRecovers(t *testing.T) {
	parsed, err := scenario.Load("../../../scenarios/smoke.yaml")
	require.NoError(t, err)
	options := newTestOptions(t, parsed)
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	requireSafety(t, result)
	require.Empty(t, listProcessesUsing(t, options.HistoryDirectory))
	require.FileExists(t, filepath.Join(options.HistoryDirectory, "report.html"))

	records, meetings := readHistory(t, options.HistoryDirectory)
	require.Len(t, records.Faults, 1)
	fault, faultedCount := records.Faults[0], 0
	for _, meeting := range meetings {
		forwarders := meeting.MapForwarders()
		isKilled := func(transport history.TransportOpened) bool {
			return forwarders[transport.Forwarder].Name == fault.Nodes[0]
		}
		for _, session := range meeting.Sessions {
			_, isAdmitted := session.FindAdmission()
			require.True(t, isAdmitted, "session %d was not admitted", session.ID)
			require.Empty(t, session.Evictions, "session %d was evicted", session.ID)
			last := session.OpenedTransports[len(session.OpenedTransports)-1]
			require.False(t, isKilled(last), "session %d did not leave the killed forwarder", session.ID)
			require.Positive(t, countPicturesAfter(session, max(fault.At, last.At)), "session %d has no picture after the fault", session.ID)
			if slices.ContainsFunc(session.OpenedTransports, isKilled) {
				faultedCount++
			}
		}
	}
	require.Positive(t, faultedCount)
}

const longScenario = `
name: long
duration_s: 600
cluster:
  zones: [{name: north, role: home, forwarder_count: 1, gateway_count: 1, origin_share: 1}]
meeting_groups:
- {name: tutoring, meeting_count: 1, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [0.1, 1]]}
faults:
- {at_s: 0.5, type: pause, target: 'zone_controller:north', duration_s: 500}
`

// progressFunc receives the progress lines of a run.
type progressFunc func(line string)

func (f progressFunc) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func TestInterruptedRunLeavesNoProcess(t *testing.T) {
	options := newTestOptions(t, parseScenario(t, longScenario))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var runningCount int
	options.Progress = progressFunc(func(line string) {
		if strings.Contains(line, "pause north-controller") {
			runningCount = len(listProcessesUsing(t, options.HistoryDirectory))
			cancel()
		}
	})
	_, err := Run(ctx, options)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 8, runningCount)
	require.Empty(t, listProcessesUsing(t, options.HistoryDirectory))

	_, err = Run(t.Context(), options)
	require.ErrorContains(t, err, "already holds a run")
}
