package gateway

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
	"github.com/galewood-learning/galemeet/internal/stack"
	"github.com/galewood-learning/galemeet/internal/system"
)

// maxHeldMessageCount exceeds the repeats of a join within routeTimeout.
const maxHeldMessageCount = 8

// excessConnectionTimeout is the time for the join of a connection beyond the connection limit.
const excessConnectionTimeout = time.Second

var errTooManyMessages = &signaling.Error{Code: signaling.CodeRateLimited, Message: socket.ErrTooManyMessages.Error()}

// relay passes one client's messages to its meeting. It keeps reading while a join looks
// for the meeting's owner, so that the join ends with the connection. A join that outlived
// its connection could replace the session that the client has started elsewhere since.
type relay struct {
	endpoint *signalEndpoint
	client   *socket.Socket
	slot     *slotHolder
	openTime time.Duration
	// idleTimer closes a connection that no meeting has taken.
	idleTimer *time.Timer
	joins     meeting.JoinCache

	mutex sync.Mutex
	// upstream is nil until a meeting takes the connection.
	upstream proxy.Upstream
	// cancelJoin is not nil while a join looks for its meeting. heldPayloads arrive meanwhile.
	cancelJoin   context.CancelFunc
	heldPayloads [][]byte
	// isRefused means that a join has been refused.
	isRefused bool
	pacedJoin meeting.PacedJoin
	// silentForwarder is that of the last held report_silence. The owner that would act on it may be lost too.
	silentForwarder atomic.Uint64
}

// runRelay returns when the connection has ended. ticket is its result of computeTicket.
func runRelay(endpoint *signalEndpoint, client *socket.Socket, ticket string) {
	r := &relay{endpoint: endpoint, client: client, openTime: clock.ReadBootTime()}
	var hasSlot bool
	if r.slot, hasSlot = endpoint.slots.addConnection(client, r.closeExcessConnection); hasSlot {
		r.idleTimer = time.AfterFunc(meeting.UnjoinedTimeout, func() { client.Close(nil) })
	} else {
		r.idleTimer = time.AfterFunc(excessConnectionTimeout, r.slot.evict)
	}
	defer r.slot.releaseSlot()
	if ticket != "" {
		r.slot.onJoined = func() { endpoint.tickets.addTicket(ticket) }
		defer endpoint.tickets.expireTicket(ticket)
	}
	payload, err := client.Read()
	for ; err == nil && !client.IsClosed(); payload, err = client.Read() {
		r.handlePayload(payload)
	}
	if errors.Is(err, socket.ErrTooManyMessages) {
		endpoint.closeSocket(client, errTooManyMessages)
	}
	client.Close(nil)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.idleTimer.Stop()
	r.pacedJoin.EndWait()
	if r.cancelJoin != nil {
		r.cancelJoin()
	} else if r.upstream != nil {
		if silence := client.GetSilence(); silence > 0 {
			r.upstream.DetachAfterSilence(silence)
		} else {
			r.upstream.Detach()
		}
	}
}

// closeExcessConnection closes the connection for lack of a slot.
func (r *relay) closeExcessConnection(refusal *signaling.Error) {
	r.endpoint.refusals.recordRefusal(clock.ReadBootTime())
	r.endpoint.closeSocket(r.client, refusal)
}

// containPanic, when deferred, closes the connection whose message has caused a panic.
func (r *relay) containPanic() {
	if r.endpoint.router.onPanic.ReportPanic(recover()) {
		r.client.Close(nil)
	}
}

func (r *relay) handlePayload(payload []byte) {
	defer r.containPanic()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.endpoint.router.registry.services.IsZonePartitioned() && namesSilentForwarder(payload):
		r.endpoint.closeSocket(r.client, meeting.ErrZonePartitioned)
	case r.upstream != nil:
		if meeting.IsHeartbeat(payload) {
			r.client.SendHeartbeat()
		}
		r.upstream.Deliver(payload)
	case r.cancelJoin == nil && r.isRefused && findSilentForwarder(payload) != 0:
		// The report has crossed the refusal of its join.
	case r.cancelJoin == nil:
		r.idleTimer.Stop()
		ctx, cancel := context.WithTimeout(context.Background(), routeTimeout)
		r.cancelJoin = cancel
		go r.routeJoin(ctx, payload)
	case len(r.heldPayloads) < maxHeldMessageCount:
		r.heldPayloads = append(r.heldPayloads, payload)
		if forwarder := findSilentForwarder(payload); forwarder != 0 {
			r.silentForwarder.Store(forwarder)
		}
	default:
		r.endpoint.closeSocket(r.client, errTooManyMessages)
	}
}

