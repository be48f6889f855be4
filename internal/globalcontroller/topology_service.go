package globalcontroller

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// lostProbeTimeout leaves half of a caller's timeout for the commit.
const lostProbeTimeout = 500 * time.Millisecond

func (r *replica) registerTopologyServices(server *grpc.Server) {
	r.environment.RegisterTopologySource(server)
	clusterpb.RegisterTopologyEditorServer(server, topologyService{replica: r})
}

// topologyService also serves during a restore hold, which may wait for a lost zone.
type topologyService struct {
	clusterpb.UnimplementedTopologyEditorServer
	replica *replica
}

func (s topologyService) GetTopologyProgress(ctx context.Context, _ *clusterpb.GetTopologyProgressRequest) (*clusterpb.TopologyProgress, error) {
	current, err := s.replica.getTerm(ctx, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	progress := &clusterpb.TopologyProgress{Topology: s.replica.environment.GetTopology().EncodeRecord()}
	if reasons := current.topology.waitReasons.Load(); reasons != nil && *reasons != nil {
		progress.WaitReasons = strings.Split((*reasons).Error(), "\n")
	}
	if current.confirmLeadership(ctx) != nil {
		return nil, errNotLeader
	}
	return progress, nil
}

func (s topologyService) SetTargetTopology(ctx context.Context, request *clusterpb.SetTargetTopologyRequest) (*clusterpb.TopologyProgress, error) {
	current, err := s.replica.getTerm(ctx, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	stored := s.replica.environment.GetTopology()
	requested, err := config.DecodeTopology(request.Target)
	var next *config.StoredTopology
	if err == nil {
		next, err = stored.WithTarget(&requested.Topology, request.LostNames)
	}
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	next.AddUnconfirmedGroups(requested.UnconfirmedGroups)
	probeContext, cancel := context.WithTimeout(ctx, lostProbeTimeout)
	defer cancel()
	if err := s.replica.environment.CheckStopped(probeContext, next.LostControllers); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	isAccepted := hasEqualChange(next, stored) || requested.Version == stored.Version && current.topology.commitTopology(*next)
	// An earlier attempt of this request, which has timed out at the caller, may have committed since stored was read.
	if !isAccepted && !hasEqualChange(next, s.replica.environment.GetTopology()) {
		if current.ctx.Err() != nil {
			return nil, errNotLeader
		}
		return nil, status.Error(codes.Aborted, "the topology has changed since the plan was shown; run the command again")
	}
	return s.GetTopologyProgress(ctx, nil)
}

// hasEqualChange reports whether stored already has the target, lost controllers and changing groups of next.
func hasEqualChange(next, stored *config.StoredTopology) bool {
	return reflect.DeepEqual(next.Target, stored.Target) && slices.Equal(next.LostControllers, stored.LostControllers) &&
		slices.Equal(next.ListChangingGroups(), stored.ListChangingGroups())
}
