package globalcontroller

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/lookupqueue"
)

// uncommittedLookup is the result of a lookup that still waits after lookupqueue.CommitWaitTimeout.
var uncommittedLookup = &clusterpb.LookupResult{ErrorCode: uint32(codes.Unavailable), ErrorMessage: "the meeting's assignment is being written"}

func (r *replica) LookUpMeetings(ctx context.Context, request *clusterpb.LookUpMeetingsRequest) (*clusterpb.LookUpMeetingsResponse, error) {
	current, err := r.getServingTerm(ctx, gatewayRoles...)
	if err != nil {
		return nil, err
	}
	if len(request.Lookups) > lookupqueue.MaxBatchLength || slices.ContainsFunc(request.Lookups, func(lookup *clusterpb.ResolveMeetingRequest) bool { return !lookup.LookupOnly }) {
		return nil, status.Errorf(codes.InvalidArgument, "lookups has %d entries; expected at most %d, each with lookup_only", len(request.Lookups), lookupqueue.MaxBatchLength)
	}
	results, needsConfirmation := current.lookUpMeetings(request.Lookups)
	if current.ctx.Err() != nil || needsConfirmation && current.confirmLeadership(ctx) != nil {
		return nil, errNotLeader
	}
	return &clusterpb.LookUpMeetingsResponse{Results: results}, nil
}

// lookUpMeetings returns a result for each of lookups, and whether any is an error or a substitute lesson, as in ResolveMeeting.
func (t *term) lookUpMeetings(lookups []*clusterpb.ResolveMeetingRequest) (results []*clusterpb.LookupResult, needsConfirmation bool) {
	type outcome struct {
		index    int
		response *clusterpb.AssignmentResponse
		err      error
	}
	outcomes := make(chan outcome, len(lookups))
	t.update(func(now time.Duration) {
		t.leader.SetWallTime(time.Now())
		for index, lookup := range lookups {
			t.leader.ResolveMeeting(now, lookup, func(response *clusterpb.AssignmentResponse, err error) { outcomes <- outcome{index, response, err} })
		}
	})
	results = slices.Repeat([]*clusterpb.LookupResult{uncommittedLookup}, len(lookups))
	ctx, cancel := context.WithTimeout(t.ctx, lookupqueue.CommitWaitTimeout)
	defer cancel()
	for range lookups {
		select {
		case received := <-outcomes:
			failure := status.Convert(convertError(received.err))
			results[received.index] = &clusterpb.LookupResult{Response: received.response, ErrorCode: uint32(failure.Code()), ErrorMessage: failure.Message()}
			needsConfirmation = needsConfirmation || received.err != nil || isSubstituteLesson(lookups[received.index], received.response)
		case <-ctx.Done():
			return results, needsConfirmation
		}
	}
	return results, needsConfirmation
}
