package store

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
)

// readGuard refuses each read during which a verifiedBackend has found a corrupt revision, because that cannot tell for
// which request. The member keeps its vote, which a quorum may need, until a checkpoint stops it.
type readGuard struct {
	logger           *slog.Logger
	corruptReadCount atomic.Uint64
	warnings         rate.Sometimes
}

func newReadGuard(logger *slog.Logger) *readGuard {
	return &readGuard{logger: logger, warnings: rate.Sometimes{Interval: 10 * time.Second}}
}

func (g *readGuard) reportCorruption(err error) {
	g.corruptReadCount.Add(1)
	g.warnings.Do(func() {
		g.logger.Error("store member refuses a read; its next start replaces its database", "error", err)
	})
}

func guardRead[Response any](g *readGuard, request any, read func() (Response, error)) (none Response, _ error) {
	previousCount := g.corruptReadCount.Load()
	response, err := read()
	transaction, isTransaction := request.(*etcdserverpb.TxnRequest)
	_, isRange := request.(*etcdserverpb.RangeRequest)
	if g.corruptReadCount.Load() != previousCount && (isRange || isTransaction && txn.IsTxnReadonly(transaction)) {
		return none, rpctypes.ErrGRPCCorrupt
	}
	return response, err
}

func (g *readGuard) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	return guardRead(g, request, func() (any, error) { return handler(ctx, request) })
}

// newInProcessClient is v3client.New with the check of intercept.
func (g *readGuard) newInProcessClient(server *etcdserver.EtcdServer) *clientv3.Client {
	client := v3client.New(server)
	client.KV = clientv3.NewKVFromKVClient(guardedKVClient{adapter.KvServerToKvClient(v3rpc.NewQuotaKVServer(server)), g}, client)
	return client
}

type guardedKVClient struct {
	etcdserverpb.KVClient
	guard *readGuard
}

func (c guardedKVClient) Range(ctx context.Context, request *etcdserverpb.RangeRequest, options ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	return guardRead(c.guard, request, func() (*etcdserverpb.RangeResponse, error) { return c.KVClient.Range(ctx, request, options...) })
}

func (c guardedKVClient) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	return guardRead(c.guard, request, func() (*etcdserverpb.TxnResponse, error) { return c.KVClient.Txn(ctx, request, options...) })
}
