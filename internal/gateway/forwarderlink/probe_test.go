package forwarderlink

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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasetest"
)

// startSlowForwarder returns a pool whose forwarders answer commands at once, and probes after probeDelay.
func startSlowForwarder(t *testing.T, probeDelay *atomic.Int64, reportFailedPath func(lease.Path)) *Pool {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		clock.Sleep(stream.Context(), time.Duration(probeDelay.Load()))
		return status.Error(codes.Unimplemented, "no health service")
	}))
	clusterpb.RegisterForwarderServer(server, echoForwarder{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	pool := NewPool(func(string) (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///forwarder", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	}, reportFailedPath, slog.New(slog.DiscardHandler))
	t.Cleanup(pool.Close)
	return pool
}

func TestLateAnswersToProbesAreNoLastingFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeDelay atomic.Int64
		probeDelay.Store(int64(1200 * time.Millisecond))
		reportTimes := make(chan time.Time, 1000)
		pool := startSlowForwarder(t, &probeDelay, func(lease.Path) { reportTimes <- time.Now() })
		pool.SetProbeTargets([]*clusterpb.Node{{Incarnation: 1}})
		time.Sleep(time.Minute)
		require.Less(t, leasetest.MeasureLongestFailure(reportTimes), time.Second)

		probeDelay.Store(int64(time.Hour))
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, leasetest.MeasureLongestFailure(reportTimes), 5*time.Second)
	})
}

func TestLateAnswersToCommandsAreNoLastingFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, events := startSlowForwarder(t, new(atomic.Int64), func(lease.Path) {}), make(recorder, 1)
		channel := pool.OpenChannel(&clusterpb.Node{Incarnation: 1}, "math", events)
		measureFailure := func(kind lease.PathKind, silenceDuration time.Duration) time.Duration {
			reportTimes := make(chan time.Time, 1000)
			for range 10 {
				channel.Send(&clusterpb.Command{MeetingId: "math", RequestId: 1})
				<-events
				for range silenceDuration / probeInterval {
					if time.Sleep(probeInterval); pool.AllowReport(lease.Path{Kind: kind, Target: 1}) {
						reportTimes <- time.Now()
					}
				}
			}
			return leasetest.MeasureLongestFailure(reportTimes)
		}
		require.Less(t, measureFailure(lease.PathControl, time.Second), time.Second)
		require.GreaterOrEqual(t, measureFailure(lease.PathControl, 6*time.Second), 3*time.Second)
		require.GreaterOrEqual(t, measureFailure(lease.PathEnforcement, time.Second), 5*time.Second, "an unconfirmed mute")
	})
}
