//go:build linux

package clusteradmin

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

const stepTimeout = 2 * time.Minute

type testCluster struct {
	*localcluster.Cluster
	t        *testing.T
	binary   string
	operator *node.Environment
	store    *store.Client
}

func startTestCluster(t *testing.T, shardCount int, zones ...localcluster.Zone) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, binary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, localcluster.Options{Binary: c.binary, Zones: zones, ShardCount: shardCount, DeferredShardCount: shardCount, SpareControllerCount: 4, Configure: func(cluster *config.Cluster) {
		cluster.Lease = config.Lease{NodeDuration: 1500 * time.Millisecond, ZoneDuration: 3 * time.Second, OutageDuration: time.Second}
	}})
	var err error
	c.operator, err = node.NewEnvironment(node.Identity{Role: pki.RoleOperator}, c.Config, nil, slog.Default())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.operator.Close()) })
	c.operator.FollowTopology()
	c.store, err = store.NewClusterClient(c.operator)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.store.Close()) })
	return c
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(stepTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), description)
		require.NoError(c.t, c.GetUnexpectedExits())
	}
}

func (c *testCluster) runCommand(input string, arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), c.binary, arguments...)
	command.Env, command.Stdin = append(command.Environ(), "GALEMEET_CONFIG="+c.ConfigPath), strings.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *testCluster) waitForStatus(expected string) {
	c.t.Helper()
	c.waitUntil("status has "+expected, func() bool {
		output, _ := c.runCommand("", "status")
		return strings.Contains(output, expected)
	})
}

func (c *testCluster) startChange(modify func(*localcluster.TopologyEdit)) (result chan error, cancel func()) {
	ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout*9/10)
	result = make(chan error, 1)
	go func() {
		defer cancel()
		_, err := c.ChangeTopology(ctx, modify)
		result <- err
	}()
	return result, cancel
}

func (c *testCluster) applyChange(modify func(*localcluster.TopologyEdit)) {
	c.t.Helper()
	result, _ := c.startChange(modify)
	c.waitUntil("the change has ended", func() bool { return len(result) > 0 })
	require.NoError(c.t, <-result)
}

// isNodeExpired reports whether the leader answers, and has no incarnation of the node with name.
func (c *testCluster) isNodeExpired(name string) bool {
	response, err := clusterpb.NewGlobalControllerClient(c.operator.GlobalLeader).GetStatus(c.t.Context(), &clusterpb.GetStatusRequest{})
	return err == nil && !slices.ContainsFunc(response.Nodes, func(entry *clusterpb.NodeStatus) bool { return entry.Node.Name == name })
}

func (c *testCluster) requireFailover(name string) {
	c.t.Helper()
	c.waitUntil(name+" is ready", func() bool { return c.Find(name).GetStatus().Ready })
	c.Find(name).Kill()
	c.waitUntil(name+" has expired", func() bool { return c.isNodeExpired(name) })
}

// listStoreMembers returns nil if the store does not answer.
func (c *testCluster) listStoreMembers() (members []string) {
	_ = c.store.Attempt(c.t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.MemberList(ctx)
		for index := 0; err == nil && index < len(response.Members); index++ {
			member := response.Members[index]
			members = append(members, strings.TrimPrefix(member.PeerURLs[0], "https://")+map[bool]string{true: " (learner)"}[member.IsLearner])
		}
		return err
	})
	return members
}

func (c *testCluster) requireStoreMatchesTopology(expectedCount int) {
	c.t.Helper()
	topology, _, err := ReadTopology(c.t.Context(), c.operator)
	require.NoError(c.t, err)
	var expected, actual []string
	for _, controller := range topology.GlobalControllers {
		expected = append(expected, controller.StorePeerAddress)
	}
	c.waitUntil("the store answers", func() bool { actual = c.listStoreMembers(); return actual != nil })
	require.ElementsMatch(c.t, expected, actual)
	require.Len(c.t, actual, expectedCount)
}

func (c *testCluster) crashAndRestart(role pki.Role) {
	running := c.Select(func(process *localcluster.Process) bool { return process.Role == role && process.GetPID() != 0 })
	localcluster.KillAll(running)
	for _, process := range running {
		require.NoError(c.t, process.Start())
	}
}

