package store_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// timeoutServer answers every transaction with a server-side timeout.
type timeoutServer struct {
	etcdserverpb.UnimplementedKVServer
	requestCount atomic.Int32
}

func (s *timeoutServer) Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	s.requestCount.Add(1)
	return nil, status.Error(codes.DeadlineExceeded, "timeout")
}

func TestTimedOutGroupIsSentOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, service := grpc.NewServer(), &timeoutServer{}
	etcdserverpb.RegisterKVServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	client, err := store.NewClient(store.ClientOptions{Addresses: []string{listener.Addr().String()}, RequestTimeout: storetest.RequestTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })

	_, err = startCommitter(t, client, store.CommitterOptions{}).Commit(t.Context(), newPut("key", "v"))
	require.ErrorIs(t, err, store.ErrOutcomeUnknown)
	require.EqualValues(t, 1, service.requestCount.Load())
}
