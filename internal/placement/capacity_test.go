package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reportCPU reports the forwarder's meetings with the given CPU utilization and capacity.
func reportCPU(fleet *Fleet, forwarder *Forwarder, cpuUtilization float64, capacityKbps int64, isShedding bool) {
	report := buildReport(fleet, forwarder, isShedding)
	report.CPUUtilization, report.CapacityKbps, forwarder.IsCPUBound = cpuUtilization, capacityKbps, true
	fleet.ApplyReport(fleet.now, forwarder, report)
	fleet.AdvanceClock(fleet.now + 500*time.Millisecond)
}

func TestCapacityIgnoresADipAndFollowsALoss(t *testing.T) {
	fleet := newTestFleet(1)
	forwarder := fleet.forwarders[1]
	reportCPU(fleet, forwarder, 0.9, forwarderKbps*85/100, false)
	require.InEpsilon(t, forwarderKbps, forwarder.GetCapacityKbps(), 0.02)
	reportCPU(fleet, forwarder, 0.9, forwarderKbps/2, false)
	require.Less(t, forwarder.GetCapacityKbps(), int64(forwarderKbps*2/3))
}

func TestSaturationByAddedLoadDoesNotEmptyTheForwarder(t *testing.T) {
	fleet := newTestFleet(1)
	busy := fleet.forwarders[1]
	for range 8 {
		placeMeeting(t, fleet, 10, 10)
	}
	for range 200 {
		reportCPU(fleet, busy, 0.42, forwarderKbps, false)
	}
	for _, meeting := range fleet.meetings {
		fleet.SetMemberCount(fleet.now, meeting, 21)
	}
	fleet.AdvanceClock(fleet.now + 10*time.Second)
	fleet.AddForwarder(2, fleet.zones[0], forwarderKbps)
	reportCPU(fleet, busy, 0.95, forwarderKbps, true)
	require.Empty(t, fleet.PlanRelief(fleet.now, busy))
	fleet.AdvanceClock(fleet.now + sustainedTime)
	reportCPU(fleet, busy, 0.95, forwarderKbps, true)
	require.Len(t, fleet.PlanRelief(fleet.now, busy), 2)
	require.Less(t, busy.avoidedUntil, fleet.now, "it must take its part of a later failover")
}

func TestCPUBoundZoneSpillsBeforeItsCapacityIsMeasured(t *testing.T) {
	fleet := newTestFleet(1, 1)
	fleet.forwarders[1].IsCPUBound = true
	for range 6 {
		placeMeeting(t, fleet, 25, 1)
	}
	require.Len(t, fleet.forwarders[2].shares, 3)
}

func TestCrowdedForwarderGivesMeetingsToAnotherZone(t *testing.T) {
	fleet := newTestFleet(1, 0)
	fillFleet(fleet)
	fleet.AddForwarder(2, fleet.zones[1], forwarderKbps)
	require.Zero(t, runMoves(fleet, time.Minute), "the usable share of an egress limit is no reason to leave the zone")
	fleet.forwarders[1].IsCPUBound = true
	require.Equal(t, 2, runMoves(fleet, time.Minute))
}
