package clusternet

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	// successorSearchDelay is the silence of a stream after which the store may have elected another leader.
	successorSearchDelay  = 2 * LeaderHeartbeatInterval
	successorPollInterval = 50 * time.Millisecond
)

// RegisterLeadershipServer lets a LeaderConnection ask whether the global controller of server leads.
func RegisterLeadershipServer(server *grpc.Server, isLeader func() bool) {
	grpc_health_v1.RegisterHealthServer(server, leadershipServer{isLeader: isLeader})
}

type leadershipServer struct {
	grpc_health_v1.UnimplementedHealthServer
	isLeader func() bool
}

// Check implements grpc_health_v1.HealthServer.
func (s leadershipServer) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if !s.isLeader() {
		return nil, ErrNotLeader
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
}

// SlowLeaderOption makes a unary call of a LeaderConnection wait beyond leaderTimeout, until another replica leads.
// It is for a call with a deadline whose repetition takes as long again, as a write on slow disks does.
type SlowLeaderOption struct{ grpc.EmptyCallOption }

// startAttempt returns the context of a unary call to the replica at index.
func startAttempt(ctx context.Context, replicas []*grpc.ClientConn, index int32, options []grpc.CallOption) (context.Context, context.CancelFunc) {
	if !slices.Contains(options, grpc.CallOption(SlowLeaderOption{})) {
		return context.WithTimeout(ctx, leaderTimeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		if clock.Sleep(ctx, leaderTimeout) {
			findSuccessor(ctx, replicas, index)
		}
	}()
	return ctx, cancel
}

// findSuccessor returns the index of a replica other than silentIndex that leads, or false once ctx has ended.
func findSuccessor(ctx context.Context, replicas []*grpc.ClientConn, silentIndex int32) (leaderIndex int32, isFound bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaderIndexes := make(chan int32, len(replicas))
	for index := range int32(len(replicas)) {
		go func() {
			for isActive := index != silentIndex; isActive; isActive = clock.Sleep(ctx, successorPollInterval) {
				if _, err := grpc_health_v1.NewHealthClient(replicas[index]).Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err == nil {
					leaderIndexes <- index
					return
				}
			}
		}()
	}
	select {
	case leaderIndex = <-leaderIndexes:
		return leaderIndex, true
	case <-ctx.Done():
		return 0, false
	}
}
