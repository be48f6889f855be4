package forwarder

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// maxQueuedEventCount ends the stream of a gateway that has stopped reading. It reconnects and synchronizes.
	maxQueuedEventCount = 200_000
	// maxBatchEventCount keeps a batch far below gRPC's message size limit.
	maxBatchEventCount = 1000
	// gatewaySilenceTimeout is when a gateway that has not closed its stream counts as lost.
	gatewaySilenceTimeout = 2 * clusterpb.CommandBatchInterval
)

// eventQueue holds the events for one control stream. Adding never blocks.
type eventQueue struct {
	// streamNumber increases with each stream that the forwarder accepts.
	streamNumber    uint64
	onEvent         func()
	isGatewaySilent atomic.Bool

	mutex  sync.Mutex
	events []*clusterpb.Event
	// isClosed means that the stream has ended or overflowed; events are discarded.
	isClosed bool
	// isHeld collects the answers to one meeting's commands for one message.
	isHeld bool
}

func (q *eventQueue) addEvent(event *clusterpb.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed = q.isClosed || len(q.events) == maxQueuedEventCount; !q.isClosed {
		q.events = append(q.events, event)
	}
	if !q.isHeld {
		q.onEvent()
	}
}

func (q *eventQueue) setHeld(isHeld bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isHeld = isHeld; !isHeld && (len(q.events) > 0 || q.isClosed) {
		q.onEvent()
	}
}

// takeEvents removes the next batch. It returns false if the queue has overflowed.
func (q *eventQueue) takeEvents() ([]*clusterpb.Event, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.events), maxBatchEventCount)
	events := q.events[:count:count]
	if q.events = q.events[count:]; len(q.events) == 0 {
		q.events = nil
	}
	return events, !q.isClosed
}

func (q *eventQueue) hasReader() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.isClosed && !q.isGatewaySilent.Load()
}

func (q *eventQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events, q.isClosed = nil, true
}

// controlServer serves the gateways' command streams.
type controlServer struct {
	clusterpb.UnimplementedForwarderServer
	core *Core
}

// Control implements clusterpb.ForwarderServer.
func (c *controlServer) Control(stream clusterpb.Forwarder_ControlServer) error {
	signal := make(chan struct{}, 1)
	control := c.core.OpenStream(func() {
		select {
		case signal <- struct{}{}:
		default:
		}
	})
	defer control.Close()
	receiveError := make(chan error, 1)
	go func() { receiveError <- c.receiveCommands(stream, control) }()
	for {
		select {
		case err := <-receiveError:
			return err
		case <-signal:
			if err := sendEvents(stream, control); err != nil {
				return err
			}
		}
	}
}

func (c *controlServer) receiveCommands(stream clusterpb.Forwarder_ControlServer, control ControlStream) error {
	silence := time.AfterFunc(gatewaySilenceTimeout, func() { control.queue.isGatewaySilent.Store(true) })
	defer silence.Stop()
	for {
		batch, err := stream.Recv()
		silence.Reset(gatewaySilenceTimeout)
		control.queue.isGatewaySilent.Store(false)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for commands := range clusterpb.SplitByMeeting(batch.Commands) {
			if err := c.executeCommands(commands, control); err != nil {
				return err
			}
		}
	}
}

func (c *controlServer) executeCommands(commands []*clusterpb.Command, control ControlStream) error {
	control.queue.setHeld(true)
	defer control.queue.setHeld(false)
	for _, command := range commands {
		for _, loop := range c.core.Loops {
			loop.WaitForTaskCapacity()
		}
		var isCurrent bool
		if !c.core.onPanic.RunTask(func() { isCurrent = control.ExecuteCommand(command) }) {
			// The gateway opens another stream, and its synchronization shows that the meeting's transports have ended.
			c.core.discardMeeting(command.MeetingId)
			return status.Errorf(codes.Internal, "a command for meeting %q panicked", command.MeetingId)
		}
		if !isCurrent {
			// If the gateway still uses this stream, it opens another and synchronizes.
			return status.Error(codes.Aborted, "a newer stream of the same owner has commanded the meeting")
		}
	}
	return nil
}

// discardMeeting removes a meeting that a panic has left in an unknown state. The epochs stay known, so stale commands are still refused.
func (c *Core) discardMeeting(meetingID string) {
	r := c.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !c.onPanic.RunTask(func() { r.closeMeeting(meetingID, r.findNewestEpochs(meetingID), func() {}) }) {
		// A part of the meeting's cost stays in the budget.
		delete(r.meetings, meetingID)
		r.removeMeeting(meetingID, func() {})
	}
}

func sendEvents(stream clusterpb.Forwarder_ControlServer, control ControlStream) error {
	for {
		events, ok := control.TakeEvents()
		if !ok {
			return status.Errorf(codes.ResourceExhausted, "more than %d events were unread", maxQueuedEventCount)
		}
		if len(events) == 0 {
			return nil
		}
		if err := stream.Send(&clusterpb.EventBatch{Events: events}); err != nil {
			return err
		}
	}
}
