package globalcontroller

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	maxRequestIDBytes = 128
	// maxScheduleListBytes ends a response. It exceeds a page of schedules with long titles and short policies.
	maxScheduleListBytes = 1 << 20
)

var errNotLeader = clusternet.ErrNotLeader

// getTerm authorizes the caller and returns the current term.
func (r *replica) getTerm(ctx context.Context, allowedRoles ...pki.Role) (*term, error) {
	if err := clusternet.RequireCallerRole(ctx, allowedRoles...); err != nil {
		return nil, err
	}
	if current := r.term.Load(); current != nil {
		return current, nil
	}
	return nil, errNotLeader
}

// getServingTerm is getTerm for the calls that read or change assignments.
func (r *replica) getServingTerm(ctx context.Context, allowedRoles ...pki.Role) (*term, error) {
	current, err := r.getTerm(ctx, allowedRoles...)
	if err == nil && current.restoreHold.Load() != nil {
		return nil, clusternet.ErrRestoreHold
	}
	return current, err
}

// callLeader passes a request to the core and waits for its reply.
func callLeader[Response any](ctx context.Context, self *replica, allowedRoles []pki.Role,
	call func(now time.Duration, leader *core.Leader, reply func(*Response, error)),
) (*Response, error) {
	current, err := self.getServingTerm(ctx, allowedRoles...)
	if err != nil {
		return nil, err
	}
	return callTerm(ctx, current, call)
}

// callTerm is callLeader for an authorized caller.
func callTerm[Response any](ctx context.Context, current *term, call func(now time.Duration, leader *core.Leader, reply func(*Response, error))) (*Response, error) {
	type outcome struct {
		response *Response
		err      error
	}
	outcomes := make(chan outcome, 1)
	current.update(func(now time.Duration) {
		// A backlog of abandoned calls would keep the mutex busy until the next callers have timed out too.
		if ctx.Err() == nil {
			call(now, current.leader, func(response *Response, err error) { outcomes <- outcome{response, err} })
		}
	})
	select {
	case received := <-outcomes:
		// An assignment needs no confirmation: its epochs reveal that it is stale, and callers repeat a refused request.
		if _, isAssignment := any(received.response).(*clusterpb.AssignmentResponse); (!isAssignment || received.err != nil) && current.confirmLeadership(ctx) != nil {
			return nil, errNotLeader
		}
		return received.response, convertError(received.err)
	case <-current.ctx.Done():
		return nil, errNotLeader
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

func convertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, core.ErrNotFound):
		return status.Error(codes.NotFound, err.Error())
	case errors.Is(err, core.ErrShardUnavailable):
		return clusternet.ErrShardUnavailable
	case errors.Is(err, core.ErrOverloaded):
		return status.Error(codes.ResourceExhausted, err.Error())
	case errors.Is(err, core.ErrStaleEpoch):
		return status.Error(codes.Aborted, err.Error())
	default:
		return status.Error(codes.InvalidArgument, err.Error())
	}
}

// The roles that may call each method.
var (
	forwarderRoles = []pki.Role{pki.RoleForwarder}
	gatewayRoles   = []pki.Role{pki.RoleGateway}
	// apiRoles includes gateways, which serve the operator's HTTP API.
	apiRoles  = []pki.Role{pki.RoleGateway, pki.RoleOperator}
	nodeRoles = []pki.Role{pki.RoleGateway, pki.RoleForwarder}
)

func (r *replica) RegisterNode(ctx context.Context, request *clusterpb.RegisterNodeRequest) (*clusterpb.RegisterNodeResponse, error) {
	role := pki.RoleForwarder
	if request.Node.GetRole() == clusterpb.NodeRole_NODE_ROLE_GATEWAY {
		role = pki.RoleGateway
	}
	current, err := r.getTerm(ctx, role)
	if err != nil {
		return nil, err
	}
	if incarnation := request.LeasedIncarnation; incarnation != 0 {
		current.update(func(time.Duration) { current.leader.ConfirmLease(incarnation) })
		return &clusterpb.RegisterNodeResponse{Incarnation: incarnation}, nil
	}
	if err := core.ValidateRegistration(request.Node); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if r.environment.GetTopology().FindZone(request.Node.Zone) == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "the stored topology has no zone %q; galemeet cluster apply adds it", request.Node.Zone)
	}
	if length := len(request.RequestId); length == 0 || length > maxRequestIDBytes {
		return nil, status.Errorf(codes.InvalidArgument, "request_id has %d bytes; expected 1 to %d", length, maxRequestIDBytes)
	}
	incarnation, err := (*registry)(current).register(request)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "commit the registration: %v", err)
	}
	return &clusterpb.RegisterNodeResponse{Incarnation: incarnation}, nil
}

type assignmentReply = func(*clusterpb.AssignmentResponse, error)

