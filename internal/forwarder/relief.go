package forwarder

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// reliefTimeout abandons a request whose report the next one has replaced.
const reliefTimeout = time.Second

// reliefRequester sends the reports of a shedding forwarder straight to the global
// leader. Through the zone controllers they would arrive seconds later.
type reliefRequester chan *clusterpb.ForwarderLoad

// offerLoad queues load if it asks for a move. It does not block.
func (r reliefRequester) offerLoad(load *clusterpb.ForwarderLoad) {
	if load.Shedding {
		select {
		case r <- load:
		default:
		}
	}
}

func (r reliefRequester) run(ctx context.Context, leader grpc.ClientConnInterface) {
	controller := clusterpb.NewGlobalControllerClient(leader)
	for {
		select {
		case <-ctx.Done():
			return
		case load := <-r:
			requestContext, cancel := context.WithTimeout(ctx, reliefTimeout)
			// After a failure, the next report repeats the request.
			_, _ = controller.RequestRelief(requestContext, &clusterpb.RequestReliefRequest{Load: load})
			cancel()
		}
	}
}