// findSilentForwarder returns the forwarder of a report_silence, and zero for any other payload.
func findSilentForwarder(payload []byte) uint64 {
	// A repeated join would wait for a parse slot, and the relay would not notice the end of its connection.
	if !bytes.Contains(payload, []byte(`"report_silence"`)) {
		return 0
	}
	if message, _ := meeting.ParseMessage(payload); message.ReportSilence != nil {
		return message.ReportSilence.Forwarder
	}
	return 0
}

// namesSilentForwarder reports whether payload is a report_silence, or a resume that stands for one.
func namesSilentForwarder(payload []byte) bool {
	message, _ := meeting.ParseMessage(payload)
	return message.ReportSilence != nil || message.Join != nil && message.Join.SilentForwarder != 0
}

func (r *relay) routeJoin(ctx context.Context, payload []byte) {
	defer r.containPanic()
	stack.Grow()
	hasStarted := r.endpoint.waitForStart(ctx)
	if !hasStarted && !r.endpoint.isLeaderAbsent() {
		if !r.client.IsClosed() {
			r.endpoint.closeSocket(r.client, errNotServing)
		}
		return
	}
	var upstream proxy.Upstream
	var join *joinRequest
	var requestID uint64
	var refusal *signaling.Error
	if hasStarted {
		join, requestID, refusal = r.endpoint.router.parseCachedJoin(ctx, payload, &r.joins)
	} else {
		// No token can be checked before the revocations are known.
		message, _ := r.joins.ParseMessage(context.WithoutCancel(ctx), payload)
		requestID, refusal = message.RequestID, errClusterStarting
	}
	if refusal == nil && !r.slot.acquireSlot(join.message.Join.Resume) {
		join, requestID, refusal = nil, 0, errTooManyConnections
	}
	if refusal == nil {
		join.source = meeting.Source{GatewayName: r.endpoint.router.gatewayName, OpenTime: r.openTime}
		join.silentForwarder = &r.silentForwarder
		upstream, refusal = r.endpoint.router.attach(ctx, r.slot, join)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	heldPayloads := r.heldPayloads
	r.cancelJoin()
	r.cancelJoin, r.heldPayloads, r.isRefused = nil, nil, refusal != nil
	r.silentForwarder.Store(0)
	if refusal == nil {
		r.pacedJoin.RecordAdmission()
	} else {
		r.pacedJoin.EndWait()
	}
	switch {
	case refusal == nil && r.client.IsClosed():
		upstream.Detach()
	case refusal == nil:
		r.upstream = upstream
		r.joins.Clear()
		for _, held := range heldPayloads {
			upstream.Deliver(held)
		}
	case join == nil && hasStarted:
		r.endpoint.metrics.ObserveRefusal(refusal.Code)
		r.slot.Close(meeting.EncodeError(requestID, refusal))
	case !r.client.IsClosed():
		// The refusal also answers the held repeats, which have the same request ID.
		r.endpoint.metrics.ObserveRefusal(refusal.Code)
		if hasStarted {
			refusal = r.pacedJoin.PaceRefusal(r.endpoint.router.registry.services.RetryPacer, r.slot, system.Real{}, join.claims.Role, join.message.Join, refusal)
		}
		if !hasStarted || r.endpoint.isLeaderAbsent() {
			refusal = meeting.MarkSameGateway(refusal)
		}
		r.slot.Send(meeting.EncodeError(requestID, refusal))
		r.idleTimer.Reset(r.pacedJoin.GetUnjoinedTimeout())
	}
}
