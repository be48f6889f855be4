package admin

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// scheduleLeader answers SetSchedule with each of errs, and then with success.
type scheduleLeader struct {
	clusterpb.GlobalControllerClient
	errs      []error
	schedules []*clusterpb.Schedule
}

func (l *scheduleLeader) SetSchedule(context.Context, *clusterpb.SetScheduleRequest, ...grpc.CallOption) (_ *clusterpb.SetScheduleResponse, err error) {
	if len(l.errs) > 0 {
		err, l.errs = l.errs[0], l.errs[1:]
	}
	return &clusterpb.SetScheduleResponse{}, err
}

func (l *scheduleLeader) ListSchedules(context.Context, *clusterpb.ListSchedulesRequest, ...grpc.CallOption) (*clusterpb.ListSchedulesResponse, error) {
	return &clusterpb.ListSchedulesResponse{Schedules: l.schedules}, nil
}

func TestStartInYear10000BreaksNoList(t *testing.T) {
	client, startTime := startTestClient(t), time.Date(9999, 12, 31, 23, 59, 59, 0, time.FixedZone("", -5*3600))
	client.leader = &scheduleLeader{schedules: []*clusterpb.Schedule{{MeetingId: "stored-earlier", StartUnixMs: startTime.UnixMilli()}}}
	_, err := client.SetSchedules(t.Context(), &auth.Caller{}, Schedule{MeetingID: "math", StartTime: startTime})
	assert.ErrorContains(t, err, "start_time")

	page, err := client.ListSchedules(t.Context(), PageRequest{}, ScheduleFilter{})
	require.NoError(t, err)
	encoded, err := json.Marshal(page.Items[0])
	require.NoError(t, err)
	var listed Schedule
	require.NoError(t, json.Unmarshal(encoded, &listed))
	require.True(t, startTime.Equal(listed.StartTime))
}

func TestListBeyondMaxCountIsRefusedInsteadOfTruncated(t *testing.T) {
	client := &Client{leader: &scheduleLeader{schedules: []*clusterpb.Schedule{{MeetingId: "art"}, {MeetingId: "math"}}}}
	page, err := client.ListSchedules(t.Context(), PageRequest{}, ScheduleFilter{MaxCount: 2})
	require.NoError(t, err)
	require.Len(t, page.Items, 2)
	_, err = client.ListSchedules(t.Context(), PageRequest{}, ScheduleFilter{MaxCount: 1})
	require.ErrorContains(t, err, "pass limit and page_token")
}

func TestOnlyAcceptedScheduleIsAudited(t *testing.T) {
	client, schedule := startTestClient(t), Schedule{MeetingID: "math", StartTime: time.Now()}
	client.leader = &scheduleLeader{errs: []error{status.Error(codes.InvalidArgument, "unknown zone"), status.Error(codes.ResourceExhausted, "busy")}}
	_, err := client.SetSchedules(t.Context(), &auth.Caller{ID: "refused"}, schedule)
	require.Error(t, err)
	_, err = client.SetSchedules(t.Context(), &auth.Caller{ID: "accepted"}, schedule)
	assert.NoError(t, err)
	page, err := client.ReadAudit(t.Context(), "math", PageRequest{})
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	require.Equal(t, "api/accepted", page.Items[0].ActorID)
}

func (*scheduleLeader) GetWriteTicket(context.Context, *clusterpb.GetWriteTicketRequest, ...grpc.CallOption) (*clusterpb.WriteTicket, error) {
	return &clusterpb.WriteTicket{}, nil
}
