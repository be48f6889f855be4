package storetest

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// AddFirstShard starts an empty shard 1, and freezes the meetings of the group that global reaches. It copies none of them.
func AddFirstShard(t testing.TB, global *store.Client) *store.Member {
	t.Helper()
	shard := StartMember(t)
	putRecord := func(client *store.Client, key string, record proto.Message) uint64 {
		committer := store.NewCommitter(client, store.CommitterOptions{})
		defer committer.Close()
		value, err := store.EncodeRecord(record)
		require.NoError(t, err)
		result, err := committer.Commit(t.Context(), store.Transaction{Operations: []clientv3.Op{clientv3.OpPut(key, value)}, RaisesBarrier: true})
		require.NoError(t, err)
		return result.Version
	}
	record := &clusterpb.ShardRecord{ClientAddresses: []string{shard.GetClientAddress()}}
	putRecord(shard.GetClient(), store.GetShardKey(1), record)
	putRecord(shard.GetClient(), store.ShardOriginKey, &clusterpb.ShardOrigin{Number: 1, SourceVersions: []uint64{putRecord(global, store.GetShardKey(1), record)}})
	return shard
}
