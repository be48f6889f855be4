//go:build linux

package clusteradmin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// addAbsentControllers returns a copy of the cluster file with two further global controllers.
func (c *testCluster) addAbsentControllers() *config.Cluster {
	extended := *c.Config
	extended.Topology = *c.Config.Clone()
	// No process listens on these addresses.
	for _, absent := range c.Config.GlobalControllers[:2] {
		absent.Name += "-absent"
		for _, address := range []*string{&absent.Address, &absent.StoreClientAddress, &absent.StorePeerAddress} {
			*address = fmt.Sprint(c.Find("north-forwarder-1").Address, ":", config.ParseAddress(*address).Port())
		}
		extended.GlobalControllers = append(extended.GlobalControllers, absent)
	}
	return &extended
}

// A caller repeats its request after a timeout, when the leader may still be committing the first attempt.
func TestConcurrentSubmissionsOfOnePlanSucceed(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1})
	operator, err := node.NewEnvironment(node.Identity{Role: pki.RoleOperator}, c.addAbsentControllers(), nil, slog.Default())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, operator.Close()) })
	plan, err := ComputePlan(t.Context(), operator, nil)
	require.NoError(t, err)
	var submissions errgroup.Group
	for range 16 {
		submissions.Go(func() error { return plan.Submit(t.Context()) })
	}
	require.NoError(t, submissions.Wait())
	stored, _, err := ReadTopology(t.Context(), operator)
	require.NoError(t, err)
	require.Equal(t, plan.target.Version+1, stored.Version)

	plan.target.Lease.ZoneDuration *= 2
	require.ErrorContains(t, plan.Submit(t.Context()), "the topology has changed")
}

func TestSecondApplyWaitsForTheMembersOfTheFirst(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1})
	extended, path := c.addAbsentControllers(), c.Config.ResolvePath("extended.yaml")
	for range 2 {
		extended.Lease.ZoneDuration *= 2
		require.NoError(t, extended.Write(path))
		output, _ := c.runCommand("", "cluster", "apply", path, "--yes", "--timeout", "1ms")
		require.Contains(t, output, "the global leader continues it")
		c.waitUntil("the change waits for a member, or has ended", func() bool {
			topology, reasons, err := ReadTopology(t.Context(), c.operator)
			require.True(t, err != nil || topology.IsChanging(), "the change has ended with three voters")
			return slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(reason, "global-1-absent") })
		})
	}
	output, err := c.runCommand("", "cluster", "apply", c.ConfigPath, "--yes")
	require.NoError(t, err, output)
	c.requireStoreMatchesTopology(3)
}

func TestApplyRepairsGroupThatLacksAListedVoter(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1})
	c.waitUntil("the topology is stored", func() bool { return c.operator.GetTopology().Version != 0 })
	removed := c.Find("global-3")
	removed.Kill()
	require.NoError(t, c.store.Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.MemberList(ctx)
		for index := 0; err == nil && index < len(response.Members); index++ {
			if member := response.Members[index]; member.Name == removed.Name {
				_, err = etcd.MemberRemove(ctx, member.ID)
			}
		}
		return err
	}))
	require.NoError(t, removed.EraseDisk())
	require.NoError(t, removed.Start())
	c.waitUntil("the plan has the repair", func() bool {
		output, _ := c.runCommand("", "cluster", "apply", c.ConfigPath, "--dry-run")
		return strings.Contains(output, "repair the global group")
	})
	output, err := c.runCommand("", "cluster", "apply", c.ConfigPath, "--yes")
	require.NoError(t, err, output)
	c.requireStoreMatchesTopology(3)
}
