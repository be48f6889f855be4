package gateway

import (
	"context"
	"sync"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
)

// service is the gRPC service for other gateways.
type service struct {
	clusterpb.UnimplementedGatewayServer
	router *router

	mutex sync.Mutex
	// streamContext is shared by the streams that started since the last closeStreams, or nil.
	streamContext context.Context
	cancelStreams context.CancelFunc
}

func (s *service) Proxy(stream clusterpb.Gateway_ProxyServer) error {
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
