package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// routeTimeout holds a join through the failover of its owner or of the global leader.
	// The client is then served without another round trip.
	routeTimeout = 2500 * time.Millisecond
	// routeRetryInterval is the most that a failover is prolonged by polling.
	routeRetryInterval = 50 * time.Millisecond
	// ownerCheckInterval separates the lookups of a join that reports silence and that its owner has not answered.
	ownerCheckInterval = 200 * time.Millisecond
)

var (
	errNoOwner     = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the global controller or the meeting's owner gateway is unreachable"}
	errOwnerSilent = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the meeting's owner gateway did not answer"}
	errNotAttached = errors.New("the meeting did not take the connection")
)

// router connects a client to its meeting, here or at another gateway.
type router struct {
	// recordingNotices is nil in a cluster that does not record.
	recordingNotices *recordingNotices
	// checkRevocation is admin.Revocations.CheckMeetingToken.
	checkRevocation func(*auth.Claims) *signaling.Error

	gatewayName string
	keyring     *auth.Keyring
	cluster     leaseHolder
	registry    *registry
	resolver    *resolver
	proxies     proxyPool
	onPanic     panics.Handler
}

// leaseHolder is implemented by clusterView.
type leaseHolder interface {
	holdsLease() bool
	getIncarnation() uint64
	readStoredOwners(ctx context.Context, meetingID string) []*clusterpb.Node
}

// proxyPool is implemented by proxy.Pool.
type proxyPool interface {
	Open(ctx context.Context, owner *clusterpb.Node, selected *clusterpb.Assignment, connection meeting.Connection, joinPayload []byte, connectionAge time.Duration) (proxy.Upstream, error)
	RetainLinks(gateways []*clusterpb.Node)
}

// joinRequest is the first message of a connection, with its verified token.
type joinRequest struct {
	message *meeting.Message
	payload []byte
	claims  auth.Claims
	source  meeting.Source
	// isExpired allows only a session that is in the roster, which the owner decides.
	isExpired bool
	// silentForwarder is the one that the client has reported while its join waits, or zero.
	silentForwarder *atomic.Uint64
	// silenceReports paces the lookups with the client's report, which other members' joins cannot share.
	silenceReports rate.Sometimes
	// searchedKeys has the assignments that are known to lack the session.
	searchedKeys []string
}

// parseJoin returns the request's ID also with an error.
func (r *router) parseJoin(ctx context.Context, payload []byte) (*joinRequest, uint64, *signaling.Error) {
	return r.parseCachedJoin(ctx, payload, &meeting.JoinCache{})
}

// parseCachedJoin is parseJoin for a connection that may retry. It verifies the token of each attempt.
func (r *router) parseCachedJoin(ctx context.Context, payload []byte, joins *meeting.JoinCache) (*joinRequest, uint64, *signaling.Error) {
	message, refusal := joins.ParseMessage(ctx, payload)
	if refusal != nil {
		return nil, message.RequestID, refusal
	}
	if message.Join == nil {
		return nil, message.RequestID, &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "the first message must be a join"}
	}
	claims, refusal := r.verifyJoin(message.Join)
	if refusal != nil && refusal.Code != signaling.CodeTokenExpired {
		return nil, message.RequestID, refusal
	}
	return &joinRequest{message: message, payload: payload, claims: claims, isExpired: refusal != nil, silenceReports: rate.Sometimes{Interval: ownerCheckInterval}}, message.RequestID, nil
}

// attach gives connection to the meeting of join. It tries until ctx ends.
func (r *router) attach(ctx context.Context, connection meeting.Connection, join *joinRequest) (proxy.Upstream, *signaling.Error) {
	// knownOwner is tried first, unless it may be lost with a silent forwarder, and again while the global leader is unreachable.
	knownOwner := r.resolver.findRoute(join.claims.MeetingID, join.getLessonID())
	mayBeApplied, hasLeaderRefused := false, false
	for attempt := 0; ; attempt++ {
		upstream, err := r.attemptAttach(ctx, connection, join, knownOwner, attempt == 0 && join.message.Join.SilentForwarder == 0)
		var refusal *signaling.Error
		mayBeApplied = mayBeApplied || errors.Is(err, proxy.ErrUnanswered)
		if ctx.Err() == nil {
			hasLeaderRefused = errors.Is(err, clusternet.ErrShardUnavailable) || errors.Is(err, clusternet.ErrRestoreHold)
		}
		switch {
		case err == nil:
			return upstream, nil
		case errors.Is(err, errMeetingNotFound) && join.message.Join.Resume:
			return nil, roster.ReasonExpired.ToError()
		case errors.Is(err, errMeetingNotFound) && join.isExpired:
			return nil, meeting.ErrTokenExpired
		case errors.Is(err, errMeetingNotFound):
			return nil, meeting.ErrNoSuchLesson
		case errors.As(err, &refusal) && !mayBeApplied && refusal.Code != signaling.CodeUnavailable:
			return nil, refusal
		case attempt == 0 && knownOwner != nil:
		case clock.Sleep(ctx, routeRetryInterval):
		case mayBeApplied:
			return nil, errOwnerSilent
		case refusal != nil:
			return nil, refusal
		case hasLeaderRefused:
			return nil, meeting.MarkSameGateway(errNoOwner)
		default:
			return nil, errNoOwner
		}
	}
}

