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
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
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
	gatewayName string
	keyring     *auth.Keyring
	cluster     *clusterView
	registry    *registry
	resolver    *resolver
	proxies     *proxy.Pool
	onPanic     panics.Handler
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
}

// parseJoin returns the request's ID also with an error.
func (r *router) parseJoin(ctx context.Context, payload []byte) (*joinRequest, uint64, *signaling.Error) {
	message, refusal := meeting.ParseMessageContext(ctx, payload)
	if refusal != nil {
		return nil, message.RequestID, refusal
	}
	if message.Join == nil {
		return nil, message.RequestID, &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "the first message must be a join"}
	}
	claims, refusal := r.verifyToken(message.Join.Token)
	if refusal != nil && refusal.Code != signaling.CodeTokenExpired {
		return nil, message.RequestID, refusal
	}
	return &joinRequest{message: message, payload: payload, claims: claims, isExpired: refusal != nil, silenceReports: rate.Sometimes{Interval: ownerCheckInterval}}, message.RequestID, nil
}

// attach gives connection to the meeting of join. It tries until ctx ends.
func (r *router) attach(ctx context.Context, connection meeting.Connection, join *joinRequest) (proxy.Upstream, *signaling.Error) {
	// knownOwner is tried first, unless it may be lost with a silent forwarder, and again while the global leader is unreachable.
	knownOwner := r.resolver.findRoute(join.claims.MeetingID)
	mayBeApplied := false
	for attempt := 0; ; attempt++ {
		upstream, err := r.attemptAttach(ctx, connection, join, knownOwner, attempt == 0 && join.message.Join.SilentForwarder == 0)
		var refusal *signaling.Error
		mayBeApplied = mayBeApplied || errors.Is(err, proxy.ErrUnanswered)
		switch {
		case err == nil:
			return upstream, nil
		case errors.Is(err, errMeetingNotFound) && join.message.Join.Resume:
			return nil, roster.ReasonExpired.ToError()
		case errors.Is(err, errMeetingNotFound):
			return nil, meeting.ErrTokenExpired
		case errors.As(err, &refusal) && !mayBeApplied && refusal.Code != signaling.CodeUnavailable:
			return nil, refusal
		case attempt == 0 && knownOwner != nil:
		case clock.Sleep(ctx, routeRetryInterval):
		case mayBeApplied:
			return nil, errOwnerSilent
		case refusal != nil:
			return nil, refusal
		default:
			return nil, errNoOwner
		}
	}
}

func (r *router) attemptAttach(ctx context.Context, connection meeting.Connection, join *joinRequest, knownOwner *clusterpb.Node, isFirst bool) (proxy.Upstream, error) {
	meetingID := join.claims.MeetingID
	owned, owner := r.registry.findMeeting(meetingID), knownOwner
	if owned == nil && (owner == nil || !isFirst) {
		assignment, err := r.resolver.resolveMeeting(ctx, r.buildResolveRequest(join))
		if err == nil {
			owned, owner = r.registry.applyAssignment(assignment), assignment.Owner
		} else if owner == nil || ctx.Err() != nil || errors.Is(err, errMeetingNotFound) || errors.As(err, new(*signaling.Error)) {
			return nil, err
		}
	}
	if owned != nil {
		return attachLocally(owned, connection, join)
	}
	if owner.Name == r.gatewayName {
		// An earlier incarnation of this gateway is still to be replaced.
		return nil, errNotAttached
	}
	openContext, cancelOpen := context.WithCancel(ctx)
	defer cancelOpen()
	defer time.AfterFunc(ownerCheckInterval, func() {
		r.waitForNewOwner(openContext, join, owner)
		cancelOpen()
	}).Stop()
	upstream, err := r.proxies.Open(openContext, owner, connection, join.payload, clock.ReadBootTime()-join.source.OpenTime)
	if err == nil {
		r.resolver.setRoute(meetingID, owner)
	}
	return upstream, err
}

func (r *router) buildResolveRequest(join *joinRequest) *clusterpb.ResolveMeetingRequest {
	request := &clusterpb.ResolveMeetingRequest{
		MeetingId:          join.claims.MeetingID,
		GatewayIncarnation: r.cluster.getIncarnation(),
		DeclaredSize:       join.claims.DeclaredSize,
		SlotLayers:         join.message.Join.SlotLayers,
		PinnedZone:         join.claims.PinnedZone,
		LookupOnly:         join.message.Join.Resume || join.isExpired,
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
		if assignment, err := r.resolver.resolveMeeting(ctx, r.buildResolveRequest(join)); err == nil && assignment.Owner.Incarnation != owner.Incarnation {
			return
		}
	}
}

func attachLocally(owned *meeting.Meeting, connection meeting.Connection, join *joinRequest) (proxy.Upstream, error) {
	if client := owned.Attach(connection, join.source, join.claims, join.message); client != nil {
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
	join.source = meeting.Source{GatewayName: open.GatewayName, OpenTime: clock.ReadBootTime() - time.Duration(open.ConnectionAgeMs)*time.Millisecond}
	owned := r.findOwnedMeeting(ctx, join.claims.MeetingID)
	if owned == nil {
		return nil
	}
	upstream, _ := attachLocally(owned, connection, join)
	return upstream
}

// findOwnedMeeting returns nil unless this gateway serves the meeting. Another gateway can
// learn of a new assignment before the owner's watch delivers it.
func (r *router) findOwnedMeeting(ctx context.Context, meetingID string) *meeting.Meeting {
	if !r.cluster.holdsLease() {
		return nil
	}
	if owned := r.registry.findMeeting(meetingID); owned != nil {
		return owned
	}
	assignment, err := r.lookUpMeeting(ctx, meetingID)
	if err != nil {
		return nil
	}
	return r.registry.applyAssignment(assignment)
}

func (r *router) lookUpMeeting(ctx context.Context, meetingID string) (*clusterpb.Assignment, error) {
	return r.resolver.resolveMeeting(ctx, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, GatewayIncarnation: r.cluster.getIncarnation(), LookupOnly: true})
}
