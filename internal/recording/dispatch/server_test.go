package dispatch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func newTestServer(termAge *time.Duration) *Server {
	return NewServer(func(context.Context, ...pki.Role) error { return nil }, func() time.Duration { return *termAge })
}

func TestPlacementTriesEveryRecorderBeforeItRepeatsOne(t *testing.T) {
	server := newTestServer(new(time.Hour))
	server.updateLoad(&clusterpb.RecorderLoad{Name: "a", Capacity: 100})
	server.updateLoad(&clusterpb.RecorderLoad{Name: "b", Capacity: 100})
	server.updateLoad(&clusterpb.RecorderLoad{Name: "c", Capacity: 100, Jobs: make([]*clusterpb.RecordingJob, 50)})
	for expectedName, avoidedNames := range map[string][]string{"a": {"b"}, "b": {"b", "c", "a"}, "c": {"a", "b"}} {
		response, err := server.PlaceJob(t.Context(), &clusterpb.PlaceJobRequest{Job: &clusterpb.RecordingJob{}, AvoidedNames: avoidedNames})
		require.NoError(t, err)
		require.Equal(t, expectedName, response.RecorderName, avoidedNames)
	}
}

func TestNewLeaderDoesNotReportAnEmptyFleet(t *testing.T) {
	termAge := pollDuration
	server := newTestServer(&termAge)
	_, err := server.ListRecorders(t.Context(), &clusterpb.ListRecordersRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	_, err = server.ReserveCapacity(t.Context(), &clusterpb.ReserveCapacityRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	termAge = recorderTimeout
	server.updateLoad(&clusterpb.RecorderLoad{Name: "a", UploadingRecordingIds: []string{"id"}})
	response, err := server.ListRecorders(t.Context(), &clusterpb.ListRecordersRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"id"}, response.Recorders[0].UploadingRecordingIds)
}

func TestConcurrentStartsDoNotExceedTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, load := newTestServer(new(time.Hour)), &clusterpb.RecorderLoad{Name: "a", Capacity: 2}
		reserveCapacity := func(meetingIDs ...string) (results []codes.Code) {
			server.updateLoad(load)
			for _, meetingID := range meetingIDs {
				_, err := server.ReserveCapacity(t.Context(), &clusterpb.ReserveCapacityRequest{MeetingId: meetingID})
				results = append(results, status.Code(err))
			}
			return results
		}
		require.Equal(t, []codes.Code{codes.OK, codes.OK, codes.ResourceExhausted, codes.OK}, reserveCapacity("art", "math", "music", "math"))
		time.Sleep(reservationTimeout + time.Millisecond)
		require.Equal(t, []codes.Code{codes.OK}, reserveCapacity("art"))
		_, err := server.PlaceJob(t.Context(), &clusterpb.PlaceJobRequest{Job: &clusterpb.RecordingJob{MeetingId: "art"}})
		require.NoError(t, err)
		require.Equal(t, []codes.Code{codes.OK, codes.ResourceExhausted}, reserveCapacity("music", "math"))
	})
}