func (r *router) attemptAttach(ctx context.Context, connection meeting.Connection, join *joinRequest, knownOwner *clusterpb.Node, isFirst bool) (proxy.Upstream, error) {
	if owned := r.findOwnedTarget(ctx, join); owned != nil {
		return attachLocally(owned, connection, join, 0)
	}
	if knownOwner == nil || !isFirst {
		if upstream, err := r.attachToStoredOwner(ctx, connection, join); upstream != nil || err != nil {
			return upstream, err
		}
		response, err := r.resolveJoin(ctx, join)
		if err == nil {
			return r.attachResolved(ctx, connection, join, response)
		}
		if knownOwner == nil || ctx.Err() != nil || errors.Is(err, errMeetingNotFound) || errors.As(err, new(*signaling.Error)) {
			return nil, err
		}
	}
	return r.attachRemotely(ctx, connection, join, knownOwner, nil)
}

// findOwnedTarget returns the lesson of join if this gateway owns it, and otherwise nil.
func (r *router) findOwnedTarget(ctx context.Context, join *joinRequest) *meeting.Meeting {
	for _, owned := range r.registry.listLessons(join.claims.MeetingID) {
		if owned.IsTargetOf(ctx, &join.claims, join.message.Join, join.needsSession()) {
			return owned
		}
	}
	return nil
}

// resolveJoin asks the global leader for the lesson of join. If the client has named one that is gone, the token decides.
func (r *router) resolveJoin(ctx context.Context, join *joinRequest) (*clusterpb.AssignmentResponse, error) {
	request := r.buildResolveRequest(join, join.getLessonID())
	response, err := r.resolver.resolveMeeting(ctx, request)
	if errors.Is(err, errMeetingNotFound) && !request.LookupOnly && join.claims.LessonID == 0 {
		request = r.buildResolveRequest(join, 0)
		return r.resolver.resolveMeeting(ctx, request)
	}
	return response, err
}

// attachResolved follows the global leader's response. If that lists other lessons, the one with the session of join is preferred.
func (r *router) attachResolved(ctx context.Context, connection meeting.Connection, join *joinRequest, response *clusterpb.AssignmentResponse) (proxy.Upstream, error) {
	if join.getLessonID() == 0 && len(response.OtherAssignments) > 0 {
		if upstream, err := r.attachToSession(ctx, connection, join, response); upstream != nil || err != nil {
			return upstream, err
		}
	}
	return r.attachAssigned(ctx, connection, join, response.GetAssignment(), response.GetAssignment())
}

// attachAssigned passes connection to the owner of assignment, which may be this gateway. selected is assignment or nil, as in attachRemotely.
func (r *router) attachAssigned(ctx context.Context, connection meeting.Connection, join *joinRequest, assignment, selected *clusterpb.Assignment) (proxy.Upstream, error) {
	owned := r.registry.applyAssignment(assignment)
	if owned != nil && (selected != nil || owned.IsTargetOf(ctx, &join.claims, join.message.Join, join.needsSession())) {
		return attachLocally(owned, connection, join, selected.GetEpoch())
	}
	upstream, err := r.attachRemotely(ctx, connection, join, assignment.Owner, selected)
	if err == nil {
		r.resolver.setRoute(assignment.MeetingId, assignment.Owner)
	}
	return upstream, err
}

// attachRemotely passes connection to owner. selected is the global leader's result. If it is nil, owner takes connection only if it has the lesson of join.
func (r *router) attachRemotely(ctx context.Context, connection meeting.Connection, join *joinRequest, owner *clusterpb.Node, selected *clusterpb.Assignment) (proxy.Upstream, error) {
	if owner == nil || owner.Name == r.gatewayName {
		// A failed owner, or an earlier incarnation of this gateway, is still to be replaced.
		return nil, errNotAttached
	}
	openContext, cancelOpen := context.WithCancel(ctx)
	defer cancelOpen()
	defer time.AfterFunc(ownerCheckInterval, func() {
		r.waitForNewOwner(openContext, join, owner)
		cancelOpen()
	}).Stop()
	upstream, err := r.proxies.Open(openContext, owner, selected, connection, join.payload, r.registry.services.ReadClock()-join.source.OpenTime)
	if err == nil {
		r.resolver.setRoute(lesson.FormatKey(join.claims.MeetingID, join.getLessonID()), owner)
	}
	return upstream, err
}

