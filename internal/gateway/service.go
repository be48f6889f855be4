package gateway

import (
	"context"
	"encoding/json"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// service is the gRPC service for other gateways and the operator's commands.
type service struct {
	clusterpb.UnimplementedGatewayServer
	router *router

	mutex sync.Mutex
	// streamContext is shared by the streams that started since the last closeStreams, or nil.
	streamContext context.Context
	cancelStreams context.CancelFunc
}

func (s *service) CallMeeting(ctx context.Context, request *clusterpb.MeetingCall) (*clusterpb.MeetingReply, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleGateway, pki.RoleOperator); err != nil {
		return nil, err
	}
	call := &meeting.Call{}
	if err := json.Unmarshal(request.Call, call); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "call: %v", err)
	}
	var reply *meeting.Reply
	if owned := s.router.findOwnedMeeting(ctx, request.MeetingId); owned != nil {
		reply = owned.RunCall(call)
	}
	if reply == nil {
		return nil, status.Error(codes.FailedPrecondition, "the gateway does not serve the meeting")
	}
	encoded, err := json.Marshal(reply)
	return &clusterpb.MeetingReply{Reply: encoded}, err
}

func (s *service) Proxy(stream clusterpb.Gateway_ProxyServer) error {
	if err := clusternet.RequireCallerRole(stream.Context(), pki.RoleGateway); err != nil {
		return err
	}
	return proxy.Serve(s.getStreamContext(), stream, s.router.attachProxied)
}

func (s *service) getStreamContext() context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streamContext == nil {
		s.streamContext, s.cancelStreams = context.WithCancel(context.Background())
	}
	return s.streamContext
}

// closeStreams disconnects the clients that are connected through other gateways.
func (s *service) closeStreams() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streamContext != nil {
		s.cancelStreams()
		s.streamContext = nil
	}
}
