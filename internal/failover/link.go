package failover

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// reopenInterval follows a failed stream. gRPC paces the connection attempts.
const reopenInterval = 20 * time.Millisecond

// refusalInterval follows a controller's refusal of the leader's settings.
const refusalInterval = time.Second

// controllerLink keeps a Supervise stream open to one zone controller.
type controllerLink struct {
	id         lease.ControllerID
	connection *grpc.ClientConn
	// leaseSettings is clusterpb.SuperviseRequest.LeaseSettings.
	leaseSettings string
	// queries holds the newest unsent query, which supersedes all earlier ones.
	queries   chan Query
	responses chan<- controllerResponse
}

func newControllerLink(id lease.ControllerID, connection *grpc.ClientConn, leaseSettings string, responses chan<- controllerResponse) *controllerLink {
	return &controllerLink{id: id, connection: connection, leaseSettings: leaseSettings, queries: make(chan Query, 1), responses: responses}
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
func (l *controllerLink) run(ctx context.Context, logger *slog.Logger) {
	defer l.connection.Close()
	for {
		// The Machine treats a controller without reports as unreachable, whatever the cause.
		if err := l.runStream(ctx); status.Code(err) == codes.FailedPrecondition {
			logger.Error("a zone controller refuses the leader", "controller_zone", l.id.Zone, "controller_index", l.id.Index, "error", err)
			clock.Sleep(ctx, refusalInterval)
		}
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
	for leaseSettings := l.leaseSettings; ; leaseSettings = "" {
		select {
		case <-ctx.Done():
			// The error of readResponses has the cause.
			return nil
		case query := <-l.queries:
			request := &clusterpb.SuperviseRequest{Round: query.Round, RecoveredBootId: query.RecoveredBootID, LeaseSettings: leaseSettings}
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
