package storetest

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
)

// StartThreeMembers starts a store of three members, which stop when the test ends.
func StartThreeMembers(t *testing.T) []*store.Member {
	var peers []store.Peer
	var listeners []net.Listener
	for index := range 3 {
		// On 127.0.0.1, another socket could take the port before the member binds it.
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", nodetest.ChooseAddress().String()+":0")
		require.NoError(t, err)
		listeners = append(listeners, listener)
		peers = append(peers, store.Peer{Name: fmt.Sprint("member-", index), Address: listener.Addr().String()})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	members := make([]*store.Member, len(peers))
	var starts errgroup.Group
	for index, peer := range peers {
		options := store.MemberOptions{Name: peer.Name, DataDirectory: t.TempDir(), ClientAddress: "127.0.0.1:0", Peers: peers, Mode: store.StartModeBootstrap}
		require.NoError(t, listeners[index].Close())
		starts.Go(func() (err error) {
			members[index], err = store.StartMember(ctx, options)
			return err
		})
	}
	require.NoError(t, starts.Wait())
	for _, member := range members {
		t.Cleanup(member.Close)
	}
	return members
}
