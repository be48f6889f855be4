package recovery

import (
	"context"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
)

// planShard appends a shard of three members to the cluster file.
func (s *testStore) planShard() []config.GlobalController {
	members := nodetest.NewCluster(s.t, 3, "north").GlobalControllers
	for index := range members {
		members[index].Name = "shard-" + members[index].Name
	}
	s.cluster.Shards = []config.Shard{{Members: members}}
	return members
}

// writeAddition begins an addition of shard 1 without any check.
func (s *testStore) writeAddition(additionID string) {
	record, err := encodeAdditionRecord(s.cluster.Shards[0], additionID, 1, 0)
	require.NoError(s.t, err)
	s.applyOperations(clientv3.OpPut(store.GetShardKey(1), record), clientv3.OpPut(store.ShardAdditionKey, store.AdditionCancelable))
}

func (s *testStore) attemptStart(manager *Manager) error {
	peers, closePeers, err := dialPeers(manager.environment, manager.options.Name)
	require.NoError(s.t, err)
	defer closePeers()
	_, err = manager.prepareDirectory(s.ctx, peers)
	return err
}

func TestMajorityNeverStartsOnSeedOfCanceledAddition(t *testing.T) {
	s := startTestStore(t, 3)
	const movedKey = store.SchedulePrefix + "math"
	s.planShard()
	s.applyOperations(clientv3.OpPut(movedKey, "outdated"))
	s.writeAddition("canceled")
	first, stopFirst := s.newShardMember(0)
	second, stopSecond := s.newShardMember(1)
	for _, manager := range []*Manager{first, second} {
		require.ErrorIs(t, s.attemptStart(manager), errRestoreLacksQuorum)
	}
	canceledSeed := first.readStoppedStatus(true)
	require.True(t, second.readStoppedStatus(true).includesRestore(canceledSeed))
	stopFirst()
	stopSecond()
	s.applyOperations(clientv3.OpDelete(store.GetShardKey(1)), clientv3.OpDelete(store.ShardAdditionKey))
	s.applyOperations(clientv3.OpPut(movedKey, "current"))
	s.writeAddition("repeated")
	// A member may have decided to start before the cancellation.
	require.ErrorIs(t, commitSeed(s.ctx, s.client, 1, canceledSeed.restoreID), errSeedCanceled)

	// Both have restarted since their claims, and the third member is absent.
	first, _ = s.newShardMember(0)
	second, _ = s.newShardMember(1)
	require.ErrorIs(t, s.attemptStart(first), errRestoreLacksQuorum)
	require.ErrorIs(t, s.attemptStart(second), errRestoreLacksQuorum)
	var starts errgroup.Group
	for _, manager := range []*Manager{first, second} {
		starts.Go(func() error {
			_, err := manager.StartMember(s.ctx)
			return err
		})
	}
	require.NoError(t, starts.Wait())
	entry, err := first.member.GetClient().ReadEntry(s.ctx, movedKey)
	require.NoError(t, err)
	require.Equal(t, "current", string(entry.Value))
	layout, err := s.client.ReadShardLayout(s.ctx)
	require.NoError(t, err)
	require.Equal(t, store.AdditionCopying, layout.AdditionState, "the leader could cancel the addition of a shard that serves")
}

func TestAdditionFailsIfItsMembersAnswerButCannotCopy(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	s.writeAddition("failing")
	layout, err := s.client.ReadShardLayout(s.ctx)
	require.NoError(t, err)
	// The members refuse to copy for a record that names other members.
	record, err := encodeShardRecord(config.Shard{Members: nodetest.NewCluster(t, 3, "north").GlobalControllers})
	require.NoError(t, err)
	s.applyOperations(clientv3.OpPut(store.GetShardKey(1), record))
	ctx, cancel := context.WithCancel(s.ctx)
	var starts errgroup.Group
	var caller *Manager
	for index := range members {
		manager, _ := s.newShardMember(index)
		caller = manager
		starts.Go(func() error {
			_, err := manager.StartMember(ctx)
			return err
		})
	}
	err = WaitForAdditionFailure(ctx, caller.environment, layout.Records)
	cancel()
	require.ErrorIs(t, starts.Wait(), context.Canceled)
	require.ErrorContains(t, err, "keeps failing: shards[0] has other members")
}

func TestReplacedMembersCopyNothingForLaterAddition(t *testing.T) {
	s := startTestStore(t, 3)
	kept := s.planShard()[0]
	earlierShard := s.cluster.Shards[0]
	replacements := s.planShard()
	replacements[0] = kept
	s.writeAddition("repeated")

	// The two replaced members are a majority of their own cluster file.
	s.cluster.Shards[0] = earlierShard
	for _, index := range []int{1, 2} {
		replaced, _ := s.newShardMember(index)
		require.ErrorContains(t, s.attemptStart(replaced), "shards[0] has other members")
		require.Zero(t, replaced.readStoppedStatus(true).last)
	}
}

func TestAdditionDoesNotBeginWhileMemberHasEarlierClusterFile(t *testing.T) {
	s := startTestStore(t, 3)
	kept := s.planShard()[0]
	s.newShardMember(0)
	s.planShard()[0] = kept
	s.newShardMember(1)
	s.newShardMember(2)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		err := checkAddition(s.ctx, s.operator, s.client, 1, s.cluster.Shards[0].Members, []seedSource{{members: s.cluster.GlobalControllers}})
		assert.ErrorContains(c, err, "restart it with the command's cluster file")
	}, testTimeout, retryInterval)
}

func TestMemberRepeatsAdditionAfterItsPeersNamesResolve(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	record, err := encodeAdditionRecord(s.cluster.Shards[0], "canceled", 1, 0)
	require.NoError(t, err)
	s.applyOperations(clientv3.OpPut(store.CanceledAdditionKey, record))
	s.newShardMember(1)
	s.newShardMember(2)
	named, address := *s.cluster, config.ParseAddress(members[1].StoreClientAddress).Addr()
	named.Topology = *s.cluster.Clone()
	named.Shards[0].Members[1].StoreClientAddress = strings.Replace(members[1].StoreClientAddress, address.String(), "later", 1)
	s.cluster = &named
	first, _ := s.newShardMember(0)
	first.lookUpHost = func(context.Context, string, string) ([]netip.Addr, error) { return []netip.Addr{address}, nil }

	require.NoError(t, first.resolvePeers())
	require.NoError(t, first.retryAddition(s.ctx))
	layout, err := s.client.ReadShardLayout(s.ctx)
	require.NoError(t, err)
	shards, err := store.AppendAddedShards(nil, layout.Records)
	require.NoError(t, err)
	require.Equal(t, []config.Shard{{Members: members}}, shards)
}

// The sources have accepted writes since the cancellation, so a copy from before it, or from one that has only its record, may lack them.
func TestRecordOfCanceledAdditionPermitsNoCopy(t *testing.T) {
	s := startTestStore(t, 3)
	s.planShard()
	s.writeAddition("canceled")
	canceled, err := s.client.ReadEntry(s.ctx, store.GetShardKey(1))
	require.NoError(t, err)
	laterRecord, err := encodeAdditionRecord(s.cluster.Shards[0], "repeated", 1, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(s.ctx, retryInterval)
	defer cancel()
	require.False(t, waitForShardRecord(ctx, s.client, 1, []byte(laterRecord)))

	s.writeAddition("repeated")
	require.True(t, waitForShardRecord(s.ctx, s.client, 1, []byte(laterRecord)))
	require.ErrorIs(t, registerSeed(s.ctx, s.client, 1, canceled, canceled.Version+1), errSeedCanceled)
}
