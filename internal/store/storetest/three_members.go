package storetest

import (
	"context"
	"fmt"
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
	for index, controller := range nodetest.NewCluster(t, 3, "north").GlobalControllers {
		peers = append(peers, store.Peer{Name: fmt.Sprint("member-", index), Address: controller.StorePeerAddress})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	members := make([]*store.Member, len(peers))
	var starts errgroup.Group
	for index, peer := range peers {
		options := store.MemberOptions{Name: peer.Name, DataDirectory: t.TempDir(), ClientAddress: "127.0.0.1:0", Peers: peers, Mode: store.StartModeBootstrap}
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
