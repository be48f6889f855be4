package gateway

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	// resolveTimeout lets a call pass over one replica that does not answer.
	resolveTimeout = 2 * time.Second
	// routeLifetime covers a lesson, so that members can resume while no global controller is up.
	routeLifetime = time.Hour
	// maxCreationCount limits the concurrent calls that may create a meeting on one shard. At 20 ms per
	// call it allows ten times the rate of the hourly peak.
	maxCreationCount = 512
)

var (
	errMeetingNotFound = errors.New("the meeting has no assignment")
	errTooManyMeetings = &signaling.Error{Code: signaling.CodeOverloaded, Message: "too many meetings are starting"}
)

// resolver finds the owners of meetings. It is safe for concurrent use.
type resolver struct {
	leader      clusterpb.GlobalControllerClient
	lookups     lookupBatcher
	calls       singleflight.Group
	selectShard func(lessonKey string) int
	// creationCounts is indexed by shard number.
	creationCounts [sharding.MaxShardCount + 1]atomic.Int32

	mutex sync.Mutex
	// routes has the last known owners of assignments that other gateways own, by assignment key. A meeting ID
	// also stands for the lesson of the last join that named none.
	routes map[string]route
}

type route struct {
	owner      *clusterpb.Node
	expiryTime time.Time
}

func newResolver(leader clusterpb.GlobalControllerClient, selectShard func(lessonKey string) int) *resolver {
	return &resolver{leader: leader, lookups: lookupBatcher{leader: leader}, selectShard: selectShard, routes: map[string]route{}}
}

// resolveMeeting asks the global leader. Concurrent requests about one meeting share their calls.
// The error is errMeetingNotFound, a *signaling.Error for a refusal, or a failure to reach the leader.
func (r *resolver) resolveMeeting(ctx context.Context, request *clusterpb.ResolveMeetingRequest) (*clusterpb.AssignmentResponse, error) {
	key := request.MeetingId
	if request.ResolveLesson {
		key += "/lesson/" + strconv.FormatInt(request.LessonId, 10)
	}
	if request.LookupOnly {
		key += "/lookup"
	}
	if request.NeedsSession {
		key += "/session"
	}
	if request.IsTeacher {
		key += "/teacher"
	}
	if request.SilentForwarder != 0 {
		key += "/silent/" + strconv.FormatUint(request.SilentForwarder, 10) + "/" + request.SilentParticipantId
	}
	response, isOwnCall, err := r.shareCall(ctx, key, request)
	if !isOwnCall && lacksNamedLesson(request, response, err) {
		// The shared call may precede an import that was acknowledged before request. Any next call starts after request.
		response, _, err = r.shareCall(ctx, key, request)
	}
	return response, err
}

// shareCall returns the result of the call in flight with key. If there is none, it starts one, and isOwnCall is true.
func (r *resolver) shareCall(ctx context.Context, key string, request *clusterpb.ResolveMeetingRequest) (response *clusterpb.AssignmentResponse, isOwnCall bool, err error) {
	hasCalled := false
	select {
	case result := <-r.calls.DoChan(key, func() (any, error) {
		hasCalled = true
		return r.callLeader(request)
	}):
		return result.Val.(*clusterpb.AssignmentResponse), hasCalled, result.Err
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}

// lacksNamedLesson reports whether request is for a new session in a named lesson, and its result is not that lesson's assignment.
// The owner cannot detect that such a result is outdated.
func lacksNamedLesson(request *clusterpb.ResolveMeetingRequest, response *clusterpb.AssignmentResponse, err error) bool {
	return request.LessonId != 0 && !request.LookupOnly &&
		(errors.Is(err, errMeetingNotFound) || err == nil && response.GetAssignment().MeetingId != lesson.FormatKey(request.MeetingId, request.LessonId))
}

func (r *resolver) callLeader(request *clusterpb.ResolveMeetingRequest) (response *clusterpb.AssignmentResponse, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	if request.LookupOnly {
		response, err = r.lookups.lookUpMeeting(ctx, request)
	} else {
		creationCount := &r.creationCounts[r.selectShard(request.MeetingId)]
		defer creationCount.Add(-1)
		if creationCount.Add(1) > maxCreationCount {
			return nil, errTooManyMeetings
		}
		response, err = r.leader.ResolveMeeting(ctx, request)
	}
	switch {
	case status.Code(err) == codes.NotFound:
		return nil, errMeetingNotFound
	case status.Code(err) == codes.InvalidArgument:
		return nil, &signaling.Error{Code: signaling.CodeInvalidRequest, Message: status.Convert(err).Message()}
	case err != nil:
		return nil, err
	case response.GetRefusal() != nil:
		return nil, forwarding.ConvertRefusal(response.GetRefusal())
	case response.GetAssignment().GetOwner() == nil:
		return nil, errors.New("the meeting has no owner gateway")
	}
	return response, nil
}

// findRoute returns the probable owner for a join that names lessonID, which may be zero, or nil.
func (r *resolver) findRoute(meetingID string, lessonID int64) *clusterpb.Node {
	assignmentKey := lesson.FormatKey(meetingID, lessonID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cmp.Or(r.routes[assignmentKey].owner, r.routes[meetingID].owner)
}

func (r *resolver) setRoute(key string, owner *clusterpb.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.routes[key] = route{owner, time.Now().Add(routeLifetime)}
}

// deleteRoutes forgets the routes that match isInvalid.
func (r *resolver) deleteRoutes(isInvalid func(route) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for meetingID, candidate := range r.routes {
		if isInvalid(candidate) {
			delete(r.routes, meetingID)
		}
	}
}
