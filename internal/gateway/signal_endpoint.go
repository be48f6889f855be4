package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
)

var (
	errNotServing         = &signaling.Error{Code: signaling.CodeUnavailable, Message: "this gateway is not serving; use another one", RetryAfterMs: 1}
	errStoppedServing     = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "this gateway has stopped serving; use another one and repeat any unanswered request"}
	errTooManyConnections = &signaling.Error{Code: signaling.CodeOverloaded, Message: "this gateway has reached its connection limit"}
)

// signalEndpoint serves signaling.Path.
type signalEndpoint struct {
	hub                *socket.Hub
	router             *router
	metrics            *metrics
	maxConnectionCount int
	isDraining         atomic.Bool
}

func (e *signalEndpoint) isServing() bool {
	return !e.isDraining.Load() && e.router.cluster.holdsLease()
}

func (e *signalEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	client, err := e.hub.Accept(writer, request)
	if err != nil {
		e.metrics.ObserveRefusal(signaling.CodeInvalidRequest)
		return
	}
	// The state is checked after the hub has the socket, so closeAll cannot miss it.
	switch {
	case !e.isServing():
		e.closeSocket(client, errNotServing)
	case e.hub.GetCount() > e.maxConnectionCount:
		e.closeSocket(client, errTooManyConnections)
	default:
		// Returning frees the request, and the stack that the TLS handshake has grown.
		go e.serveSocket(client)
	}
}

func (e *signalEndpoint) serveSocket(client *socket.Socket) {
	upstream, err := e.awaitJoin(client)
	if upstream == nil {
		e.finishSocket(client, err)
		return
	}
	// Parsing the join has grown this goroutine's stack. A new one starts small.
	go func() { e.finishSocket(client, relayMessages(client, upstream)) }()
}

func (e *signalEndpoint) finishSocket(client *socket.Socket, err error) {
	if errors.Is(err, socket.ErrTooManyMessages) {
		e.closeSocket(client, &signaling.Error{Code: signaling.CodeRateLimited, Message: err.Error()})
	}
	client.Close(nil)
}

// awaitJoin reads joins until a meeting takes the connection.
func (e *signalEndpoint) awaitJoin(client *socket.Socket) (proxy.Upstream, error) {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), meeting.UnjoinedTimeout)
		payload, err := client.Read(ctx)
		cancel()
		if err != nil || client.IsClosed() {
			return nil, err
		}
		join, requestID, refusal := e.router.parseJoin(payload)
		if refusal == nil {
			var upstream proxy.Upstream
			if upstream, refusal = e.router.attach(client, join); refusal == nil {
				return upstream, nil
			}
		}
		e.metrics.ObserveRefusal(refusal.Code)
		if join == nil {
			client.Close(meeting.EncodeError(requestID, refusal))
			return nil, nil
		}
		client.Send(meeting.EncodeError(requestID, refusal))
	}
}

func relayMessages(client *socket.Socket, upstream proxy.Upstream) error {
	defer upstream.Detach()
	for {
		payload, err := client.Read(context.Background())
		if err != nil || client.IsClosed() {
			return err
		}
		upstream.Deliver(payload)
	}
}

func (e *signalEndpoint) closeSocket(client *socket.Socket, refusal *signaling.Error) {
	e.metrics.ObserveRefusal(refusal.Code)
	client.Close(meeting.EncodeError(0, refusal))
}

// closeAll tells every client to resume at another gateway.
func (e *signalEndpoint) closeAll() {
	e.hub.CloseAll(func() []byte { return meeting.EncodeError(0, errStoppedServing) })
}
