// Package dispatch places recordings on recorders: Server runs in the global leader, and Client in each gateway.
package dispatch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// pollDuration is half of the time after which a caller abandons a leader.
	pollDuration = 500 * time.Millisecond
	// recorderTimeout is less than signaling.RecorderTimeout, so that a dead recorder is forgotten before its lessons ask for another.
	recorderTimeout = 2 * time.Second
	// reservationTimeout frees the capacity of a start that was not committed.
	reservationTimeout = 2 * time.Second
)

var errNewLeader = status.Error(codes.Unavailable, "the global leader is new, and some recorders may not have reported to it yet")

// Server implements clusterpb.RecorderPlacementServer.
type Server struct {
	clusterpb.UnimplementedRecorderPlacementServer
	authorizeCaller func(context.Context, ...pki.Role) error
	getTermAge      func() time.Duration

	mutex     sync.Mutex
	recorders []*recorder
	// reservationTimes has the meetings that hold capacity for a start that is being committed.
	reservationTimes map[string]time.Time
}

type recorder struct {
	name     string
	capacity uint32
	pollTime time.Time
	// runningJobs and uploadingIDs are replaced and never modified, because responses share them.
	runningJobs, queuedJobs []*clusterpb.RecordingJob
	uploadingIDs            []string
	// wake ends the wait of PollJobs.
	wake chan struct{}
}

// NewServer returns a server whose calls fail unless authorizeCaller confirms the caller's role and this replica's leadership.
// getTermAge returns the duration of that leadership.
func NewServer(authorizeCaller func(context.Context, ...pki.Role) error, getTermAge func() time.Duration) *Server {
	return &Server{authorizeCaller: authorizeCaller, getTermAge: getTermAge, reservationTimes: map[string]time.Time{}}
}

func (r *recorder) getUtilization() float64 {
	return float64(len(r.runningJobs)+len(r.queuedJobs)) / float64(r.capacity)
}

// listJobs returns the running and the queued jobs, without their tokens.
func (r *recorder) listJobs() []*clusterpb.RecordingJob {
	jobs := slices.Clip(r.runningJobs)
	for _, job := range r.queuedJobs {
		jobs = append(jobs, &clusterpb.RecordingJob{MeetingId: job.GetMeetingId()})
	}
	return jobs
}

func (s *Server) removeSilentRecorders() {
	s.recorders = slices.DeleteFunc(s.recorders, func(r *recorder) bool { return time.Since(r.pollTime) > recorderTimeout })
}

// PollJobs implements clusterpb.RecorderPlacementServer.
func (s *Server) PollJobs(ctx context.Context, request *clusterpb.PollJobsRequest) (*clusterpb.PollJobsResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleRecorder); err != nil {
		return nil, err
	}
	caller := s.updateLoad(request.GetLoad())
	select {
	case <-caller.wake:
	case <-time.After(pollDuration):
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &clusterpb.PollJobsResponse{Jobs: caller.queuedJobs}
	caller.runningJobs, caller.queuedJobs = caller.listJobs(), nil
	return response, nil
}

func (s *Server) updateLoad(load *clusterpb.RecorderLoad) *recorder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, isKnown := slices.BinarySearchFunc(s.recorders, load.GetName(), func(r *recorder, name string) int { return cmp.Compare(r.name, name) })
	if !isKnown {
		s.recorders = slices.Insert(s.recorders, index, &recorder{name: load.GetName(), wake: make(chan struct{}, 1)})
	}
	caller := s.recorders[index]
	caller.capacity, caller.runningJobs, caller.pollTime = load.GetCapacity(), load.GetJobs(), time.Now()
	caller.uploadingIDs = load.GetUploadingRecordingIds()
	return caller
}

// ReserveCapacity implements clusterpb.RecorderPlacementServer.
func (s *Server) ReserveCapacity(ctx context.Context, request *clusterpb.ReserveCapacityRequest) (*clusterpb.ReserveCapacityResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleGateway); err != nil {
		return nil, err
	}
	if s.getTermAge() < recorderTimeout {
		return nil, errNewLeader
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeSilentRecorders()
	maps.DeleteFunc(s.reservationTimes, func(meetingID string, reservationTime time.Time) bool {
		return meetingID == request.MeetingId || time.Since(reservationTime) > reservationTimeout
	})
	freeCount := -len(s.reservationTimes)
	for _, r := range s.recorders {
		freeCount += max(int(r.capacity)-len(r.runningJobs)-len(r.queuedJobs), 0)
	}
	if freeCount <= 0 {
		return nil, status.Errorf(codes.ResourceExhausted, "no recorder has capacity (%d running)", len(s.recorders))
	}
	s.reservationTimes[request.MeetingId] = time.Now()
	return &clusterpb.ReserveCapacityResponse{}, nil
}

// PlaceJob implements clusterpb.RecorderPlacementServer.
func (s *Server) PlaceJob(ctx context.Context, request *clusterpb.PlaceJobRequest) (*clusterpb.PlaceJobResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleGateway); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeSilentRecorders()
	candidates := slices.DeleteFunc(slices.Clone(s.recorders), func(r *recorder) bool { return r.capacity == 0 || r.getUtilization() >= 1 })
	if len(candidates) == 0 {
		return nil, status.Error(codes.ResourceExhausted, "no recorder has capacity")
	}
	selected := slices.MinFunc(candidates, func(a, b *recorder) int {
		return cmp.Or(cmp.Compare(slices.Index(request.AvoidedNames, a.name), slices.Index(request.AvoidedNames, b.name)), cmp.Compare(a.getUtilization(), b.getUtilization()))
	})
	delete(s.reservationTimes, request.Job.GetMeetingId())
	selected.queuedJobs = append(selected.queuedJobs, request.Job)
	select {
	case selected.wake <- struct{}{}:
	default:
	}
	return &clusterpb.PlaceJobResponse{RecorderName: selected.name}, nil
}

// ListRecorders implements clusterpb.RecorderPlacementServer.
func (s *Server) ListRecorders(ctx context.Context, _ *clusterpb.ListRecordersRequest) (*clusterpb.ListRecordersResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleGateway, pki.RoleOperator); err != nil {
		return nil, err
	}
	if s.getTermAge() < recorderTimeout {
		return nil, errNewLeader
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeSilentRecorders()
	response := &clusterpb.ListRecordersResponse{}
	for _, r := range s.recorders {
		response.Recorders = append(response.Recorders, &clusterpb.RecorderLoad{Name: r.name, Capacity: r.capacity, Jobs: r.listJobs(), UploadingRecordingIds: r.uploadingIDs})
	}
	return response, nil
}
