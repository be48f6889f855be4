package failover

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
)

// publishedDirectory is a Directory, which is nil before the first snapshot, until replaced is closed.
type publishedDirectory struct {
	*Directory
	replaced chan struct{}
}

// queuedPoll is a poll whose isHandled is closed once the Directory reflects it.
type queuedPoll struct {
	poll      Poll
	isHandled chan struct{}
}

func (d *Driver) publishDirectory(directory *Directory) {
	if previous := d.directory.Swap(&publishedDirectory{directory, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// AnswerPoll serves clusterpb.WitnessDirectory. It is safe for concurrent use.
func (d *Driver) AnswerPoll(ctx context.Context, request *clusterpb.PollWitnessesRequest) (*clusterpb.PollWitnessesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, WitnessPollTimeout)
	defer cancel()
	queued := queuedPoll{decodePoll(request), make(chan struct{})}
	select {
	case d.polls <- queued:
		<-queued.isHandled
	case <-ctx.Done():
	}
	current := d.directory.Load()
	for ctx.Err() == nil && (current.Directory == nil || !current.HasNews(queued.poll)) {
		select {
		case <-current.replaced:
			current = d.directory.Load()
		case <-ctx.Done():
		}
	}
	if current.Directory != nil {
		if answer, isActive := current.AnswerPoll(clock.ReadBootTime(), queued.poll); isActive {
			return encodeAnswer(answer), nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "incarnation %d is not an active forwarder", queued.poll.Incarnation)
}

func (d *Driver) handlePoll(ctx context.Context, now time.Duration, queued queuedPoll) {
	defer close(queued.isHandled)
	if d.machine.HandlePoll(now, queued.poll); d.machine.isDirectoryStale {
		d.applyEffects(ctx, d.machine.AdvanceClock(now))
	}
}
