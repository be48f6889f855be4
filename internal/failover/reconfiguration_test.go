package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestShorterOutageDurationExpiresNoEarlierPermit(t *testing.T) {
	config := lease.Config{Version: 1, ZoneLeaseDuration: 5 * time.Second, OutageDuration: time.Minute, HomeZones: []string{votingZone}}
	config.Previous = &lease.PreviousConfig{Config: config}
	config.Version, config.OutageDuration = 2, 10*time.Second
	machine, now := NewMachine(startTime, config), startTime
	for ; machine.AdvanceClock(now).RetiringVersion == 0; now += tickInterval {
		require.Less(t, now-startTime, 2*time.Minute)
		for _, id := range lease.ListControllers(votingZone) {
			machine.HandleReport(now, id, machine.round, lease.Report{BootID: 1, ConfigVersion: config.Version, IsRecovered: true, CanGrant: true})
		}
	}
	require.Greater(t, now-startTime, time.Minute, "the previous Config was retired while its permits were valid")

	machine.witnesses.replaceCommittees(startTime, []Committee{{ID: 1, Names: []string{"a", "b", "c"}}})
	for elapsed, isExpected := range map[time.Duration]bool{time.Minute: false, 2 * time.Minute: true} {
		require.Equal(t, isExpected, machine.witnesses.isExpired(startTime+elapsed, Member{Incarnation: 1, FencedVersion: 2}, startTime), "after %v", elapsed)
	}
}
