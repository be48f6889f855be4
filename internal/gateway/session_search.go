package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
)

// attachToSession passes connection to the lesson of response that has the session of join, which names no lesson.
// Both results are nil only if each of response.OtherAssignments has confirmed that it lacks the session.
func (r *router) attachToSession(ctx context.Context, connection meeting.Connection, join *joinRequest, response *clusterpb.AssignmentResponse) (proxy.Upstream, error) {
	for _, assignment := range append([]*clusterpb.Assignment{response.GetAssignment()}, response.OtherAssignments...) {
		if upstream, err := r.attachAssigned(ctx, connection, join, assignment, nil); err == nil || errors.Is(err, proxy.ErrUnanswered) || ctx.Err() != nil {
			return upstream, err
		}
	}
	// An owner that has failed, or has not got its assignment yet, rejects the connection too.
	for _, other := range response.OtherAssignments {
		if !slices.Contains(join.searchedKeys, other.MeetingId) {
			if !r.confirmSessionAbsence(ctx, join, other) {
				return nil, errNotAttached
			}
			join.searchedKeys = append(join.searchedKeys, other.MeetingId)
		}
	}
	return nil, nil
}

// confirmSessionAbsence reports whether the owner of assignment refuses join as that of an unknown session.
func (r *router) confirmSessionAbsence(ctx context.Context, join *joinRequest, assignment *clusterpb.Assignment) bool {
	probe := make(probeConnection, 1)
	upstream, err := r.attachAssigned(ctx, probe, join, assignment, assignment)
	if err != nil {
		return false
	}
	defer upstream.Detach()
	select {
	case payload := <-probe:
		var answer struct{ Error signaling.Error }
		return json.Unmarshal(payload, &answer) == nil && answer.Error.LastRequest == nil &&
			(answer.Error.Code == signaling.CodeSessionEnded || answer.Error.Code == signaling.CodeTokenExpired)
	case <-ctx.Done():
		return false
	}
}

// probeConnection is a meeting.Connection that keeps its first payload.
type probeConnection chan []byte

func (c probeConnection) Send(payload []byte) {
	select {
	case c <- payload:
	default:
	}
}

func (c probeConnection) Close(lastPayload []byte) { c.Send(lastPayload) }
