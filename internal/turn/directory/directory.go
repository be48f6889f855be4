// Package directory tells TURN servers the forwarders' media addresses, and operators the TURN servers' load.
package directory

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// announcementInterval is how long a new leader may lack a forwarder.
	announcementInterval = 3 * time.Second
	// RetryInterval separates the calls while no leader answers.
	RetryInterval    = 200 * time.Millisecond
	forwarderTimeout = 10 * announcementInterval
	// pollDuration is half of the time after which a caller abandons a leader.
	pollDuration      = 500 * time.Millisecond
	turnServerTimeout = 6 * pollDuration
)

// Server implements clusterpb.MediaDirectoryServer in the global leader.
type Server struct {
	clusterpb.UnimplementedMediaDirectoryServer
	authorizeCaller func(context.Context, ...pki.Role) error

	mutex       sync.Mutex
	forwarders  expiringMap[*clusterpb.MediaEndpoint]
	turnServers expiringMap[*clusterpb.TurnLoad]
	version     uint64
	// changed is closed when version is replaced.
	changed chan struct{}
}

type expiringValue[Value any] struct {
	value  Value
	expiry time.Time
}

type expiringMap[Value any] map[string]expiringValue[Value]

func (m expiringMap[Value]) deleteExpired() (hasDeleted bool) {
	count, now := len(m), time.Now()
	maps.DeleteFunc(m, func(_ string, entry expiringValue[Value]) bool { return now.After(entry.expiry) })
	return len(m) < count
}

func (m expiringMap[Value]) listValues() (values []Value) {
	for _, name := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[name].value)
	}
	return values
}

// NewServer returns a server whose calls fail unless authorizeCaller confirms the caller's role and this replica's leadership.
func NewServer(authorizeCaller func(context.Context, ...pki.Role) error) *Server {
	server := &Server{
		authorizeCaller: authorizeCaller, changed: make(chan struct{}),
		forwarders: expiringMap[*clusterpb.MediaEndpoint]{}, turnServers: expiringMap[*clusterpb.TurnLoad]{},
	}
	server.replaceVersion()
	return server
}

// replaceVersion and deleteExpired require s.mutex.
func (s *Server) replaceVersion() {
	close(s.changed)
	s.version, s.changed = rand.Uint64()|1, make(chan struct{})
}

func (s *Server) deleteExpired() {
	if s.turnServers.deleteExpired(); s.forwarders.deleteExpired() {
		s.replaceVersion()
	}
}

// AnnounceForwarder implements clusterpb.MediaDirectoryServer.
func (s *Server) AnnounceForwarder(ctx context.Context, endpoint *clusterpb.MediaEndpoint) (*clusterpb.AnnounceForwarderResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleForwarder); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !proto.Equal(s.forwarders[endpoint.GetForwarderName()].value, endpoint) {
		s.deleteExpired()
		s.replaceVersion()
	}
	s.forwarders[endpoint.GetForwarderName()] = expiringValue[*clusterpb.MediaEndpoint]{endpoint, time.Now().Add(forwarderTimeout)}
	return &clusterpb.AnnounceForwarderResponse{}, nil
}

// PollForwarders implements clusterpb.MediaDirectoryServer.
func (s *Server) PollForwarders(ctx context.Context, request *clusterpb.PollForwardersRequest) (*clusterpb.PollForwardersResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleTURN); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.turnServers[request.GetLoad().GetName()] = expiringValue[*clusterpb.TurnLoad]{request.GetLoad(), time.Now().Add(turnServerTimeout)}
	s.deleteExpired()
	if changed := s.changed; s.version == request.GetKnownVersion() {
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-time.After(pollDuration):
		}
		s.mutex.Lock()
	}
	response := &clusterpb.PollForwardersResponse{Version: s.version}
	if s.version != request.GetKnownVersion() {
		response.Forwarders = s.forwarders.listValues()
	}
	return response, nil
}

// GetMediaDirectory implements clusterpb.MediaDirectoryServer.
func (s *Server) GetMediaDirectory(ctx context.Context, _ *clusterpb.GetMediaDirectoryRequest) (*clusterpb.GetMediaDirectoryResponse, error) {
	if err := s.authorizeCaller(ctx, pki.RoleGateway, pki.RoleOperator); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteExpired()
	return &clusterpb.GetMediaDirectoryResponse{Forwarders: s.forwarders.listValues(), TurnServers: s.turnServers.listValues()}, nil
}

// AnnounceForwarder repeats the announcement of endpoint until ctx ends.
func AnnounceForwarder(ctx context.Context, leader clusterpb.MediaDirectoryClient, endpoint *clusterpb.MediaEndpoint) {
	for interval := time.Duration(0); clock.Sleep(ctx, interval); {
		callContext, cancel := context.WithTimeout(ctx, announcementInterval)
		if _, err := leader.AnnounceForwarder(callContext, endpoint); err == nil {
			interval = announcementInterval
		} else {
			interval = min(interval+RetryInterval, announcementInterval)
		}
		cancel()
	}
}
