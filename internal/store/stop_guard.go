package store

import (
	"context"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
)

// stopGuard refuses requests to a server that has stopped by itself, for example
// after its removal from the cluster. etcd then closes the database but keeps
// serving gRPC, and its handlers panic on the closed database.
type stopGuard struct {
	server atomic.Pointer[etcdserver.EtcdServer]
}

func (g *stopGuard) isStopping() bool {
	server := g.server.Load()
	if server == nil {
		return false
	}
	select {
	case <-server.StoppingNotify():
		return true
	default:
		// A removed member runs for another second, in which its status handler panics.
		return !server.IsMemberExist(server.MemberID())
	}
}

func (g *stopGuard) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	if g.isStopping() {
		return nil, rpctypes.ErrGRPCStopped
	}
	defer func() {
		if g.isStopping() && recover() != nil {
			response, err = nil, rpctypes.ErrGRPCStopped
		}
	}()
	return handler(ctx, request)
}
