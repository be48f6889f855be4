package dispatch

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	// callTimeout ends before a client repeats its request.
	callTimeout = 1500 * time.Millisecond
	// tokenLifetime covers the difference between two gateways' clocks. A session outlives its token.
	tokenLifetime = 5 * time.Minute
)

// Client implements meeting.Recorders. It is safe for concurrent use.
type Client struct {
	leader         clusterpb.RecorderPlacementClient
	keyring        *auth.Keyring
	getGatewayURLs func() []string
	logger         *slog.Logger
	failureCount   prometheus.Counter
}

// NewClient returns the client of a gateway. A recorder tries the result of getGatewayURLs in order.
func NewClient(environment *node.Environment, keyring *auth.Keyring, getGatewayURLs func() []string) *Client {
	return &Client{
		leader: clusterpb.NewRecorderPlacementClient(environment.GlobalLeader), keyring: keyring, getGatewayURLs: getGatewayURLs, logger: environment.Logger,
		failureCount: promauto.With(environment.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "galemeet_gateway_recorder_placement_failures_total", Help: "Times that a lesson needed a recorder and got none.",
		}),
	}
}

func (c *Client) listRecorders(ctx context.Context) ([]*clusterpb.RecorderLoad, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := c.leader.ListRecorders(ctx, &clusterpb.ListRecordersRequest{})
	return response.GetRecorders(), err
}

// ReserveCapacity implements meeting.Recorders. Without an answer of the leader it refuses nothing, and the recording waits.
func (c *Client) ReserveCapacity(ctx context.Context, meetingID string) *signaling.Error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.leader.ReserveCapacity(ctx, &clusterpb.ReserveCapacityRequest{MeetingId: meetingID})
	if status.Code(err) != codes.ResourceExhausted {
		return nil
	}
	c.failureCount.Inc()
	return &signaling.Error{Code: signaling.CodeRecordingUnavailable, Message: status.Convert(err).Message() + "; try again later"}
}

// ListUploads returns the IDs of the recordings of which a running recorder has objects that the storage lacks.
func (c *Client) ListUploads(ctx context.Context) (map[string]bool, error) {
	recorders, err := c.listRecorders(ctx)
	isUploading := map[string]bool{}
	for _, load := range recorders {
		for _, recordingID := range load.UploadingRecordingIds {
			isUploading[recordingID] = true
		}
	}
	return isUploading, err
}

// PlaceRecorder implements meeting.Recorders.
func (c *Client) PlaceRecorder(ctx context.Context, meetingID string, lessonID int64, avoidedNames []string) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var response *clusterpb.PlaceJobResponse
	token, err := c.keyring.IssueRecorderToken(meetingID, lessonID, time.Now().Add(tokenLifetime))
	if err == nil {
		job := &clusterpb.RecordingJob{MeetingId: meetingID, Token: token, GatewayUrls: c.getGatewayURLs()}
		response, err = c.leader.PlaceJob(ctx, &clusterpb.PlaceJobRequest{Job: job, AvoidedNames: avoidedNames})
	}
	if err != nil {
		c.failureCount.Inc()
		c.logger.Debug("cannot place a recorder", "error", err)
	}
	return response.GetRecorderName()
}
