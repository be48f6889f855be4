package failover

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// reopenInterval follows a failed stream. gRPC paces the connection attempts.
const reopenInterval = 20 * time.Millisecond

// controllerLink keeps a Supervise stream open to one zone controller.
type controllerLink struct {
	id         lease.ControllerID
	connection *grpc.ClientConn
	// queries holds the newest unsent query, which supersedes all earlier ones.
	queries   chan Query
	responses chan<- controllerResponse
}

func newControllerLink(id lease.ControllerID, connection *grpc.ClientConn, responses chan<- controllerResponse) *controllerLink {
	return &controllerLink{id: id, connection: connection, queries: make(chan Query, 1), responses: responses}
}

// sendQuery never blocks. Only one goroutine may call it.
func (l *controllerLink) sendQuery(query Query) {
	select {
	case <-l.queries:
	default:
	}
	l.queries <- query
}

// run closes the connection when ctx is canceled.
func (l *controllerLink) run(ctx context.Context) {
	defer l.connection.Close()
	for {
		// The Machine treats a controller without reports as unreachable, whatever the cause.
		_ = l.runStream(ctx)
		if !clock.Sleep(ctx, reopenInterval) {
			return
		}
	}
}

func (l *controllerLink) runStream(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := clusterpb.NewZoneControllerClient(l.connection).Supervise(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		defer cancel()
		return l.writeQueries(ctx, stream)
	})
	group.Go(func() error {
		defer cancel()
		return l.readResponses(ctx, stream)
	})
	return group.Wait()
}

func (l *controllerLink) writeQueries(ctx context.Context, stream clusterpb.ZoneController_SuperviseClient) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case query := <-l.queries:
			request := &clusterpb.SuperviseRequest{Round: query.Round, RecoveredBootId: query.RecoveredBootID}
			if query.View != nil {
				request.View = leasewire.EncodeView(*query.View)
			}
			if err := stream.Send(request); err != nil {
				return err
			}
		}
	}
}

func (l *controllerLink) readResponses(ctx context.Context, stream clusterpb.ZoneController_SuperviseClient) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case l.responses <- controllerResponse{controller: l.id, response: response}:
		}
	}
}
