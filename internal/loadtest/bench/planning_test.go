package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

func TestCoresAreDisjointOrPinningIsDropped(t *testing.T) {
	cluster := scenario.Cluster{
		Zones:             []scenario.Zone{{ForwarderCount: 2}, {ForwarderCount: 1}},
		CoresPerForwarder: 2, ControlCoreCount: 1, HarnessCoreCount: 2,
	}
	cores := assignCores(cluster, []int{0, 1, 2, 3, 8, 9, 10, 11, 12, 13})
	require.Equal(t, []int{0, 1}, cores.getForwarderCPUs(0))
	require.Equal(t, []int{8, 9}, cores.getForwarderCPUs(2))
	require.Equal(t, []int{10}, cores.control)
	require.Equal(t, []int{11, 12}, cores.harness)

	cores = assignCores(cluster, []int{0, 1})
	require.Nil(t, cores.getForwarderCPUs(2))
	require.Nil(t, cores.harness)
	require.Contains(t, cores.note, "pins 9 cores and 2 are available")
}

func TestLoopsGetTheirOwnCPUsOnlyFromAnExclusiveHarness(t *testing.T) {
	cores := coreAssignment{forwarders: []int{0}, control: []int{1}, harness: []int{2, 3, 4}}
	require.Equal(t, [][]int{{2, 4}, {3}}, cores.divideHarnessCPUs(2))
	require.Nil(t, cores.divideHarnessCPUs(4))
	cores.control = nil
	require.Nil(t, cores.divideHarnessCPUs(2))
}

func TestWorkersStayWithinTheDescriptorLimitAndTheCores(t *testing.T) {
	for _, test := range []struct{ descriptorCount, neededLoopCount, coreCount, expectedLoopCount int }{
		{40, 1, 2, 1}, {20_000, 70, 16, 16}, {180_000, 27, 32, 24}, {180_000, 27, 2, 12},
	} {
		workerCount, loopsPerWorker := planWorkers(test.descriptorCount, test.neededLoopCount, maxOpenFileCount, test.coreCount)
		require.Less(t, test.descriptorCount/workerCount, maxOpenFileCount)
		require.Equal(t, test.expectedLoopCount, workerCount*loopsPerWorker, "%+v", test)
	}
}

func TestCapacitySearchBracketsTheLargestPassingScale(t *testing.T) {
	for _, capacity := range []float64{0.07, 1, 5.3, 40} {
		passing, failing, err := SearchScale(1, func(scale float64) (bool, error) { return scale <= capacity, nil })
		require.NoError(t, err)
		require.LessOrEqual(t, passing, capacity)
		require.Greater(t, failing, capacity)
		require.LessOrEqual(t, failing/passing, capacityResolution)
	}
	passing, failing, err := SearchScale(1, func(float64) (bool, error) { return false, nil })
	require.NoError(t, err)
	require.Zero(t, passing)
	require.Positive(t, failing)
}

func TestEmbeddedScenariosParse(t *testing.T) {
	for _, text := range []string{scenario.OverflowProbe.Text, demoScenario} {
		_, err := scenario.Parse(scenario.Source{Text: text})
		require.NoError(t, err)
	}
}
