package testbed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

// buildShortCollapse returns a collapse at 10 s, a partial recovery at 25 s and a full one at 40 s.
// It has few viewers in many meetings; the report command runs the full size.
func buildShortCollapse(viewerCount int) Scenario {
	scenario := BuildProviderCollapse(1, viewerCount)
	scenario.Duration, scenario.ForwarderCount = 50*time.Second, 4
	scenario.SharedLink = []SharedPhase{{0, 2500}, {10 * time.Second, 380}, {25 * time.Second, 900}, {40 * time.Second, 2500}}
	var meetings [][]Viewer
	for _, viewers := range scenario.Meetings {
		for index := range viewers {
			meetings = append(meetings, viewers[index:index+1])
		}
	}
	scenario.Meetings = meetings
	return scenario
}

func editViewers(scenario Scenario, edit func(*Viewer)) {
	for _, viewers := range scenario.Meetings {
		for index := range viewers {
			edit(&viewers[index])
		}
	}
}

func requireSteadyPhase(t *testing.T, result Result, start, end time.Duration) {
	t.Helper()
	phase := result.SummarizeSharedLink(start, end)
	t.Logf("%+v", phase)
	require.GreaterOrEqual(t, phase.Utilization, 0.8)
	require.LessOrEqual(t, phase.DropShare, 0.01)
	require.LessOrEqual(t, phase.ThroughputVariation, 0.05)
}

func TestGroupFillsSharedLinkSteadilyAndSparesHealthyMembers(t *testing.T) {
	t.Parallel()
	scenario := buildShortCollapse(150)
	editViewers(scenario, func(v *Viewer) { v.Provider = 1 })
	result := Run(scenario)
	requireSteadyPhase(t, result, 15*time.Second, 25*time.Second)
	requireSteadyPhase(t, result, 30*time.Second, 40*time.Second)
	degraded, healthy := result.Summarize("degraded"), result.Summarize("healthy")
	t.Logf("%+v\n%+v", degraded, healthy)
	require.GreaterOrEqual(t, degraded.SmoothShare, 0.97)
	require.LessOrEqual(t, degraded.DownshiftMax, 2*time.Second)
	require.GreaterOrEqual(t, degraded.UpshiftShareWithin5s, 0.95)
	require.GreaterOrEqual(t, healthy.EnhancementRatio, 0.98)
}

func TestIndependentBackoffOverloadsSharedLink(t *testing.T) {
	t.Parallel()
	scenario := buildShortCollapse(60)
	scenario.Duration, scenario.IsUncoordinated = 25*time.Second, true
	require.Greater(t, Run(scenario).SummarizeSharedLink(15*time.Second, 25*time.Second).DropShare, 0.02)
}

func TestSummariesLetForwardersWithFewViewersCoordinate(t *testing.T) {
	t.Parallel()
	scenario := buildShortCollapse(120)
	scenario.Duration, scenario.ForwarderCount = 25*time.Second, 30
	requireSteadyPhase(t, Run(scenario), 15*time.Second, 25*time.Second)
	scenario.IsIsolated = true
	require.Greater(t, Run(scenario).SummarizeSharedLink(15*time.Second, 25*time.Second).DropShare, 0.02)
}

func TestLongerRouteWithRandomLossDoesNotLimitGroupForLong(t *testing.T) {
	t.Parallel()
	scenario := buildShortCollapse(60)
	scenario.SharedLink = scenario.SharedLink[:1]
	editViewers(scenario, func(v *Viewer) {
		v.Changes = []Change{{At: 10 * time.Second, Downlink: func(c *link.Config) { c.Delay += 50 * time.Millisecond; c.LossRate = 0.03 }}}
	})
	summary := Run(scenario).Summarize("")
	t.Logf("%+v", summary)
	require.GreaterOrEqual(t, summary.EnhancementRatio, 0.95)
}

func TestGroupFollowsSlowDecline(t *testing.T) {
	t.Parallel()
	scenario := buildShortCollapse(120)
	scenario.Duration, scenario.SharedLink = 45*time.Second, scenario.SharedLink[:1]
	for step := range 200 {
		scenario.SharedLink = append(scenario.SharedLink, SharedPhase{10*time.Second + time.Duration(step)*100*time.Millisecond, 1500 - 5.5*float64(step)})
	}
	result := Run(scenario)
	decline := result.SummarizeSharedLink(10*time.Second, 30*time.Second)
	t.Logf("%+v", decline)
	require.GreaterOrEqual(t, decline.Utilization, 0.8)
	require.LessOrEqual(t, decline.DropShare, 0.04)
	requireSteadyPhase(t, result, 35*time.Second, 45*time.Second)
}

func TestSimultaneousDownloadsOnOwnLinksDoNotLimitGroup(t *testing.T) {
	t.Parallel()
	result := Run(findCase(t, "simultaneous-downloads").Build(1, 60))
	require.GreaterOrEqual(t, result.Summarize("fiber").EnhancementRatio, 0.99)
}
