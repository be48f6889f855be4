package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherOfTwoForwardersUsesItsBaseReserveForAStarvedOne(t *testing.T) {
	fleet := newTestFleet(2)
	for range 10 {
		placeMeeting(t, fleet, 34, 34)
		runMoves(fleet, time.Minute)
	}
	starved := fleet.forwarders[1]
	report := buildReport(starved, true)
	report.Starved, report.CapacityKbps = true, forwarderKbps/2
	fleet.ApplyReport(fleet.now, starved, fleet.now, report)
	require.Len(t, fleet.PlanRelief(fleet.now, starved), 1, "the other forwarder goes from 85% to 102% of its capacity")
}
