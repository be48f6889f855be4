package failovertest

import (
	"flag"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/lease"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first simulation seed")
	seedCount = flag.Uint64("seed-count", 0, "number of seeds of each test (default: a few)")
)

// runSeeds expects no violation, and returns the sum of the results with sorted times.
func runSeeds(t *testing.T, defaultSeedCount uint64, options Options) Result {
	if *seedCount > 0 {
		defaultSeedCount = *seedCount
	}
	options.ClockDrift = lease.MaxClockDrift
	var mutex sync.Mutex
	var total Result
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range defaultSeedCount {
		seedOptions := options
		seedOptions.Seed = *firstSeed + offset
		runs.Go(func() error {
			result, err := Run(seedOptions)
			assert.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			total.EventCount += result.EventCount
			total.FaultCount += result.FaultCount
			total.NodeFenceCount += result.NodeFenceCount
			total.ForwarderFenceCount += result.ForwarderFenceCount
			total.HealthyFenceCount += result.HealthyFenceCount
			total.ServiceRecoveryTime = max(total.ServiceRecoveryTime, result.ServiceRecoveryTime)
			total.ZoneFenceCount += result.ZoneFenceCount
			total.CommitteeCount += result.CommitteeCount
			total.LeaseLapseCount += result.LeaseLapseCount
			total.LeaderTermCount += result.LeaderTermCount
			total.AcknowledgedRequestCount += result.AcknowledgedRequestCount
			total.PlannedMoveCount += result.PlannedMoveCount
			total.AbandonmentCount += result.AbandonmentCount
			total.ShardCount += result.ShardCount
			total.ShardSuspensionCount += result.ShardSuspensionCount
			total.DeposedWriteCount += result.DeposedWriteCount
			total.LastLapseDelay = max(total.LastLapseDelay, result.LastLapseDelay)
			total.FailoverTimes = append(total.FailoverTimes, result.FailoverTimes...)
			total.ReplacementTimes = append(total.ReplacementTimes, result.ReplacementTimes...)
			total.TakeoverTimes = append(total.TakeoverTimes, result.TakeoverTimes...)
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	counts := total
	counts.FailoverTimes, counts.ReplacementTimes, counts.TakeoverTimes = nil, nil, nil
	t.Logf("%d seeds: %+v", defaultSeedCount, counts)
	logDistribution(t, "failovers", total.FailoverTimes)
	logDistribution(t, "replacements", total.ReplacementTimes)
	logDistribution(t, "takeovers", total.TakeoverTimes)
	return total
}

func logDistribution(t *testing.T, name string, times []time.Duration) {
	if slices.Sort(times); len(times) > 0 {
		t.Logf("%d %s: min %v, p50 %v, p99 %v, max %v", len(times), name, times[0], times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
	}
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	total := runSeeds(t, 8, Options{Faults: FaultsRandom})
	require.Positive(t, total.NodeFenceCount)
	require.Positive(t, total.AbandonmentCount)
	require.Positive(t, total.AcknowledgedRequestCount)
}

func TestPromisesHoldBetweenShards(t *testing.T) {
	total := runSeeds(t, 8, Options{Faults: FaultsShards})
	require.Positive(t, total.ShardCount)
	require.Positive(t, total.ShardSuspensionCount)
	require.Positive(t, total.DeposedWriteCount)
}

func TestHealthyClusterFencesNothing(t *testing.T) {
	require.Zero(t, runSeeds(t, 1, Options{Faults: FaultsNone}).NodeFenceCount)
}

func TestShortPartitionsAndControllerRestartFenceNothing(t *testing.T) {
	require.Zero(t, runSeeds(t, 2, Options{Faults: FaultsShortPartitions, HomeZoneCount: 3}).NodeFenceCount)
}

func TestCrashedForwarderIsReplacedSoonAfterItsLeaseExpires(t *testing.T) {
	total := runSeeds(t, 2, Options{Faults: FaultsForwarderCrash, HomeZoneCount: 3})
	require.NotEmpty(t, total.FailoverTimes)
	require.Less(t, slices.Max(total.FailoverTimes), 550*time.Millisecond)
	require.Positive(t, total.AbandonmentCount)
	require.Less(t, slices.Max(total.ReplacementTimes), 470*time.Millisecond)
}

func TestCrashedGatewayIsReplacedWhenItsLeaseExpires(t *testing.T) {
	times := runSeeds(t, 8, Options{Faults: FaultsGatewayCrash, HomeZoneCount: 3}).TakeoverTimes
	require.NotEmpty(t, times)
	require.Less(t, slices.Max(times), 1650*time.Millisecond)
}

func TestCrashedZoneIsReplacedSoonAfterItsLeaseExpires(t *testing.T) {
	total := runSeeds(t, 2, Options{Faults: FaultsZoneCrash, HomeZoneCount: 3})
	require.Positive(t, total.ZoneFenceCount)
	require.Less(t, slices.Max(total.FailoverTimes), 5500*time.Millisecond)
}

func TestControlOutageInterruptsNoForwarder(t *testing.T) {
	require.Zero(t, runSeeds(t, 3, Options{Faults: FaultsControlOutage}).LeaseLapseCount)
}

func TestForwardersResumeInPlaceWithinOneSecondOfTheirVotersReturn(t *testing.T) {
	total := runSeeds(t, 2, Options{Faults: FaultsLongControlOutage, HomeZoneCount: 3})
	require.Positive(t, total.LeaseLapseCount)
	require.Zero(t, total.ForwarderFenceCount)
	require.Less(t, total.LastLapseDelay, time.Second)
}

func TestMeetingsMoveAlthoughTooFewWitnessesConfirm(t *testing.T) {
	total := runSeeds(t, 2, Options{Faults: FaultsWitnessLoss, HomeZoneCount: 3})
	require.Positive(t, total.AbandonmentCount)
	require.Less(t, slices.Max(total.ReplacementTimes), 5500*time.Millisecond)
}

func TestRestartedFleetIsNotTakenForAMassSuspicion(t *testing.T) {
	const downtime = 2 * time.Second
	total := runSeeds(t, 2, Options{Faults: FaultsPowerLoss, HomeZoneCount: 3})
	require.NotEmpty(t, total.FailoverTimes)
	require.Less(t, slices.Max(total.FailoverTimes), downtime+2500*time.Millisecond)
}

func TestZoneThatCanOnlySendIsFenced(t *testing.T) {
	require.Positive(t, runSeeds(t, 1, Options{Faults: FaultsZoneInboundLoss, HomeZoneCount: 3}).ZoneFenceCount)
}

func TestZoneThatLosesOnlyTheStoreIsFenced(t *testing.T) {
	require.Positive(t, runSeeds(t, 1, Options{Faults: FaultsZoneLosesStore, HomeZoneCount: 3}).ZoneFenceCount)
}

func TestServiceReturnsDuringPartitionFromOneRole(t *testing.T) {
	total := runSeeds(t, 16, Options{Faults: FaultsRolePartition})
	require.Zero(t, total.HealthyFenceCount)
	require.Less(t, total.ServiceRecoveryTime, 10*time.Second)
}

func TestServiceReturnsDuringTwoPartitionsFromRoles(t *testing.T) {
	total := runSeeds(t, 8, Options{Faults: FaultsTwoRolePartitions, HomeZoneCount: 3})
	require.Zero(t, total.HealthyFenceCount)
	require.Less(t, total.ServiceRecoveryTime, 20*time.Second)
}

// In this seed, the fenced forwarder has a new lease before the failover machine has read its registration.
func TestQuarantineCoversAnIncarnationFromItsRegistration(t *testing.T) {
	result, err := Run(Options{Seed: 2148, Faults: FaultsRolePartition, ClockDrift: lease.MaxClockDrift})
	require.NoError(t, err)
	require.Equal(t, 1, result.NodeFenceCount)
}

func TestSeedDeterminesTheRun(t *testing.T) {
	first, err := Run(Options{Seed: 7, HomeZoneCount: 2})
	require.NoError(t, err)
	second, err := Run(Options{Seed: 7, HomeZoneCount: 2})
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestDriftBeyondTheBoundIsReportedAsViolation(t *testing.T) {
	for seed := range uint64(100) {
		if _, err := Run(Options{Seed: seed, HomeZoneCount: 1, ClockDrift: 1}); err != nil && strings.Contains(err.Error(), "declared expired") {
			t.Log(err)
			return
		}
	}
	t.Fatal("no seed reported a lease that outlived its fence")
}
