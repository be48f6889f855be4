package clusternet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// PathCheckTimeout lets TCP repeat one lost SYN.
const PathCheckTimeout = 2 * time.Second

// CheckPaths returns the addresses of request to which a TCP connection opens within PathCheckTimeout.
func (n *Network) CheckPaths(ctx context.Context, request *clusterpb.CheckShardAdditionRequest) *clusterpb.CheckShardAdditionResponse {
	ctx, cancel := context.WithTimeout(ctx, PathCheckTimeout)
	defer cancel()
	reachedAddresses := make([]string, len(request.GetAddresses()))
	var dials sync.WaitGroup
	for index, address := range request.GetAddresses() {
		dials.Go(func() {
			if connection, err := n.DialTCP(ctx, address); err == nil {
				reachedAddresses[index] = address
				_ = connection.Close() // It has carried no data.
			}
		})
	}
	dials.Wait()
	return &clusterpb.CheckShardAdditionResponse{ReachedAddresses: slices.DeleteFunc(reachedAddresses, func(address string) bool { return address == "" })}
}

// GatewayPathsServer implements clusterpb.GatewayPathsServer.
type GatewayPathsServer struct {
	clusterpb.UnimplementedGatewayPathsServer
	Network *Network
}

// CheckShardAddition is CheckPaths for the operator, and for a store member that repeats a canceled addition.
func (s GatewayPathsServer) CheckShardAddition(ctx context.Context, request *clusterpb.CheckShardAdditionRequest) (*clusterpb.CheckShardAdditionResponse, error) {
	if err := RequireCallerRole(ctx, pki.RoleOperator, pki.RoleGlobalController); err != nil {
		return nil, err
	}
	return s.Network.CheckPaths(ctx, request), nil
}
