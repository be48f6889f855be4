package globalcontroller

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// reportRosterHeads gives the core the stored heads of the assignments that listKeys returns.
func (r *replica) reportRosterHeads(ctx context.Context, allowedRoles []pki.Role, listKeys func(*core.Leader) []string) error {
	t, err := r.getServingTerm(ctx, allowedRoles...)
	if err != nil {
		return err
	}
	var keys []string
	t.update(func(time.Duration) { keys = listKeys(t.leader) })
	if len(keys) == 0 {
		return nil
	}
	keysByShard := map[int][]string{}
	for _, key := range keys {
		shardNumber := sharding.SelectShard(key, len(t.shardRecords))
		keysByShard[shardNumber] = append(keysByShard[shardNumber], key)
	}
	heads := map[string]*clusterpb.RosterHeadRecord{}
	for shardNumber, shardKeys := range keysByShard {
		if err := t.readRosterHeads(ctx, shardNumber, shardKeys, heads); err != nil {
			return err
		}
	}
	_, err = callTerm(ctx, t, func(_ time.Duration, leader *core.Leader, reply func(*struct{}, error)) {
		leader.SetRosterHeads(heads, func() { reply(nil, nil) })
	})
	return err
}

// readRosterHeads adds the head of each of keys to heads.
func (t *term) readRosterHeads(ctx context.Context, shardNumber int, keys []string, heads map[string]*clusterpb.RosterHeadRecord) error {
	reads := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		reads[index] = clientv3.OpGet(store.GetRosterPrefix(key) + store.RosterHeadSuffix)
	}
	var response *clientv3.TxnResponse
	err := t.replica.shards.GetClient(shardNumber).Attempt(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		response, err = member.Txn(ctx).Then(reads...).Commit()
		return err
	})
	if err != nil && shardNumber == sharding.GlobalGroup {
		return errNotLeader
	} else if err != nil {
		return clusternet.ErrShardUnavailable
	}
	for index, key := range keys {
		heads[key] = &clusterpb.RosterHeadRecord{}
		for _, pair := range response.Responses[index].GetResponseRange().Kvs {
			if err := store.DecodeRecord(pair.Value, heads[key]); err != nil {
				return status.Errorf(codes.Internal, "store key %q: %v", pair.Key, err)
			}
			// An owner stores Revived only after it has loaded the restored roster.
			heads[key].Revived = heads[key].Revived || heads[key].Generation != store.GetGeneration(t.epoch)
		}
	}
	return nil
}
