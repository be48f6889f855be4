package clusternet

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/internal/pki"
)

// protocolName starts the user agent of every call. It changes with the store's format, because nodes of two formats cannot run side by side.
const protocolName = "galemeet/4"

// checkProtocol refuses a node of another release. It admits that release's commands,
// which the store refuses, because its restore must see that the global controllers run.
func checkProtocol(ctx context.Context) error {
	isCurrent := func(userAgent string) bool { return strings.HasPrefix(userAgent, protocolName+" ") }
	if slices.ContainsFunc(metadata.ValueFromIncomingContext(ctx, "user-agent"), isCurrent) || RequireCallerRole(ctx, pki.RoleOperator) == nil {
		return nil
	}
	return status.Error(codes.Unavailable, "the caller's release does not have the protocol "+protocolName+"; run one release on all nodes")
}

func listProtocolOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := checkProtocol(ctx); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := checkProtocol(stream.Context()); err != nil {
				return err
			}
			return handle(server, stream)
		}),
	}
}