func TestFailoverWorksWithOutdatedClusterFiles(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 2}, localcluster.Zone{Name: "south", Spare: true, ForwarderCount: 2})
	c.applyChange(func(edit *localcluster.TopologyEdit) {
		edit.AddZone("south")
		edit.MoveZoneController("north", 0)
		edit.Lease.ZoneDuration = 4 * time.Second
	})
	c.requireFailover("north-forwarder-1")
	c.waitForStatus("this cluster file differs from the running cluster")

	c.crashAndRestart(pki.RoleZoneController)
	c.crashAndRestart(pki.RoleGlobalController)
	c.requireFailover("south-forwarder-1")
	// The forwarder's file does not have the moved controller, whose grants it now needs.
	c.Find("north-controller-2").Kill()
	require.NoError(t, c.Find("north-forwarder-1").Start())
	c.requireFailover("north-forwarder-1")
	c.waitForStatus("north-controller-2 at " + c.Config.Zones[0].Controllers[1].Address + " does not answer")

	output, err := c.runCommand("no\n", "cluster", "apply", c.ConfigPath)
	require.Error(t, err)
	require.Contains(t, output, "move the meetings out of zone south and remove it")
	require.Contains(t, output, "nothing was changed")
	output, err = c.runCommand("yes\n", "cluster", "apply", c.ConfigPath, "--lost", "south")
	require.Error(t, err)
	require.Contains(t, output, "is running, and cannot be declared lost")
	c.applyChange(func(edit *localcluster.TopologyEdit) { edit.RemoveZone("south") })
	c.waitUntil("the removed zone's forwarder has expired", func() bool { return c.isNodeExpired("south-forwarder-2") })
}

func TestChangeOfStoreMembersResumesAfterACrashAtEachStep(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1})
	result, _ := c.startChange(func(edit *localcluster.TopologyEdit) {
		edit.MoveGlobalController("global-1", "north")
		edit.AddGlobalController("north")
		edit.AddGlobalController("north")
	})
	firstVersion := store.NewVersion(store.FirstGeneration, 1)
	c.waitUntil("the target is stored", func() bool { return c.operator.GetTopology().Version > firstVersion })
	var writtenKeys []string
	c.waitUntil("the change has ended", func() bool {
		// Each observation but the first follows the addition or promotion of a learner.
		members := c.listStoreMembers()
		if key := "test/" + strings.Join(members, ","); len(members) > 0 && !slices.Contains(writtenKeys, key) && strings.Contains(key, c.Config.GlobalControllers[0].StorePeerAddress) {
			require.NoError(t, c.store.Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
				_, err := etcd.Put(ctx, key, "")
				return err
			}))
			writtenKeys = append(writtenKeys, key)
			c.crashAndRestart(pki.RoleGlobalController)
		}
		return len(result) > 0
	})
	require.NoError(t, <-result)
	t.Logf("%d crashes", len(writtenKeys))

	// Only the added members remain.
	localcluster.KillAll([]*localcluster.Process{c.Find("global-1"), c.Find("global-2"), c.Find("global-3")})
	c.requireFailover("north-forwarder-1")
	c.requireStoreMatchesTopology(5)
	written, err := c.store.Read(t.Context(), "test/")
	require.NoError(t, err)
	require.Len(t, written.Entries, len(writtenKeys))
}

func TestDeadGlobalControllerAndTheLeaderAreReplaced(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1})
	c.Find("global-3").Kill()

	// A change with a controller that never starts waits, and the previous file undoes it.
	mistaken, path := *c.Config, c.Config.ResolvePath("mistaken.yaml")
	mistaken.Topology = *c.Config.Clone()
	absent := &mistaken.GlobalControllers[2]
	for _, address := range []*string{&absent.Address, &absent.StoreClientAddress, &absent.StorePeerAddress} {
		*address = fmt.Sprint("localhost:", config.ParseAddress(*address).Port())
	}
	require.NoError(t, mistaken.Write(path))
	output, _ := c.runCommand("", "cluster", "apply", path, "--yes", "--timeout", "1ms")
	require.Contains(t, output, "the global leader continues it")
	c.waitForStatus("a change of the cluster waits: global-3 at 127.0.0.1:")
	output, err := c.runCommand("yes\n", "cluster", "apply", c.ConfigPath)
	require.NoError(t, err, output)

	c.applyChange(func(edit *localcluster.TopologyEdit) {
		for _, controller := range edit.GlobalControllers {
			edit.MoveGlobalController(controller.Name, "north")
		}
	})
	c.requireStoreMatchesTopology(3)
	c.crashAndRestart(pki.RoleGlobalController)
	c.requireFailover("north-forwarder-1")
}

