package store

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
)

// ReadPage returns the first maxKeyCount keys from startKey up to, and excluding, endKey, linearizably.
// Over the network, its cost does not depend on the number of further keys in the range.
func ReadPage(ctx context.Context, member *clientv3.Client, startKey, endKey string, maxKeyCount int64, options ...clientv3.OpOption) ([]*mvccpb.KeyValue, error) {
	response, err := member.Get(ctx, startKey, append(options, clientv3.WithRange(endKey), clientv3.WithLimit(maxKeyCount))...)
	if err != nil {
		return nil, err
	}
	return response.Kvs, nil
}

// interceptLimitedRange serves a read of the newest keys with a limit, and omits RangeResponse.Count.
// To count, etcd visits the whole range while it holds the lock of its index, which stops every commit.
func (g *stopGuard) interceptLimitedRange(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	read, isRange := request.(*etcdserverpb.RangeRequest)
	server := g.server.Load()
	if !isRange || read.Limit == 0 || read.Revision != 0 || server == nil {
		return handler(ctx, request)
	}
	// The read of one key waits until this member has applied every acknowledged write.
	first, err := handler(ctx, &etcdserverpb.RangeRequest{Key: read.Key, CountOnly: true, Serializable: read.Serializable})
	if err != nil {
		return nil, err
	}
	response, _, err := txn.Range(ctx, server.Logger(), server.KV(), read, false)
	if err != nil {
		return nil, err
	}
	revision := response.Header.Revision
	response.Header = first.(*etcdserverpb.RangeResponse).Header
	response.Header.Revision = revision
	return response, nil
}