func (r *replica) ResolveMeeting(ctx context.Context, request *clusterpb.ResolveMeetingRequest) (*clusterpb.AssignmentResponse, error) {
	allowedRoles := gatewayRoles
	if request.LookupOnly {
		allowedRoles = apiRoles
	}
	if request.IsTeacher {
		if err := r.reportRosterHeads(ctx, allowedRoles, func(leader *core.Leader) []string { return leader.ListTerminableKeys(request.MeetingId) }); err != nil {
			return nil, err
		}
	}
	current, err := r.getServingTerm(ctx, allowedRoles...)
	if err != nil {
		return nil, err
	}
	response, err := callTerm(ctx, current, func(now time.Duration, leader *core.Leader, reply assignmentReply) {
		leader.SetWallTime(time.Now())
		leader.ResolveMeeting(now, request, reply)
	})
	if isSubstituteLesson(request, response) && current.confirmLeadership(ctx) != nil {
		return nil, errNotLeader
	}
	r.metrics.countRefusal("new_meeting", response)
	return response, err
}

func (r *replica) ExtendAssignment(ctx context.Context, request *clusterpb.ExtendAssignmentRequest) (*clusterpb.AssignmentResponse, error) {
	response, err := callLeader(ctx, r, gatewayRoles, func(now time.Duration, leader *core.Leader, reply assignmentReply) {
		leader.ExtendAssignment(now, request, reply)
	})
	r.metrics.countRefusal("extension", response)
	return response, err
}

func (r *replica) ConfirmStopped(ctx context.Context, request *clusterpb.ConfirmStoppedRequest) (*clusterpb.AssignmentResponse, error) {
	return callLeader(ctx, r, gatewayRoles, func(now time.Duration, leader *core.Leader, reply assignmentReply) {
		leader.ConfirmStopped(now, request, reply)
	})
}

func (r *replica) EndMeeting(ctx context.Context, request *clusterpb.EndMeetingRequest) (*clusterpb.EndMeetingResponse, error) {
	if err := r.reportRosterHeads(ctx, gatewayRoles, func(leader *core.Leader) []string { return leader.ListTerminableKeys(request.MeetingId) }); err != nil {
		return nil, err
	}
	return callLeader(ctx, r, gatewayRoles, func(_ time.Duration, leader *core.Leader, reply func(*clusterpb.EndMeetingResponse, error)) {
		leader.EndMeeting(request, func(err error) { reply(&clusterpb.EndMeetingResponse{}, err) })
	})
}

func (r *replica) WatchAssignments(request *clusterpb.WatchAssignmentsRequest, stream grpc.ServerStreamingServer[clusterpb.AssignmentUpdate]) error {
	current, err := r.getTerm(stream.Context(), gatewayRoles...)
	// A gateway of the new generation owns nothing during a restore hold. Without a stream, it would consider itself cut off.
	if err == nil && store.GetGeneration(request.GatewayIncarnation) < store.GetGeneration(current.epoch) {
		current, err = r.getServingTerm(stream.Context(), gatewayRoles...)
	}
	if err != nil {
		return err
	}
	return current.streamAssignments(request.GatewayIncarnation, stream)
}

func (r *replica) DrainIncarnation(ctx context.Context, request *clusterpb.DrainIncarnationRequest) (*clusterpb.DrainIncarnationResponse, error) {
	return callLeader(ctx, r, nodeRoles, func(now time.Duration, leader *core.Leader, reply func(*clusterpb.DrainIncarnationResponse, error)) {
		leader.DrainIncarnation(now, request.Incarnation)
		reply(&clusterpb.DrainIncarnationResponse{}, nil)
	})
}

func (r *replica) RequestRelief(ctx context.Context, request *clusterpb.RequestReliefRequest) (*clusterpb.RequestReliefResponse, error) {
	return callLeader(ctx, r, forwarderRoles, func(now time.Duration, leader *core.Leader, reply func(*clusterpb.RequestReliefResponse, error)) {
		leader.RelieveForwarder(now, request.Load)
		reply(&clusterpb.RequestReliefResponse{}, nil)
	})
}

func (r *replica) SetDrain(ctx context.Context, request *clusterpb.SetDrainRequest) (*clusterpb.SetDrainResponse, error) {
	target := core.DrainTarget{NodeName: request.Target.GetNodeName(), Zone: request.Target.GetZone()}
	return callLeaderInOrder[clusterpb.SetDrainResponse](ctx, r, request.Ticket, []writeTarget{{drain: target}}, func(leader *core.Leader, reply func(error)) {
		leader.SetDrain(target, request.Draining, reply)
	})
}

