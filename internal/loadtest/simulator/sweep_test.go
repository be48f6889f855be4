package simulator_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

var (
	scenarioPath     = flag.String("scenario", "", "scenario `file` of TestScenarioFile")
	seed             = flag.Uint64("seed", 1, "seed of the plan")
	scale            = flag.Float64("scale", 1, "factor of the number of meetings")
	historyDirectory = flag.String("history", "", "`directory` that keeps the history, for galemeet check --session")
	cpuFactor        = flag.Float64("cpu-factor", 1, "factor of the CPU time of a forwarder's work")
	meanStall        = flag.Duration("stall", 0, "mean duration of a forwarder's stall in each second")
	listedDuration   = flag.Duration("list-from", 1400*time.Millisecond, "duration from which a layer shift is listed")
)

// TestScenarioFile prints a run's metrics, slow shifts, unexplained freezes and sessions that were not smooth.
func TestScenarioFile(t *testing.T) {
	if *scenarioPath == "" {
		t.Skip("-scenario is not set")
	}
	loaded, err := scenario.Load(*scenarioPath)
	require.NoError(t, err)
	summary := runPackets(t, simulator.Options{Scenario: loaded, Seed: *seed, Scale: *scale, CPUFactor: *cpuFactor, MeanStall: *meanStall}, cmp.Or(*historyDirectory, t.TempDir())).GetSummary()
	for _, name := range slices.Sorted(maps.Keys(summary.Metrics)) {
		fmt.Printf("metric %s %g\n", name, summary.Metrics[name])
	}
	describeSession := func(id scenario.SessionID) string {
		participant := summary.Sessions[id].Participant
		return fmt.Sprintf("session %d %s %s", id, participant.LinkClass.Name, participant.Layout.Name)
	}
	directions, counts := map[bool]string{true: "downshift", false: "upshift"}, map[bool]int{}
	for _, shift := range summary.Shifts {
		counts[shift.IsDown]++
		if shift.Duration >= *listedDuration {
			fmt.Printf("%s %.2f s at %.2f s, %.0f to %.0f kbps, %s\n",
				directions[shift.IsDown], min(shift.Duration, time.Minute).Seconds(), shift.At.Seconds(), shift.FromKbps, shift.ToKbps, describeSession(shift.Session))
		}
	}
	for _, freeze := range summary.UnexplainedFreezes {
		fmt.Printf("freeze %.2f s at %.2f s, source %d, %s\n", freeze.GetDuration().Seconds(), freeze.Start.Seconds(), freeze.Source, describeSession(freeze.Session))
	}
	for _, session := range summary.Sessions {
		if !session.IsSmooth() {
			fmt.Printf("not_smooth %s %v\n", describeSession(session.ID), session.Reasons)
		}
	}
	fmt.Printf("total %d sessions, %d downshifts, %d upshifts\n", len(summary.Sessions), counts[true], counts[false])
	requireTimelyDownshifts(t, summary)
}

func requireTimelyDownshifts(t *testing.T, summary *score.Summary) {
	t.Helper()
	for _, shift := range summary.Shifts {
		require.False(t, shift.IsDown && shift.Duration > score.ShiftDeadline, "late downshift %+v", shift)
	}
}
