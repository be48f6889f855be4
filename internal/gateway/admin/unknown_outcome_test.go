package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// failingLeader answers each SetSchedule with the next of statusCodes.
type failingLeader struct {
	clusterpb.GlobalControllerClient
	statusCodes []codes.Code
}

func (*failingLeader) GetWriteTicket(context.Context, *clusterpb.GetWriteTicketRequest, ...grpc.CallOption) (*clusterpb.WriteTicket, error) {
	return &clusterpb.WriteTicket{}, nil
}

func (l *failingLeader) SetSchedule(context.Context, *clusterpb.SetScheduleRequest, ...grpc.CallOption) (*clusterpb.SetScheduleResponse, error) {
	code := l.statusCodes[0]
	l.statusCodes = l.statusCodes[1:]
	return nil, status.Error(code, "injected")
}

func TestRefusalAfterUnknownOutcomeKeepsAuditRecord(t *testing.T) {
	client := startTestClient(t)
	client.leader = &failingLeader{statusCodes: []codes.Code{codes.Unavailable, codes.InvalidArgument, codes.InvalidArgument, codes.Aborted, codes.NotFound}}
	for index, expected := range []signaling.ErrorCode{signaling.CodeUnavailable, signaling.CodeInvalidRequest, signaling.CodeUnavailable} {
		_, err := client.SetSchedules(t.Context(), &auth.Caller{ID: "portal"}, Schedule{MeetingID: "math", StartTime: time.Now()})
		require.True(t, HasErrorCode(err, expected), "error is %v; expected %s", err, expected)
		page, err := client.ReadAudit(t.Context(), "math", PageRequest{})
		require.NoError(t, err)
		require.Len(t, page.Items, 1+index/2)
	}
}