func (r *replica) SetSchedule(ctx context.Context, request *clusterpb.SetScheduleRequest) (*clusterpb.SetScheduleResponse, error) {
	if err := r.reportRosterHeads(ctx, apiRoles, func(leader *core.Leader) []string { return leader.ListRosterKeys(request) }); err != nil {
		return nil, err
	}
	response, err := callLeaderInOrder[clusterpb.SetScheduleResponse](ctx, r, request.Ticket, listScheduleTargets(request), func(leader *core.Leader, reply func(error)) {
		leader.SetSchedule(time.Now(), request, reply)
	})
	if err == nil {
		response.Schedules = request.Schedules
	}
	return response, err
}

func (r *replica) GetSchedule(ctx context.Context, request *clusterpb.GetScheduleRequest) (*clusterpb.Schedule, error) {
	return callLeader(ctx, r, apiRoles, func(_ time.Duration, leader *core.Leader, reply func(*clusterpb.Schedule, error)) {
		reply(leader.GetSchedule(request.MeetingId, request.LessonId))
	})
}

func (r *replica) GetOnDemandLessons(ctx context.Context, request *clusterpb.GetOnDemandLessonsRequest) (*clusterpb.GetOnDemandLessonsResponse, error) {
	if err := r.reportRosterHeads(ctx, apiRoles, func(leader *core.Leader) []string { return leader.ListTerminableKeys(request.MeetingIds...) }); err != nil {
		return nil, err
	}
	return callLeader(ctx, r, apiRoles, func(_ time.Duration, leader *core.Leader, reply func(*clusterpb.GetOnDemandLessonsResponse, error)) {
		reply(leader.GetOnDemandLessons(request), nil)
	})
}

func (r *replica) ListSchedules(ctx context.Context, request *clusterpb.ListSchedulesRequest) (*clusterpb.ListSchedulesResponse, error) {
	current, err := r.getServingTerm(ctx, apiRoles...)
	if err != nil {
		return nil, err
	}
	response, err := current.searchSchedules(ctx, request)
	if err != nil {
		return nil, err
	}
	if current.confirmLeadership(ctx) != nil {
		return nil, errNotLeader
	}
	return response, nil
}

// searchSchedules reads a snapshot outside of t.mutex. A request with a prefix may read all schedules,
// so such requests run one at a time, and use at most one core. The prefixes take turns.
func (t *term) searchSchedules(ctx context.Context, request *clusterpb.ListSchedulesRequest) (*clusterpb.ListSchedulesResponse, error) {
	if request.MeetingIdPrefix != "" {
		releaseSlot, err := t.scheduleSearchSlots.AcquireSlot(ctx, request.MeetingIdPrefix)
		if err != nil {
			return nil, status.FromContextError(err).Err()
		}
		defer releaseSlot()
	}
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	var snapshot timetable.ShardedIndex
	err := errNotLeader
	t.update(func(time.Duration) {
		snapshot, err = t.leader.SnapshotSchedules(), convertError(t.leader.RequireLoaded(request.MeetingId))
	})
	if err != nil {
		return nil, err
	}
	response, byteCount := &clusterpb.ListSchedulesResponse{}, 0
	for schedule := range snapshot.ScanListed(request) {
		if response.IsTruncated = byteCount >= maxScheduleListBytes; response.IsTruncated {
			break
		}
		response.Schedules, byteCount = append(response.Schedules, schedule), byteCount+proto.Size(schedule)
	}
	return response, nil
}

func (r *replica) ListMeetings(ctx context.Context, request *clusterpb.ListMeetingsRequest) (*clusterpb.ListMeetingsResponse, error) {
	return callLeader(ctx, r, apiRoles, func(now time.Duration, leader *core.Leader, reply func(*clusterpb.ListMeetingsResponse, error)) {
		leader.RunAfterRestoration(now, func(time.Duration) {
			reply(&clusterpb.ListMeetingsResponse{Meetings: leader.ListMeetings(request)}, leader.RequireLoaded(""))
		})
	})
}

func (r *replica) GetStatus(ctx context.Context, request *clusterpb.GetStatusRequest) (*clusterpb.ClusterStatus, error) {
	current, err := r.getTerm(ctx, apiRoles...)
	if err != nil {
		return nil, err
	}
	if response := current.getStatus(request.IncludeMeetings); response != nil && current.confirmLeadership(ctx) == nil {
		return response, nil
	}
	return nil, errNotLeader
}

// getStatus returns nil if the term has ended.
func (t *term) getStatus(includeMeetings bool) (response *clusterpb.ClusterStatus) {
	t.waitForRestoration(t.ctx)
	t.update(func(time.Duration) {
		response = t.leader.GetStatus(includeMeetings)
		response.Leader, response.LeaderEpoch, response.LeaderVersion = t.replica.environment.Name, t.epoch, t.replica.environment.Version
		if t.isAddingShard.Load() {
			response.Shards[len(response.Shards)-1].State = core.ShardStateAdding
		}
		response.Events = slices.Clone(t.events)
	})
	return response
}
