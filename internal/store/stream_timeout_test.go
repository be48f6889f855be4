package store_test

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

// proxyUntilPartition forwards each connection of listener to address until partitionCount changes.
// The connection then stays open and silent until ctx ends, as in TCP's retransmission backoff.
func proxyUntilPartition(ctx context.Context, listener net.Listener, address string, partitionCount *atomic.Int32) {
	for {
		external, err := listener.Accept()
		if err != nil {
			return
		}
		internal, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			_ = external.Close()
			continue
		}
		initialCount := partitionCount.Load()
		copyStream := func(destination, source net.Conn) {
			defer destination.Close()
			for buffer := make([]byte, 4096); ; {
				byteCount, readErr := source.Read(buffer)
				if partitionCount.Load() != initialCount {
					<-ctx.Done()
					return
				}
				if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
					return
				}
			}
		}
		go copyStream(internal, external)
		go copyStream(external, internal)
	}
}

// startProxiedMembers starts one member for each of partitionCounts, behind proxyUntilPartition.
func startProxiedMembers(ctx context.Context, t *testing.T, partitionCounts []atomic.Int32, buildSnapshot store.SnapshotBuilder) []*store.Member {
	var peers []store.Peer
	var listeners []net.Listener
	for index := range partitionCounts {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, peers = append(listeners, listener), append(peers, store.Peer{Name: strconv.Itoa(index), Address: listener.Addr().String()})
	}
	var members []*store.Member
	for index, peer := range peers {
		member, err := store.LaunchMember(store.MemberOptions{
			Name: peer.Name, DataDirectory: t.TempDir(), Peers: peers, Mode: store.StartModeBootstrap,
			ClientAddress: "127.0.0.1:0", PeerListenAddress: "127.0.0.1:0", BuildSnapshot: buildSnapshot,
		})
		require.NoError(t, err)
		t.Cleanup(member.Close)
		members = append(members, member)
		go proxyUntilPartition(ctx, listeners[index], member.GetPeerListenAddress(), &partitionCounts[index])
	}
	for _, member := range members {
		require.NoError(t, member.WaitUntilReady(ctx))
	}
	return members
}

func TestMembersRedialSilentRaftStreams(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var partitionCounts [3]atomic.Int32
	members := startProxiedMembers(ctx, t, partitionCounts[:], nil)
	for index := range partitionCounts {
		partitionCounts[index].Add(1)
	}
	for _, member := range members {
		require.NoError(t, member.GetClient().Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Put(ctx, "key", "value")
			return err
		}))
	}
}