// getLessonID returns the lesson that the join or its token names, or zero.
func (j *joinRequest) getLessonID() int64 { return meeting.GetNamedLessonID(&j.claims, j.message.Join) }

// needsSession reports whether the join can only continue a session.
func (j *joinRequest) needsSession() bool { return j.message.Join.Resume || j.isExpired }

func (r *router) buildResolveRequest(join *joinRequest, lessonID int64) *clusterpb.ResolveMeetingRequest {
	request := &clusterpb.ResolveMeetingRequest{
		MeetingId:          join.claims.MeetingID,
		GatewayIncarnation: r.cluster.getIncarnation(),
		DeclaredSize:       join.claims.DeclaredSize,
		SlotLayers:         join.message.Join.SlotLayers,
		PinnedZone:         join.claims.PinnedZone,
		LookupOnly:         join.needsSession(),
		NeedsSession:       join.needsSession(),
		ResolveLesson:      true,
		LessonId:           lessonID,
		IsTeacher:          lessonID == 0 && !join.needsSession() && join.claims.Role == signaling.RoleTeacher,
	}
	if forwarder := join.getSilentForwarder(); forwarder != 0 {
		join.silenceReports.Do(func() { request.SilentForwarder, request.SilentParticipantId = forwarder, join.claims.ParticipantID })
	}
	return request
}

func (j *joinRequest) getSilentForwarder() uint64 {
	return cmp.Or(j.silentForwarder.Load(), j.message.Join.SilentForwarder)
}

// waitForNewOwner returns when ctx ends, or when owner has been replaced together with the silent forwarder of join.
func (r *router) waitForNewOwner(ctx context.Context, join *joinRequest, owner *clusterpb.Node) {
	for isWaiting := true; isWaiting; isWaiting = clock.Sleep(ctx, ownerCheckInterval) {
		if join.getSilentForwarder() == 0 {
			continue
		}
		if response, err := r.resolveJoin(ctx, join); err == nil && response.GetAssignment().Owner.Incarnation != owner.Incarnation {
			return
		}
	}
}

// attachLocally takes a meeting.Source.RoutingEpoch.
func attachLocally(owned *meeting.Meeting, connection meeting.Connection, join *joinRequest, routingEpoch uint64) (proxy.Upstream, error) {
	source := join.source
	source.RoutingEpoch = routingEpoch
	if client := owned.Attach(connection, source, join.claims, join.message); client != nil {
		return client, nil
	}
	return nil, errNotAttached
}

// attachProxied implements proxy.AttachFunc. It verifies the token again, so that an owner
// depends on no other gateway's checks.
func (r *router) attachProxied(ctx context.Context, connection meeting.Connection, open *clusterpb.ProxyFrame) proxy.Upstream {
	defer func() { r.onPanic.ReportPanic(recover()) }()
	join, _, refusal := r.parseJoin(ctx, open.Payload)
	if refusal != nil {
		return nil
	}
	if meetingID, _ := lesson.ParseKey(open.AssignmentKey); meetingID != "" && meetingID != join.claims.MeetingID {
		return nil
	}
	join.source = meeting.Source{GatewayName: open.GatewayName, OpenTime: r.registry.services.ReadClock() - time.Duration(open.ConnectionAgeMs)*time.Millisecond}
	var owned *meeting.Meeting
	if open.AssignmentKey != "" {
		owned = r.findOwnedMeeting(ctx, open.AssignmentKey)
	} else if r.cluster.holdsLease() {
		owned = r.findOwnedTarget(ctx, join)
	}
	if owned == nil {
		return nil
	}
	upstream, _ := attachLocally(owned, connection, join, open.AssignmentEpoch)
	return upstream
}

// findOwnedMeeting returns nil unless this gateway serves the assignment. Another gateway can
// learn of a new assignment before the owner's watch delivers it.
func (r *router) findOwnedMeeting(ctx context.Context, assignmentKey string) *meeting.Meeting {
	if !r.cluster.holdsLease() {
		return nil
	}
	if owned := r.registry.findMeeting(assignmentKey); owned != nil {
		return owned
	}
	response, err := r.resolver.resolveMeeting(ctx, &clusterpb.ResolveMeetingRequest{MeetingId: assignmentKey, GatewayIncarnation: r.cluster.getIncarnation(), LookupOnly: true})
	if err != nil {
		return nil
	}
	return r.registry.applyAssignment(response.GetAssignment())
}
