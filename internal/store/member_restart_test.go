package store_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestMemberThatNeverHadQuorumStops(t *testing.T) {
	var peers []store.Peer
	for _, controller := range nodetest.NewCluster(t, 3, "north").GlobalControllers {
		peers = append(peers, store.Peer{Name: controller.Name, Address: controller.StorePeerAddress})
	}
	member, err := store.LaunchMember(store.MemberOptions{
		Name: peers[0].Name, DataDirectory: t.TempDir(), ClientAddress: "127.0.0.1:0", Peers: peers, Mode: store.StartModeBootstrap,
	})
	require.NoError(t, err)
	closed := make(chan struct{})
	go func() {
		member.Close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(testTimeout):
		t.Fatal("Close has not returned")
	}
}

func TestDiskReserveFollowsGrowthBetweenMaintenancePasses(t *testing.T) {
	member := storetest.StartMember(t)
	getReserveBytes := func() int64 {
		information, err := os.Stat(filepath.Join(member.GetServer().Cfg.DataDir, "reserve"))
		require.NoError(t, err)
		return information.Size()
	}
	require.NoError(t, member.HoldDiskReserve())
	initialBytes := getReserveBytes()
	for index := range 4 {
		require.NoError(t, member.GetClient().Attempt(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Put(ctx, fmt.Sprint(index), strings.Repeat("x", 1<<20))
			return err
		}))
	}
	// The first maintenance pass is at least 30 s after the start.
	require.Eventually(t, func() bool { return getReserveBytes() >= initialBytes+4<<20 }, 20*time.Second, 10*time.Millisecond)
}
