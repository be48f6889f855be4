package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/lease"
)

func TestOnlyAnIsolatedPrimaryIsFencedForAFallbackRelay(t *testing.T) {
	const primary, fallback = 4, 6
	answeredPrimary, isolatedPrimary := []uint64{lease.PrimaryProbe}, []uint64{lease.PrimaryProbe, lease.WitnessesSuspect}
	answeredFallback, isolatedFallback := []uint64{lease.FallbackProbe}, []uint64{lease.FallbackProbe, lease.WitnessesSuspect}
	for name, test := range map[string]struct{ primaryEntries, fallbackEntries, expectedFenced []uint64 }{
		"both reach a witness":          {answeredPrimary, answeredFallback, nil},
		"isolated fallback":             {answeredPrimary, isolatedFallback, nil},
		"relay port blocked everywhere": {isolatedPrimary, isolatedFallback, nil},
		"isolated primary":              {isolatedPrimary, answeredFallback, []uint64{primary}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPathCluster(map[uint64][]uint64{primary: test.primaryEntries, fallback: test.fallbackEntries}, isAlwaysBlocked)
			c.runComplaints(20 * time.Second)
			require.Equal(t, test.expectedFenced, c.listFenced())
		})
	}
}

func TestPrimaryWithoutAnotherWitnessInItsZoneIsNotFenced(t *testing.T) {
	machine := NewMachine(startTime, lease.Config{HomeZones: []string{"north", "south"}})
	primary, fallback := &memberState{Member: Member{Name: "primary", Zone: "north"}}, &memberState{Member: Member{Name: "fallback", Zone: "south"}}
	probes := relayProbes{{primary, lease.PrimaryProbe}: time.Minute, {primary, lease.WitnessesSuspect}: time.Minute, {fallback, lease.FallbackProbe}: time.Minute}
	machine.witnesses.replaceCommittees(startTime, []Committee{{Names: []string{"fallback", "primary", "third"}}})
	for zone, expectedCount := range map[string]int{"south": 0, "north": 1} {
		machine.witnesses.seats = map[string]Member{"primary": primary.Member, "fallback": fallback.Member, "third": {Zone: zone}}
		require.Len(t, machine.assessRelayProbes(startTime, probes), expectedCount, "the third witness is in zone %s", zone)
	}
}

func TestIsolatedFallbackCanReplaceAFaultyForwarder(t *testing.T) {
	c := newPathCluster(map[uint64][]uint64{1: {4 | lease.MediaSilenceFlag}, 5: {lease.FallbackProbe, lease.WitnessesSuspect}}, isAlwaysBlocked)
	c.machine.SetDraining(map[uint64]bool{6: true, 7: true, 8: true})
	c.runComplaints(5 * time.Second)
	require.Equal(t, []uint64{4}, c.listFenced())
}
