package config

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newStoredTopology(t *testing.T) *StoredTopology {
	cluster, err := Generate([]string{"north=192.0.2.1", "south=192.0.2.2", "west=192.0.2.3", "east=192.0.2.4"})
	require.NoError(t, err)
	return &StoredTopology{Topology: cluster.Topology, Version: 7, VoterVersion: 5}
}

func TestOrderOfEntriesIsNoChange(t *testing.T) {
	stored := newStoredTopology(t)
	requested := stored.Clone()
	slices.Reverse(requested.GlobalControllers)
	slices.Reverse(requested.Zones)
	slices.Reverse(requested.Zones[0].Controllers)
	next, err := stored.WithTarget(requested, nil)
	require.NoError(t, err)
	require.Empty(t, stored.DescribeChanges(next.Target))
	require.True(t, next.HasEqualVoters(next.Target))
}

func TestPlanListsEachChangeAndSurvivesEncoding(t *testing.T) {
	stored := newStoredTopology(t)
	requested := stored.Clone()
	requested.Zones, requested.Lease.NodeDuration = requested.Zones[:3], time.Second
	requested.Zones[0].Controllers[1].Address = "192.0.2.9:7100"
	requested.GlobalControllers[2] = GlobalController{"global-3", "north", "192.0.2.9:1", "192.0.2.9:2", "192.0.2.9:3"}
	next, err := stored.WithTarget(requested, []string{"east"})
	require.NoError(t, err)
	require.Equal(t, []string{
		"add global controller global-3 at 192.0.2.9:1",
		"remove global controller global-3 at 192.0.2.3:7006",
		"replace zone controller north-controller-2 at 192.0.2.1:7101 by north-controller-2 at 192.0.2.9:7100",
		"move the meetings out of zone east and remove it",
		"change lease.node_duration from 400ms to 1s",
	}, stored.DescribeChanges(next.Target))
	require.Equal(t, stored.Zones[3].Controllers, next.LostControllers)

	step := next.PlanVoterStep(func(ZoneController) bool { return true })
	decoded, err := DecodeTopology(step.EncodeRecord())
	require.NoError(t, err)
	require.Equal(t, step, decoded)
	require.Equal(t, 400*time.Millisecond, step.GetHolderLeaseConfig().NodeLeaseDuration)
}

func TestStepReplacesOneControllerPerZoneAndTheUnresponsiveOneFirst(t *testing.T) {
	stored := newStoredTopology(t)
	present, requested := stored.Zones[0].Controllers, stored.Clone()
	moved := []ZoneController{{"a", "192.0.2.9:1"}, {"b", "192.0.2.9:2"}, {"c", "192.0.2.9:3"}}
	requested.Zones[0].Controllers = moved
	planStep := func(lostNames ...string) []ZoneController {
		next, err := stored.WithTarget(requested, lostNames)
		require.NoError(t, err)
		return next.PlanVoterStep(func(controller ZoneController) bool { return controller != present[1] }).Zones[0].Controllers
	}
	require.Equal(t, []ZoneController{present[0], moved[1], present[2]}, planStep())
	require.Equal(t, []ZoneController{present[0], moved[1], moved[2]}, planStep(present[1].Name, present[2].Name))
}

func TestImpossibleTargetsAreRefused(t *testing.T) {
	stored := newStoredTopology(t)
	for expectedError, modify := range map[string]func(*Topology){
		"expected 3 or 5":         func(requested *Topology) { requested.GlobalControllers = requested.GlobalControllers[:2] },
		"change all addresses":    func(requested *Topology) { requested.GlobalControllers[0].StorePeerAddress = "192.0.2.9:1" },
		"does not resolve":        func(requested *Topology) { requested.Zones[0].Controllers[0].Address = "absent.example:7100" },
		"its own controllers":     func(requested *Topology) { requested.Zones[3].Name = "renamed" },
		"cannot be declared lost": func(*Topology) {},
	} {
		requested := stored.Clone()
		modify(requested)
		_, err := stored.WithTarget(requested, []string{"east"})
		require.ErrorContains(t, err, expectedError)
	}
}

func TestDNSNamesResolveToTheirLowestAddress(t *testing.T) {
	cluster, err := Generate([]string{"north=first.example,192.0.2.7,absent.example"})
	require.NoError(t, err)
	cluster.resolveHosts(func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if host != "first.example" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::ffff:192.0.2.1"), netip.MustParseAddr("192.0.2.2")}, nil
	})
	require.Equal(t, "192.0.2.1:7100", cluster.Zones[0].Controllers[0].Address)
	require.Equal(t, "192.0.2.1:7002", cluster.GlobalControllers[0].StorePeerAddress)
	require.NoError(t, cluster.Validate(), "the other nodes must start")
	require.ErrorContains(t, cluster.CheckResolved(), `"absent.example:7006" does not resolve`)
}
