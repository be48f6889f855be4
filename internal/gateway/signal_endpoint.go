package gateway

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
)

var (
	errNotServing         = &signaling.Error{Code: signaling.CodeUnavailable, Message: "this gateway is not serving; use another one", RetryAfterMs: 1}
	errClusterStarting    = &signaling.Error{Code: signaling.CodeUnavailable, Message: "this gateway is starting, and no global controller leads yet"}
	errStoppedServing     = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "this gateway has stopped serving; use another one and repeat any unanswered request"}
	errTooManyConnections = &signaling.Error{Code: signaling.CodeOverloaded, Message: "this gateway has reached its connection limit"}
)

// signalEndpoint serves signaling.Path.
type signalEndpoint struct {
	hub        *socket.Hub
	router     *router
	metrics    *metrics
	slots      *connectionSlots
	refusals   *refusalPeriod
	tickets    *reconnectionTickets
	isDraining atomic.Bool
	// hasHeldLease is false while the gateway starts.
	hasHeldLease atomic.Bool
	// isLeaderAbsent is gateway.isLeaderAbsent.
	isLeaderAbsent func() bool
}

// waitForStart lets a join wait for the first lease, and returns false if ctx ends before. After an outage of all nodes, a refusal would
// make each client repeat its handshake at once, which takes the processor time that the store and the controllers need to start.
func (e *signalEndpoint) waitForStart(ctx context.Context) bool {
	for !e.hasHeldLease.Load() {
		if !clock.Sleep(ctx, routeRetryInterval) {
			return false
		}
	}
	return true
}

func (e *signalEndpoint) isServing() bool {
	return !e.isDraining.Load() && e.router.cluster.holdsLease()
}

func (e *signalEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		e.serveBeacon(writer, request)
		return
	}
	client, err := e.hub.Accept(writer, request)
	if err != nil {
		e.metrics.ObserveRefusal(signaling.CodeInvalidRequest)
		return
	}
	// The state is checked after the hub has the socket, so closeAll cannot miss it.
	if e.isDraining.Load() || e.hasHeldLease.Load() && !e.isServing() {
		e.closeSocket(client, errNotServing)
		return
	}
	// Returning frees the request, and the stack that the TLS handshake has grown.
	go runRelay(e, client, computeTicket(request.TLS))
}

func (e *signalEndpoint) closeSocket(client *socket.Socket, refusal *signaling.Error) {
	e.metrics.ObserveRefusal(refusal.Code)
	client.Close(e.encodeClosingError(refusal))
}

// encodeClosingError names other gateways, because the client may be a newcomer that knows only this one.
func (e *signalEndpoint) encodeClosingError(refusal *signaling.Error) []byte {
	return meeting.Encode(&signaling.ServerMessage{Error: meeting.AddRetryInterval(refusal), Gateways: e.slots.buildAnnouncement()})
}

// closeAll tells every client to resume at another gateway.
func (e *signalEndpoint) closeAll() {
	e.hub.CloseAll(func() []byte { return e.encodeClosingError(errStoppedServing) })
}
