package admin

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/clusternet"
)

// callLeaderWithTicket is callLeader for a write. It fills ticket, a field of request, so that the leader
// refuses a copy of the request that arrives after a later write to the same target.
func callLeaderWithTicket[Request, Response any](ctx context.Context, leader clusterpb.GlobalControllerClient,
	method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request, ticket **clusterpb.WriteTicket,
) (Response, error) {
	mayHaveApplied := false
	response, err := callLeader(ctx, func(ctx context.Context, request Request, options ...grpc.CallOption) (response Response, err error) {
		for {
			if *ticket, err = leader.GetWriteTicket(ctx, &clusterpb.GetWriteTicketRequest{}); err != nil {
				return response, err
			}
			response, err = method(ctx, request, append(options, clusternet.SlowLeaderOption{})...)
			// The connection repeats a call whose answer was lost, and the ticket is then stale.
			mayHaveApplied = mayHaveApplied || status.Code(err) == codes.Unavailable || status.Code(err) == codes.Aborted
			if status.Code(err) != codes.Aborted {
				return response, err
			}
		}
	}, request)
	if mayHaveApplied && isFinalRefusal(err) {
		return response, &signaling.Error{Code: signaling.CodeUnavailable, Message: "an attempt may have applied, and its retry was refused: " + err.Error()}
	}
	return response, err
}
