package recovery

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestMemberRefusesRequestsForAnotherGroup(t *testing.T) {
	s := startTestStore(t, 3)
	// An outdated list of shard 1 has the addresses that the global group has taken over.
	s.cluster.Shards = []config.Shard{{Members: s.cluster.GlobalControllers}}
	shard := s.operator.SelectShardGroup(1)
	peers, closePeers, err := dialPeers(shard, "")
	require.NoError(t, err)
	defer closePeers()
	const refusal = "belongs to the global group; expected shard 1"
	require.Empty(t, collectStatuses(s.ctx, peers, &clusterpb.GetLogStatusRequest{}))
	require.ErrorContains(t, receiveExport(s.ctx, peers[0].client, true, func(*clusterpb.ExportStateResponse) error { return nil }), refusal)

	client, err := store.NewClusterClient(shard)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, readErr := etcd.Get(ctx, keyPrefix)
		require.Error(t, readErr)
		response := <-etcd.Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(1))
		require.Empty(t, response.Events)
		if !strings.Contains(readErr.Error(), refusal) {
			return readErr
		}
		return nil
	}))
}

func TestMemberStartsOnceItsPeersNamesResolve(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(0, 1, 2)
	s.startMembers(startWithRecovery, 1, 2)
	named := *s.cluster
	named.Topology = *s.cluster.Clone()
	addressesByHost := map[string]netip.Addr{}
	for index := range named.GlobalControllers {
		member := &named.GlobalControllers[index]
		address := config.ParseAddress(member.StorePeerAddress).Addr()
		addressesByHost[member.Name] = address
		member.StorePeerAddress = strings.Replace(member.StorePeerAddress, address.String(), member.Name, 1)
	}
	own := named.GlobalControllers[0]
	identity := node.Identity{Role: pki.RoleGlobalController, Name: own.Name, Zone: own.Zone, Address: config.ParseAddress(own.Address).Addr()}
	environment, err := node.NewEnvironment(identity, &named, nil, s.operator.Logger)
	require.NoError(t, err)
	defer environment.Close()
	manager, err := New(environment, store.MemberOptions{DataDirectory: s.getDirectory(0)})
	require.NoError(t, err)
	defer manager.Close()
	var lookupCount atomic.Int32
	manager.lookUpHost = func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if lookupCount.Add(1) < 10 {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{addressesByHost[host]}, nil
	}

	// This member serves no status, so the others cannot start.
	ctx, cancel := context.WithCancel(s.ctx)
	startErrs := make(chan error)
	go func() {
		_, err := manager.StartMember(ctx)
		startErrs <- err
	}()
	for isLaunched := false; !isLaunched && waitForPoll(ctx) == nil; {
		manager.mutex.RLock()
		isLaunched = manager.member != nil
		manager.mutex.RUnlock()
	}
	cancel()
	require.ErrorContains(t, <-startErrs, "wait for a store quorum")
}

func TestMembersFindPeerWhoseNameNowResolvesToAnotherHost(t *testing.T) {
	s := startTestStore(t, 3)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(s.listMembers(), func(member int) bool {
			return !fileutil.Exist(filepath.Join(s.getDirectory(member), startedPeersFileName))
		})
	}, testTimeout, pollInterval, "a member has recorded no peers")
	s.killMembers(1, 2)
	// The restarted members read the addresses that a changed DNS record would give them.
	moved := *s.cluster
	moved.Topology = *s.cluster.Clone()
	moved.GlobalControllers[0] = nodetest.NewCluster(t, 3, "north").GlobalControllers[0]
	require.NoError(t, moved.Write(filepath.Join(s.cluster.Directory, config.FileName)))
	s.startMembers(startWithRecovery, 1, 2)
	s.writeKeys(1)
	s.requireKeysOn(0, 1, 2)
}

func TestStartCountsOneAnswerPerVoter(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeKeys(1)
	s.killMembers(0, 1, 2)
	// Member 2 only answers, and member 1 is down.
	s.serveManager(s.cluster.GlobalControllers[2], s.getDirectory(2))
	manager, _ := s.serveManager(s.cluster.GlobalControllers[0], s.getDirectory(0))
	peers, closePeers, err := dialPeers(manager.environment, manager.options.Name)
	require.NoError(t, err)
	defer closePeers()
	// After a change of the DNS record of its address alone, a voter's previous host and its new one both answer.
	for _, voter := range []int{2, 0} {
		twin := peers[1]
		twin.name, twin.peerAddress = "previous host", s.cluster.GlobalControllers[voter].StorePeerAddress
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			_, err := manager.prepareDirectory(s.ctx, append(slices.Clip(peers), twin))
			assert.ErrorContains(c, err, "2 of the 3 required global controllers answer")
		}, testTimeout, retryInterval)
	}
}
