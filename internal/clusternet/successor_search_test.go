package clusternet

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// slowLeader answers a call once answerSignal is closed.
type slowLeader struct {
	grpc_health_v1.UnimplementedHealthServer
	answerSignal chan struct{}
}

func (s slowLeader) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	select {
	case <-s.answerSignal:
	case <-ctx.Done():
	}
	return &grpc_health_v1.HealthCheckResponse{}, ctx.Err()
}

func TestCallWaitsForSlowLeaderUntilAnotherReplicaLeads(t *testing.T) {
	for name, expectedIndex := range map[string]int32{"without a successor": 0, "with a successor": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newNetwork := createCluster(t)
			network := newNetwork(pki.RoleGlobalController)
			leader, hasSuccessor := slowLeader{answerSignal: make(chan struct{})}, expectedIndex == 1
			var checkCount atomic.Int32
			other := leadershipServer{isLeader: func() bool {
				// Only a search, which starts after leaderTimeout, asks twice.
				if checkCount.Add(1) == 2 && !hasSuccessor {
					close(leader.answerSignal)
				}
				return hasSuccessor
			}}
			var controllers []config.GlobalController
			for _, service := range []grpc_health_v1.HealthServer{leader, other} {
				listener, server := listenOnFreePort(t, network), network.NewServer(pki.RoleGateway)
				grpc_health_v1.RegisterHealthServer(server, service)
				go func() { _ = server.Serve(listener) }()
				t.Cleanup(server.Stop)
				controllers = append(controllers, config.GlobalController{Address: listener.Addr().String()})
			}
			connection, err := newNetwork(pki.RoleGateway).DialLeader(controllers)
			require.NoError(t, err)
			defer connection.Close()
			_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, SlowLeaderOption{}, grpc.WaitForReady(true))
			require.NoError(t, err)
			require.Equal(t, expectedIndex, connection.leaderIndex.Load())
		})
	}
}
