package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

// mergeInterval is the minimum time between two merged transactions. An idle member does not wait for it.
const mergeInterval = 3 * time.Millisecond

// groupMerger commits the small groups of many committers as one Raft proposal (journal/meeting-shards.md).
// It takes only groups whose guards the barrier replaces: none can falsify a guard of another.
type groupMerger struct {
	mutex sync.Mutex
	// open takes further groups, or is nil.
	open         *mergedTransaction
	lastSendTime time.Time
}

type mergedTransaction struct {
	request   *etcdserverpb.TxnRequest
	byteCount int
	// done is closed after response and err are set.
	done     chan struct{}
	response any
	err      error
}

// sendRequest ignores the end of ctx, because the other groups outlive this caller. etcd has its own timeout.
func (t *mergedTransaction) sendRequest(ctx context.Context, handler grpc.UnaryHandler) {
	defer close(t.done)
	t.err = rpctypes.ErrGRPCStopped // It stays if handler panics: see stopGuard.
	t.response, t.err = handler(context.WithoutCancel(ctx), t.request)
}

func isMergeable(request *etcdserverpb.TxnRequest) bool {
	return len(request.GetCompare()) > 0 && string(request.Compare[0].Key) == BarrierKey && len(request.Success) < commitqueue.MaxGroupOperationCount/2 &&
		!slices.ContainsFunc(request.Success, func(operation *etcdserverpb.RequestOp) bool {
			return operation.GetRequestTxn() != nil || string(operation.GetRequestPut().GetKey()) == BarrierKey
		})
}

func (m *groupMerger) intercept(ctx context.Context, message any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	request, _ := message.(*etcdserverpb.TxnRequest)
	if !isMergeable(request) {
		return handler(ctx, message)
	}
	merged, offset, sendTime := m.addGroup(request)
	if !sendTime.IsZero() {
		time.Sleep(time.Until(sendTime))
		m.closeTransaction(merged)
		merged.sendRequest(ctx, handler)
	}
	<-merged.done
	response, _ := merged.response.(*etcdserverpb.TxnResponse)
	switch {
	case errors.Is(merged.err, rpctypes.ErrGRPCDuplicateKey):
		return handler(ctx, message)
	case merged.err != nil || !response.Succeeded:
		return merged.response, merged.err
	}
	return &etcdserverpb.TxnResponse{Header: response.Header, Succeeded: true, Responses: response.Responses[offset:][:len(request.Success)]}, nil
}

// addGroup returns the index of the first operation of request in merged. If sendTime is not zero, the caller must send merged then.
func (m *groupMerger) addGroup(request *etcdserverpb.TxnRequest) (merged *mergedTransaction, offset int, sendTime time.Time) {
	byteCount := proto.Size(request)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.open == nil || len(m.open.request.Success)+len(request.Success) > commitqueue.MaxGroupOperationCount || m.open.byteCount+byteCount > commitqueue.MaxGroupBytes ||
		!slices.EqualFunc(m.open.request.Compare, request.Compare, func(a, b *etcdserverpb.Compare) bool { return proto.Equal(a, b) }) {
		now := time.Now()
		if sendTime = m.lastSendTime; m.open == nil {
			sendTime = now.Add(max(0, mergeInterval-now.Sub(m.lastSendTime)))
		}
		m.open, m.lastSendTime = &mergedTransaction{request: &etcdserverpb.TxnRequest{Compare: request.Compare, Failure: request.Failure}, done: make(chan struct{})}, sendTime
	}
	offset = len(m.open.request.Success)
	m.open.request.Success, m.open.byteCount = append(m.open.request.Success, request.Success...), m.open.byteCount+byteCount
	return m.open, offset, sendTime
}

func (m *groupMerger) closeTransaction(merged *mergedTransaction) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.open == merged {
		m.open = nil
	}
}
