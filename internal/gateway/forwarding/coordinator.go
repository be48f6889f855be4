// Package forwarding decides, for one meeting, which forwarder carries which member.
//
// A [Coordinator] admits transports, keeps the forwarders' view of the meeting current,
// and moves members off forwarders that fail or leave the assignment. It does no I/O:
// its methods take the time and one input, and [Coordinator.Flush] returns the effects.
// Nothing here is durable. A new owner recovers it from the forwarders.
package forwarding

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// Coordinator is the media state of one meeting at its owner. It is not safe for concurrent use.
type Coordinator struct {
	assignment *clusterpb.Assignment
	// forwarders has one entry per forwarder of assignment, in its order.
	forwarders []*forwarder
	members    map[uint32]*member
	// requests has the transports whose Admit is unanswered, by request ID.
	requests      map[uint64]*transport
	lastRequestID uint64
	// waiting has the transports that are in stateWaiting, and may have released ones.
	waiting []*transport
	// expiring has the transports with a releaseTime.
	expiring map[*transport]struct{}

	extension  extensionState
	publishers publisherState
	rooms      roomState
	moves      moveState
	// startTime is when this owner took over the meeting.
	startTime time.Duration
	// recoveryDeadline is not zero while a new owner waits for the forwarders' transports.
	recoveryDeadline        time.Duration
	lastFeedbackTimeoutTime time.Duration
	isClosing               bool

	effects Effects
}

// Effects is what the caller must do, in the order of the fields.
type Effects struct {
	// Commands go to the forwarders that they name, in order.
	Commands []*clusterpb.Command
	// Admissions has the results of calls of Acquire that returned nothing.
	Admissions []AdmissionResult
	Messages   []MemberMessage
	// Speakers has the member index of each new dominant speaker.
	Speakers []uint32
	// UplinkOutages has the member index of each recorded member whose media does not reach its forwarder.
	UplinkOutages []uint32
	// Extension is answered with HandleExtension.
	Extension *clusterpb.ExtendAssignmentRequest
	// Stopped has leaving forwarders that have closed the meeting, for ConfirmStopped.
	Stopped []uint64
	// FailedPaths has the paths to forwarders that do not answer.
	FailedPaths []lease.Path
	// TimedOutForwarders has forwarders from which most of the meeting's clients receive nothing, for ResolveMeetingRequest.SilentForwarder.
	TimedOutForwarders []uint64
	// WakeTime, if not zero, is when Flush has more to do.
	WakeTime time.Duration
}

// AdmissionResult says that Acquire now returns a grant, or that the admission failed with Err.
type AdmissionResult struct {
	MemberIndex uint32
	TransportID uint16
	Err         *signaling.Error
}

// MemberMessage is a message for one member's client.
type MemberMessage struct {
	MemberIndex uint32
	Message     *signaling.ServerMessage
}

// Member describes a member to the Coordinator.
type Member struct {
	Index      uint32
	SlotLayers []uint32
	// HasMedia is false for a member that holds only a reservation.
	HasMedia   bool
	IsTeacher  bool
	IsRecorder bool
	Sources    signaling.MemberState
	Room       uint8
}

// New returns the coordinator of an owner that has just loaded the roster with members.
func New(now time.Duration, assignment *clusterpb.Assignment, members []Member) *Coordinator {
	c := &Coordinator{
		// An answer to an earlier coordinator of this meeting must not match a request of this one.
		lastRequestID: uint64(now),
		startTime:     now,
		members:       make(map[uint32]*member, len(members)),
		requests:      map[uint64]*transport{},
		expiring:      map[*transport]struct{}{},
		publishers:    publisherState{members: map[uint32]*member{}},
	}
	for _, description := range members {
		c.CommitMember(description)
	}
	if len(members) > 0 {
		c.recoveryDeadline = now + recoveryTimeout
	}
	c.SetAssignment(now, assignment)
	return c
}

// Flush returns the effects of all inputs since the last call.
func (c *Coordinator) Flush(now time.Duration) Effects {
	c.finishRecovery(now)
	if !c.isClosing {
		c.startMoves(now)
		c.placeWaiting(now)
		c.syncPublishers(now)
		c.advanceHandOvers(now)
		c.syncPublishers(now)
		c.sendEnforcementRequests(now)
		c.reportTimedOutForwarders(now)
	}
	c.closeForwarders(now)
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// Tick handles timeouts. The caller calls it about twice a second.
func (c *Coordinator) Tick(now time.Duration) {
	for _, admitting := range ordered.Entries(c.requests) {
		if f := admitting.forwarder; now >= admitting.deadline {
			c.failAdmission(admitting, errNoForwarder)
			c.probeForwarder(now, f)
		}
	}
	for expired := range ordered.SortEntries(c.expiring, compareTransports) {
		if now >= expired.releaseTime {
			c.releaseTransport(expired)
			c.queueMove(expired.member)
		}
	}
	for _, f := range c.forwarders {
		c.checkForwarder(now, f)
	}
	c.retryMoves()
}

// Close releases the meeting on all forwarders. The coordinator must have no members.
func (c *Coordinator) Close() { c.isClosing = true }

// CancelClose starts the meeting again on the forwarders that are not leaving.
func (c *Coordinator) CancelClose(now time.Duration) {
	c.isClosing = false
	c.SetAssignment(now, c.assignment)
}

// IsClosed reports whether every forwarder has confirmed Close.
func (c *Coordinator) IsClosed() bool {
	for _, f := range c.forwarders {
		if !f.isClosed {
			return false
		}
	}
	return c.isClosing
}

func (c *Coordinator) wakeAt(wakeTime time.Duration) {
	if c.effects.WakeTime == 0 || wakeTime < c.effects.WakeTime {
		c.effects.WakeTime = wakeTime
	}
}

func (c *Coordinator) reportFailedPath(kind lease.PathKind, f *forwarder) {
	c.effects.FailedPaths = append(c.effects.FailedPaths, lease.Path{Kind: kind, Target: f.incarnation})
}

func (c *Coordinator) notifyMember(m *member, message *signaling.ServerMessage) {
	c.effects.Messages = append(c.effects.Messages, MemberMessage{m.Index, message})
}

// sendCommand completes command's header and queues it for f.
func (c *Coordinator) sendCommand(f *forwarder, command *clusterpb.Command) {
	command.MeetingId = c.assignment.MeetingId
	command.Epoch, command.OwnerEpoch = c.assignment.Epoch, c.assignment.OwnerEpoch
	command.ForwarderIncarnation = f.incarnation
	c.effects.Commands = append(c.effects.Commands, command)
}

// sendRequest is sendCommand for a command that is answered. It returns the request ID.
func (c *Coordinator) sendRequest(f *forwarder, command *clusterpb.Command) uint64 {
	c.lastRequestID++
	command.RequestId = c.lastRequestID
	c.sendCommand(f, command)
	return command.RequestId
}
