package forwarderlink

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// breakingRequestID makes echoForwarder end the stream, and resetMarker is how recorder reports that.
	breakingRequestID = 99
	resetMarker       = 0
)

type echoForwarder struct {
	clusterpb.UnimplementedForwarderServer
}

func (echoForwarder) Control(stream clusterpb.Forwarder_ControlServer) error {
	for {
		batch, err := stream.Recv()
		for _, command := range batch.GetCommands() {
			if command.RequestId == breakingRequestID {
				return nil
			}
			err = stream.Send(&clusterpb.EventBatch{Events: []*clusterpb.Event{{MeetingId: command.MeetingId, RequestId: command.RequestId}}})
		}
		if err != nil {
			return err
		}
	}
}

type recorder chan uint64

func (r recorder) HandleForwarderEvents(_ uint64, events ...*clusterpb.Event) {
	for _, event := range events {
		r <- event.RequestId
	}
}

func (r recorder) HandleStreamReset(uint64) { r <- resetMarker }

func TestMeetingsShareStreamAndLearnOfItsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		clusterpb.RegisterForwarderServer(server, echoForwarder{})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		failedPaths := make(chan lease.Path, 8)
		pool := NewPool(func(string) (*grpc.ClientConn, error) {
			return grpc.NewClient("passthrough:///forwarder", grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		}, func(path lease.Path) { failedPaths <- path }, slog.New(slog.DiscardHandler))
		defer pool.Close()

		forwarder, mathEvents, artEvents := &clusterpb.Node{Incarnation: 1}, make(recorder, 8), make(recorder, 8)
		math, art := pool.OpenChannel(forwarder, "math", mathEvents), pool.OpenChannel(forwarder, "art", artEvents)
		math.Send(&clusterpb.Command{MeetingId: "math", RequestId: 1})
		art.Send(&clusterpb.Command{MeetingId: "art", RequestId: 2})
		art.Send(&clusterpb.Command{MeetingId: "art", RequestId: breakingRequestID})
		require.Equal(t, []uint64{1, resetMarker, 2, resetMarker}, []uint64{<-mathEvents, <-mathEvents, <-artEvents, <-artEvents})

		math.Send(&clusterpb.Command{MeetingId: "math", RequestId: 3})
		math.Resume()
		math.Send(&clusterpb.Command{MeetingId: "math", RequestId: 4})
		require.Equal(t, uint64(4), <-mathEvents, "commands before Resume are discarded")

		require.Empty(t, failedPaths, "the forwarder has ended only a stream")
		server.Stop()
		require.Equal(t, lease.Path{Kind: lease.PathRefused, Target: 1}, <-failedPaths)

		math.Close()
		time.Sleep(2 * idleTimeout)
		pool.CloseIdleLinks()
		require.Len(t, pool.links, 1)
		art.Close()
		time.Sleep(2 * idleTimeout)
		pool.CloseIdleLinks()
		require.Empty(t, pool.links)
	})
}
