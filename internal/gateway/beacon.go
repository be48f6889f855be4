package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// beaconQueueLength exceeds the messages that a meeting sends at once after a resume. Further ones are dropped.
const beaconQueueLength = 64

var errInvalidBeacon = &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "the body must be a JSON array of at most 16 KiB with two messages: a join with resume and no offer, and a change"}

// beaconConnection is the meeting.Connection of one HTTP request.
type beaconConnection chan []byte

func (c beaconConnection) Send(payload []byte) {
	select {
	case c <- payload:
	default:
	}
}

func (c beaconConnection) Close(lastPayload []byte) { c.Send(lastPayload) }

// waitForAnswer returns nil if the request with requestID has succeeded.
func (c beaconConnection) waitForAnswer(ctx context.Context, requestID uint64) *signaling.Error {
	for {
		select {
		case <-ctx.Done():
			return errOwnerSilent
		case payload := <-c:
			var answer struct {
				RequestID uint64           `json:"request_id"`
				Error     *signaling.Error `json:"error"`
			}
			switch err := json.Unmarshal(payload, &answer); {
			case err != nil || answer.RequestID == 0 && answer.Error != nil:
				// The connection has ended, which says nothing about the request.
				return errOwnerSilent
			case answer.RequestID == requestID:
				return answer.Error
			}
		}
	}
}

// serveBeacon applies the last change of a page that unloads without a WebSocket.
// The meeting sees an ordinary connection that resumes the session, sends the change and ends.
func (e *signalEndpoint) serveBeacon(writer http.ResponseWriter, request *http.Request) {
	var payloads []json.RawMessage
	refusal := errInvalidBeacon
	if !e.isServing() {
		refusal = errNotServing
	} else if json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxHeaderBytes)).Decode(&payloads) == nil && len(payloads) == 2 {
		refusal = e.applyBeacon(context.WithoutCancel(request.Context()), payloads[0], payloads[1])
	}
	// Like a WebSocket, each beacon must pass the listener's gate.
	writer.Header().Set("Connection", "close")
	writer.Header().Set("Content-Type", "application/json")
	// A failed write means that the client has gone.
	_, _ = writer.Write(meeting.Encode(&signaling.ServerMessage{Error: refusal}))
}

func (e *signalEndpoint) applyBeacon(ctx context.Context, joinPayload, changePayload []byte) *signaling.Error {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout+roster.DefaultRequestTimeout)
	defer cancel()
	join, joinID, refusal := e.router.parseJoin(ctx, joinPayload)
	if refusal != nil {
		return refusal
	}
	change, refusal := meeting.ParseMessageContext(ctx, changePayload)
	if refusal != nil {
		return refusal
	}
	if !join.message.Join.Resume || join.message.Join.Offer != nil || change.Change == nil {
		return errInvalidBeacon
	}
	join.source, join.silentForwarder = meeting.Source{GatewayName: e.router.gatewayName, OpenTime: clock.ReadBootTime()}, new(atomic.Uint64)
	connection := make(beaconConnection, beaconQueueLength)
	upstream, refusal := e.router.attach(ctx, connection, join)
	if refusal != nil {
		return refusal
	}
	defer upstream.Detach()
	if refusal := connection.waitForAnswer(ctx, joinID); refusal != nil {
		return refusal
	}
	upstream.Deliver(changePayload)
	return connection.waitForAnswer(ctx, change.RequestID)
}
