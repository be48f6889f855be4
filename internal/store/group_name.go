package store

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/internal/sharding"
)

// groupNameHeader carries the GroupName for which a request is meant.
const groupNameHeader = "galemeet-store-group"

// GroupName identifies one of a cluster's etcd groups. An address does not, because another group may
// reuse it, and neither does etcd's cluster ID, which derives from the first addresses. A member
// refuses requests for another name than its own. The empty name matches every group.
type GroupName string

// FormatGroupName returns the name of the group with shardNumber.
func FormatGroupName(shardNumber int) GroupName {
	if shardNumber == sharding.GlobalGroup {
		return "the global group"
	}
	return GroupName(fmt.Sprint("shard ", shardNumber))
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (n GroupName) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{groupNameHeader: string(n)}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (GroupName) RequireTransportSecurity() bool { return false }

// CheckRequest returns an error if the request of ctx is for another group than n.
func (n GroupName) CheckRequest(ctx context.Context) error {
	for _, requested := range metadata.ValueFromIncomingContext(ctx, groupNameHeader) {
		if n != "" && requested != "" && requested != string(n) {
			return status.Errorf(codes.FailedPrecondition, "the member at this address belongs to %s; expected %s", n, requested)
		}
	}
	return nil
}

func (n GroupName) interceptRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := n.CheckRequest(ctx); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func (n GroupName) interceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := n.CheckRequest(stream.Context()); err != nil {
		return err
	}
	return handler(server, stream)
}