func TestRestoredStoreServesOnlyOnceTheUnreachableZoneIsDeclaredLost(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1}, localcluster.Zone{Name: "south", ForwarderCount: 1})
	backupPath, restored := filepath.Join(t.TempDir(), "store.backup"), c.Find("global-1")
	output, err := c.runCommand("", "backup", backupPath)
	require.NoError(t, err, output)
	localcluster.KillAll(append(c.SelectZone("south"), c.SelectRole(pki.RoleGlobalController)...))
	output, err = c.runCommand("", "restore", backupPath, "--name", restored.Name, "--data-directory", restored.DataDirectory)
	require.NoError(t, err, output)
	require.NoError(t, restored.Start())
	c.waitUntil("global-1 says why it is not ready", func() bool {
		return strings.Contains(strings.Join(ListProblems(t.Context(), c.operator, false), "\n"), "global-1: the store member cannot start yet")
	})
	require.NoError(t, c.Find("global-2").Start())
	require.NoError(t, c.Find("global-3").Start())
	c.waitUntil("the restored store has a leader", func() bool { return c.FindGlobalLeader() != nil })

	listMeetings := func() error {
		_, err := clusterpb.NewGlobalControllerClient(c.operator.GlobalLeader).ListMeetings(t.Context(), &clusterpb.ListMeetingsRequest{})
		return err
	}
	result, cancel := c.startChange(func(edit *localcluster.TopologyEdit) { edit.RemoveZone("south") })
	c.waitForStatus("a change of the cluster waits: south-controller-1")
	cancel()
	require.Error(t, <-result)
	require.Error(t, listMeetings(), "the zone may only be partitioned")
	require.False(t, c.isNodeExpired("south-forwarder-1"))

	c.applyChange(func(edit *localcluster.TopologyEdit) { edit.LostNames = []string{"south"} })
	c.waitUntil("the restored store serves", func() bool { return listMeetings() == nil })
	c.requireFailover("north-forwarder-1")
}

func TestForwarderOfZoneThatWasDeclaredLostStopsWhenItReturns(t *testing.T) {
	c := startTestCluster(t, 0, localcluster.Zone{Name: "north", ForwarderCount: 1}, localcluster.Zone{Name: "south", ForwarderCount: 1})
	unreachable := slices.DeleteFunc(c.SelectZone("south"), func(process *localcluster.Process) bool { return process.Role == pki.RoleGlobalController })
	for _, process := range unreachable {
		require.NoError(t, process.Pause())
	}
	remaining, path := *c.Config, c.Config.ResolvePath("north.yaml")
	remaining.Topology = *c.Config.Clone()
	remaining.Zones = remaining.Zones[:1]
	for index := range remaining.GlobalControllers {
		remaining.GlobalControllers[index].Zone = "north"
	}
	require.NoError(t, remaining.Write(path))
	output, err := c.runCommand("", "cluster", "apply", path, "--yes", "--lost", "south")
	require.NoError(t, err, output)
	for _, process := range unreachable {
		require.NoError(t, process.Resume())
	}
	c.waitUntil("south-forwarder-1 has ended its incarnation", func() bool {
		log, err := os.ReadFile(c.Find("south-forwarder-1").LogPath)
		return err == nil && strings.Contains(string(log), "node lease fenced")
	})
	for _, process := range unreachable {
		if strings.HasPrefix(process.Name, "south-controller-") {
			c.waitUntil(process.Name+" is not ready", func() bool {
				return strings.Contains(process.ReadLogTail(), "the stored topology has no zone controller") && !process.GetStatus().Ready
			})
		}
	}
}

func TestShardKeepsItsKeysWhenAllItsMembersMove(t *testing.T) {
	c := startTestCluster(t, 1, localcluster.Zone{Name: "north", ForwarderCount: 1})
	_, err := c.store.GetShards().ReadCount(t.Context())
	require.NoError(t, err)
	shard := c.store.GetShards().GetClient(1)
	require.NoError(t, shard.Retry(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, "test/key", "value")
		return err
	}))
	c.applyChange(func(edit *localcluster.TopologyEdit) {
		for _, member := range edit.Shards[0].Members {
			edit.MoveGlobalController(member.Name, "north")
		}
	})
	require.Zero(t, c.Find("shard-1-member-1").GetPID())
	c.crashAndRestart(pki.RoleGlobalController)
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	entry, err := shard.ReadEntry(ctx, "test/key")
	require.NoError(t, err)
	require.Equal(t, "value", string(entry.Value))
	c.requireFailover("north-forwarder-1")
	output, err := c.runCommand("", "backup", filepath.Join(t.TempDir(), "backup"), "--config", c.Config.ResolvePath("change-1.yaml"))
	require.NoError(t, err, output)

	output, _ = c.runCommand("", "cluster", "apply", c.Config.ResolvePath("change-1.yaml"))
	require.Contains(t, output, "run galemeet shard add")
	// The record of shard 1 and the cluster file of the new members have only the addresses of its first members.
	for _, member := range c.SelectShard(2) {
		require.NoError(t, member.Start())
	}
	output, err = c.runCommand("", "shard", "add", "--config", c.Config.ResolvePath("change-1.yaml"))
	require.NoError(t, err, output)
	require.Contains(t, output, "Added shard 2")
}
