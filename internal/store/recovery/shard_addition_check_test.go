package recovery

import (
	"context"
	"math"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestShardAdditionBeginsOnlyIfItsMembersCanStart(t *testing.T) {
	s := startTestStore(t, 3)
	members := s.planShard()
	first, _ := s.newShardMember(0)
	s.newShardMember(1)
	s.newShardMember(2)
	sources := []seedSource{{members: s.cluster.GlobalControllers}}
	runCheck := func() error { return checkAddition(s.ctx, s.operator, s.client, 1, sources) }
	waitForError := func(expected string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) { assert.ErrorContains(c, runCheck(), expected) }, testTimeout, retryInterval)
	}

	occupant, err := net.Listen("tcp", members[1].StorePeerAddress)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(s.ctx, pathCheckTimeout)
	defer cancel()
	require.Error(t, AddShards(ctx, s.operator, func(int) {}))
	shardCount, err := s.client.GetShards().ReadCount(s.ctx)
	require.NoError(t, err)
	require.Zero(t, shardCount, "the sources refuse writes for a shard that cannot start")
	waitForError("address already in use")
	require.NoError(t, occupant.Close())

	unreachable := nodetest.NewCluster(t, 3, "north").GlobalControllers
	sources[0].members = unreachable
	waitForError("cannot connect to " + unreachable[0].Address)
	require.NoError(t, os.MkdirAll(first.options.DataDirectory, 0o700))
	require.ErrorContains(t, first.checkNewShardMember(s.ctx, math.MaxInt64/2), "no room")

	// A failed member of a source prevents no addition.
	s.killMembers(0)
	require.NoError(t, beginAddition(s.ctx, s.operator, s.client, store.ShardLayout{}, 1))
	addition, err := s.client.ReadEntry(s.ctx, store.ShardAdditionKey)
	require.NoError(t, err)
	require.Equal(t, store.AdditionCancelable, string(addition.Value))
}
