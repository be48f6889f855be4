package failover

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// reopenInterval follows a failed stream. gRPC paces the connection attempts.
const reopenInterval = 20 * time.Millisecond

// controllerLink keeps a Supervise stream open to one zone controller.
type controllerLink struct {
	id         lease.ControllerID
	controller config.ZoneController
	connection *grpc.ClientConn
	// queries holds the newest unsent query, which supersedes all earlier ones.
	queries   chan *clusterpb.SuperviseRequest
	responses chan<- controllerResponse
	stop      context.CancelFunc
}

// sendQuery never blocks. Only one goroutine may call it.
func (l *controllerLink) sendQuery(query Query, topology *clusterpb.TopologyRecord) {
	request := &clusterpb.SuperviseRequest{Round: query.Round, RecoveredBootId: query.RecoveredBootID, ControllerName: l.controller.Name}
	if query.View != nil {
		request.View, request.Topology = leasewire.EncodeView(*query.View), topology
	}
	select {
	case <-l.queries:
	default:
	}
	l.queries <- request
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
			// The error of readResponses has the cause.
			return nil
		case request := <-l.queries:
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
		case l.responses <- controllerResponse{link: l, response: response}:
		}
	}
}
