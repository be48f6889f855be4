package forwarderlink

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// reconnectInterval separates streams that fail at once.
	reconnectInterval = 50 * time.Millisecond
	// maxQueueLength bounds the memory for a forwarder that does not read. Beyond it the
	// queue is discarded, and the meetings synchronize again.
	maxQueueLength = 100_000
)

var errQueueFull = errors.New("the forwarder does not read its commands")

type link struct {
	forwarder *clusterpb.Node
	cancel    context.CancelFunc
	wakeups   chan struct{}

	mutex    sync.Mutex
	channels map[string]*channel
	queue    []*clusterpb.Command
	// abortStream is nil while no stream is open or being opened.
	abortStream                 context.CancelCauseFunc
	isConnected                 bool
	lastUseTime, lastAnswerTime time.Time
	controlReports              lease.SlowPathFilter
}

type channel struct {
	link      *link
	meetingID string
	handler   Handler
	// isReset is guarded by link.mutex.
	isReset bool
}

func (l *link) openChannel(meetingID string, handler Handler) *channel {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opened := &channel{link: l, meetingID: meetingID, handler: handler}
	l.channels[meetingID] = opened
	return opened
}

func (l *link) isIdle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.channels) == 0 && (!l.isConnected || time.Since(l.lastUseTime) > idleTimeout)
}

func (c *channel) Send(commands ...*clusterpb.Command) {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isReset {
		return
	}
	l.queue = append(l.queue, commands...)
	if len(l.queue) > maxQueueLength && l.abortStream != nil {
		l.abortStream(errQueueFull)
	}
	select {
	case l.wakeups <- struct{}{}:
	default:
	}
}

func (c *channel) Resume() {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	c.isReset = false
}

func (c *channel) Close() {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.channels[c.meetingID] == c {
		delete(l.channels, c.meetingID)
	}
	l.lastUseTime = time.Now()
}

func (l *link) run(ctx context.Context, dial func(string) (*grpc.ClientConn, error), reportFailedPath func(lease.Path), logger *slog.Logger) {
	connection, err := dial(l.forwarder.ControlAddress)
	if err != nil {
		logger.Error("cannot connect to the forwarder's control address", "error", err)
		return
	}
	defer connection.Close()
	for {
		err := l.serveStream(ctx, clusterpb.NewForwarderClient(connection))
		if ctx.Err() != nil {
			return
		}
		logger.Info("control stream ended", "error", err)
		l.resetChannels()
		probeContext, cancelProbe := context.WithTimeout(ctx, reconnectInterval)
		if status.Code(err) == codes.Unavailable && sendProbe(probeContext, connection) == codes.Unavailable {
			reportFailedPath(lease.Path{Kind: lease.PathRefused, Target: l.forwarder.Incarnation})
		}
		cancelProbe()
		clock.Sleep(ctx, reconnectInterval)
	}
}

func (l *link) serveStream(ctx context.Context, client clusterpb.ForwarderClient) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	l.setStream(abort, false)
	stream, err := client.Control(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	l.setStream(abort, true)
	var sender sync.WaitGroup
	sender.Go(func() { l.sendCommands(ctx, stream) })
	abort(l.receiveEvents(stream))
	sender.Wait()
	return context.Cause(ctx)
}

func (l *link) setStream(abort context.CancelCauseFunc, isConnected bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.abortStream, l.isConnected = abort, isConnected
}

// sendCommands returns when the stream fails, which receiveEvents then reports.
func (l *link) sendCommands(ctx context.Context, stream clusterpb.Forwarder_ControlClient) {
	ticker := time.NewTicker(clusterpb.CommandBatchInterval)
	defer ticker.Stop()
	for isDue := false; ; {
		l.mutex.Lock()
		commands := l.queue
		l.queue = nil
		l.mutex.Unlock()
		if (len(commands) > 0 || isDue) && stream.Send(&clusterpb.CommandBatch{Commands: commands}) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-l.wakeups:
			isDue = false
		case <-ticker.C:
			isDue = true
		}
	}
}

func (l *link) receiveEvents(stream clusterpb.Forwarder_ControlClient) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		now := time.Now()
		l.mutex.Lock()
		for events := range clusterpb.SplitByMeeting(batch.Events) {
			if slices.ContainsFunc(events, func(event *clusterpb.Event) bool { return event.RequestId != 0 }) {
				l.lastAnswerTime = now
				l.controlReports.RecordAnswer()
			}
			if receiver := l.channels[events[0].MeetingId]; receiver != nil {
				receiver.handler.HandleForwarderEvents(l.forwarder.Incarnation, events...)
			}
		}
		l.mutex.Unlock()
	}
}

func (l *link) resetChannels() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue, l.abortStream, l.isConnected = nil, nil, false
	for _, c := range l.channels {
		c.isReset = true
		c.handler.HandleStreamReset(l.forwarder.Incarnation)
	}
}
