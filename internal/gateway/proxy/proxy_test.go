package proxy

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// recorder is both a client's connection and a meeting's upstream. It records each call as a line.
type recorder chan string

func newRecorder() recorder               { return make(recorder, 8) }
func (r recorder) Send(payload []byte)    { r <- string(payload) }
func (r recorder) Close(payload []byte)   { r <- "close " + string(payload) }
func (r recorder) Deliver(payload []byte) { r <- string(payload) }
func (r recorder) Detach()                { r <- "detach" }

func (r recorder) DetachAfterSilence(silence time.Duration) {
	if silence > 0 {
		r <- silence.String()
	}
	r.Detach()
}

// lossyStream discards the received batches while isDropping is set.
type lossyStream struct {
	clusterpb.Gateway_ProxyServer
	isDropping *atomic.Bool
}

func (s lossyStream) Recv() (*clusterpb.ProxyBatch, error) {
	for {
		if batch, err := s.Gateway_ProxyServer.Recv(); err != nil || !s.isDropping.Load() {
			return batch, err
		}
	}
}

type fakeOwner struct {
	clusterpb.UnimplementedGatewayServer
	// isDroppingInput makes a stream receive nothing. The caller then does not learn of its end either.
	isDroppingInput atomic.Bool
	// isSilent makes a stream exchange nothing, like a paused process.
	isSilent        atomic.Bool
	failedPathCount atomic.Int32
	upstream        recorder
	connections     chan meeting.Connection
	lastOpen        atomic.Pointer[clusterpb.ProxyFrame]
}

func (o *fakeOwner) Proxy(stream clusterpb.Gateway_ProxyServer) error {
	if o.isSilent.Load() {
		<-stream.Context().Done()
		return nil
	}
	defer func() {
		if o.isDroppingInput.Load() {
			<-stream.Context().Done()
		}
	}()
	return Serve(stream.Context(), lossyStream{stream, &o.isDroppingInput}, func(ctx context.Context, connection meeting.Connection, open *clusterpb.ProxyFrame) Upstream {
		o.lastOpen.Store(open)
		if string(open.Payload) == "queued" {
			<-ctx.Done()
			o.upstream <- "cancelled"
		}
		if string(open.Payload) != "owned" {
			return nil
		}
		o.connections <- connection
		return o.upstream
	})
}

var ownerNode = &clusterpb.Node{Incarnation: 1}

func runWithOwner(t *testing.T, test func(*testing.T, *Pool, *fakeOwner)) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		owner := &fakeOwner{upstream: newRecorder(), connections: make(chan meeting.Connection, 8)}
		clusterpb.RegisterGatewayServer(server, owner)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		pool := NewPool("edge", func(string) (*grpc.ClientConn, error) {
			return grpc.NewClient("passthrough:///owner", grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		}, func(lease.Path) { owner.failedPathCount.Add(1) }, slog.New(slog.DiscardHandler))
		defer pool.RetainLinks(nil)
		test(t, pool, owner)
	})
}

func TestMessagesAndClosesCrossInBothDirections(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		_, err := pool.Open(t.Context(), ownerNode, nil, newRecorder(), []byte("not owned"), 0)
		require.ErrorIs(t, err, ErrRejected)
		first, second := newRecorder(), newRecorder()
		firstUpstream, err := pool.Open(t.Context(), ownerNode, nil, first, []byte("owned"), 0)
		require.NoError(t, err)
		_, err = pool.Open(t.Context(), ownerNode, nil, second, []byte("owned"), 0)
		require.NoError(t, err)
		firstConnection, secondConnection := <-owner.connections, <-owner.connections

		time.Sleep(time.Minute)
		require.Zero(t, owner.failedPathCount.Load())
		firstUpstream.Deliver([]byte("request"))
		require.Equal(t, "request", <-owner.upstream)
		firstConnection.Send([]byte("answer"))
		secondConnection.Close([]byte("reason"))
		require.Equal(t, []string{"answer", "close reason"}, []string{<-first, <-second})
		firstUpstream.Detach()
		require.Equal(t, "detach", <-owner.upstream)
	})
}

func TestOwnerReceivesTheSelectedAssignmentAndItsEpoch(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		_, err := pool.Open(t.Context(), ownerNode, &clusterpb.Assignment{MeetingId: "math", Epoch: 7}, newRecorder(), []byte("owned"), 0)
		require.NoError(t, err)
		require.Equal(t, "math", owner.lastOpen.Load().AssignmentKey)
		require.EqualValues(t, 7, owner.lastOpen.Load().AssignmentEpoch)
	})
}

func TestOwnerCancelsTheJoinOfAConnectionThatHasEnded(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pool.Open(ctx, ownerNode, nil, newRecorder(), []byte("queued"), 0)
		require.ErrorIs(t, err, ErrUnanswered)
		time.Sleep(time.Second)
		require.Len(t, owner.upstream, 1)
	})
}

func TestOwnerLearnsSilenceOfLostClient(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		upstream, err := pool.Open(t.Context(), ownerNode, nil, newRecorder(), []byte("owned"), 0)
		require.NoError(t, err)
		upstream.DetachAfterSilence(18 * time.Second)
		require.Equal(t, "18s", <-owner.upstream)
	})
}

func TestEndOfStreamClosesClientsAtBothEnds(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		client := newRecorder()
		_, err := pool.Open(t.Context(), ownerNode, nil, client, []byte("owned"), 0)
		require.NoError(t, err)
		pool.RetainLinks(nil)
		require.Contains(t, <-client, `close {"error":{"code":"outcome_unknown"`)
		require.Equal(t, "detach", <-owner.upstream)
	})
}

func TestSilentOwnerLeavesOutcomeUnknownAndConnectionOpen(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		owner.isSilent.Store(true)
		client := newRecorder()
		_, err := pool.Open(t.Context(), ownerNode, nil, client, []byte("owned"), 0)
		require.ErrorIs(t, err, ErrUnanswered)
		require.Empty(t, client)
		require.Positive(t, owner.failedPathCount.Load())
		owner.isSilent.Store(false)
		_, err = pool.Open(t.Context(), ownerNode, nil, client, []byte("owned"), 0)
		require.NoError(t, err)
	})
}

func TestBroadcastBecomesOneFrame(t *testing.T) {
	e, payload := newEndpoint(t.Context(), func() {}), []byte("delta")
	for connectionID := range uint64(3) {
		e.queueFrame(clusterpb.ProxyFrame_KIND_MESSAGE, connectionID, payload)
	}
	e.queueFrame(clusterpb.ProxyFrame_KIND_MESSAGE, 0, []byte("other"))
	frames := e.queue.buildBatches()[0].Frames
	require.Len(t, frames, 2)
	require.Equal(t, []uint64{0, 1, 2}, frames[0].ConnectionIds)
}
