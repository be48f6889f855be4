package forwarder

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

// closedMeetingLifetime is how long the epochs of a closed meeting still reject older commands.
const closedMeetingLifetime = 10 * time.Minute

type registryConfig struct {
	system          system.System
	loops           []*engine.Loop
	relays          *relaySocket
	fingerprint     dtls.Fingerprint
	publicAddresses []netip.Addr
	tcpPort         uint16
	// budget is guarded by the registry's mutex.
	budget *budget.Budget
	// reserve is the newest one of any assignment.
	reserve *clusterpb.Reserve
	// readCoreCount returns budget.Sample.CoreCount.
	readCoreCount func() float64
}

// registry holds the control state of the current incarnation: its meetings,
// their epochs and their admissions. It instructs the loops in the order of the commands.
type registry struct {
	registryConfig

	mutex sync.Mutex
	// incarnation is zero while the forwarder has none. Every command is then refused.
	incarnation    uint64
	meetings       map[string]*meeting
	closedMeetings map[string]closedMeeting
	balancer       *loopBalancer
	meter          workMeter
	reachability   reachability
	loadTime       time.Time
	isDraining     bool
	isStopped      bool
	refusalCount   uint64
	// preemptible is in the order of admission.
	preemptible []preemptibleTransport
	// displaced has the transports that a recent failover has brought, with a reservation.
	displaced            []preemptibleTransport
	retainedReservations map[memberKey]retainedReservation
}

// epochs orders the senders of a meeting's commands.
type epochs struct {
	assignment, owner uint64
	// stream orders the control streams of one owner. An abandoned stream can still deliver buffered commands.
	stream uint64
}

type closedMeeting struct {
	epochs
	closeTime time.Time
}

func newRegistry(config registryConfig) *registry {
	return &registry{
		registryConfig:       config,
		meetings:             map[string]*meeting{},
		closedMeetings:       map[string]closedMeeting{},
		balancer:             newLoopBalancer(len(config.loops), config.budget.GetLoopKbps),
		meter:                newWorkMeter(len(config.loops), config.system.ReadProcessCPUTime()),
		retainedReservations: map[memberKey]retainedReservation{},
		loadTime:             config.system.ReadWallClock(),
	}
}

func newRefusal(code signaling.ErrorCode, format string, arguments ...any) *clusterpb.Event {
	refusal := &clusterpb.Refusal{Code: string(code), Message: fmt.Sprintf(format, arguments...)}
	return &clusterpb.Event{Kind: &clusterpb.Event_Refusal{Refusal: refusal}}
}

// addRetryInterval completes a refusal after which a retry can succeed. refusal may be nil.
func (r *registry) addRetryInterval(refusal *clusterpb.Refusal) {
	switch signaling.ErrorCode(refusal.GetCode()) {
	case signaling.CodeOverloaded:
		refusal.RetryAfterMs = 1000 + rand.New(r.system).Uint32N(2000)
	case signaling.CodeUnavailable:
		refusal.RetryAfterMs = 100 + rand.New(r.system).Uint32N(200)
	}
}

// executeCommand applies one command and answers it on queue. It returns false,
// and does neither, if a newer stream of the same owner has replaced that of queue.
func (r *registry) executeCommand(command *clusterpb.Command, queue *eventQueue) bool {
	sendAnswer := func(answer *clusterpb.Event) {
		if command.RequestId != 0 {
			answer.MeetingId, answer.RequestId = command.MeetingId, command.RequestId
			r.addRetryInterval(answer.GetRefusal())
			queue.addEvent(answer)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sender, newest := epochs{command.Epoch, command.OwnerEpoch, queue.streamNumber}, r.findNewestEpochs(command.MeetingId)
	if sender.owner == newest.owner && sender.stream < newest.stream {
		return false
	}
	if refusal := r.checkEpochs(command, newest); refusal != nil {
		sendAnswer(refusal)
		return true
	}
	if meeting := r.meetings[command.MeetingId]; meeting != nil {
		meeting.epochs = sender
	}
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_CloseMeeting:
		r.closeMeeting(command.MeetingId, sender, func() { sendAnswer(&clusterpb.Event{}) })
	case *clusterpb.Command_SyncMeeting:
		r.syncMeeting(command.MeetingId, sender, kind.SyncMeeting, queue, sendAnswer)
	default:
		sendAnswer(r.executeTransportCommand(command))
	}
	return true
}

func (r *registry) findNewestEpochs(meetingID string) epochs {
	if meeting := r.meetings[meetingID]; meeting != nil {
		return meeting.epochs
	}
	return r.closedMeetings[meetingID].epochs
}

// checkEpochs refuses a command for another incarnation or from a superseded assignment or owner.
func (r *registry) checkEpochs(command *clusterpb.Command, newest epochs) *clusterpb.Event {
	if r.incarnation == 0 || command.ForwarderIncarnation != r.incarnation {
		return newRefusal(signaling.CodeUnavailable, "the command is for forwarder incarnation %d; this is %d",
			command.ForwarderIncarnation, r.incarnation)
	}
	if command.Epoch < newest.assignment || command.OwnerEpoch < newest.owner {
		return newRefusal(signaling.CodeUnavailable, "the command has epoch %d and owner epoch %d; the forwarder has seen %d and %d",
			command.Epoch, command.OwnerEpoch, newest.assignment, newest.owner)
	}
	return nil
}

// closeMeeting calls onClosed once no loop can send another packet of the meeting.
func (r *registry) closeMeeting(meetingID string, sender epochs, onClosed func()) {
	r.closedMeetings[meetingID] = closedMeeting{sender, r.system.ReadWallClock()}
	r.removeMeeting(meetingID, onClosed)
}

// removeMeeting asks every loop even if the meeting is unknown, because an earlier close may still be queued there.
func (r *registry) removeMeeting(meetingID string, onClosed func()) {
	key := relay.ComputeMeetingKey(meetingID)
	if meeting := r.meetings[meetingID]; meeting != nil {
		for _, transport := range meeting.transports {
			r.freeTransport(meeting, transport)
		}
		r.budget.ReplaceCost(meeting.computeCost(), budget.Cost{})
		r.balancer.removeMeeting(meeting.loopIndexes[0])
		r.relays.removeMeeting(key)
		delete(r.meetings, meetingID)
	}
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(r.loops)))
	for _, loop := range r.loops {
		loop.CloseMeeting(key, func() {
			if remainingCount.Add(-1) == 0 {
				onClosed()
			}
		})
	}
}

func (r *registry) startIncarnation(incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStopped {
		r.incarnation = incarnation
		r.relays.setIncarnation(incarnation)
	}
}

// endIncarnation drops every meeting and waits for the loops, because the next incarnation's lease would let them send again.
func (r *registry) endIncarnation() {
	r.mutex.Lock()
	r.incarnation = 0
	for meetingID := range r.meetings {
		r.removeMeeting(meetingID, func() {})
	}
	r.mutex.Unlock()
	for _, loop := range r.loops {
		loop.WaitForTasks()
	}
}

// stop refuses all further commands.
func (r *registry) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnation, r.isStopped = 0, true
}

func (r *registry) startDraining() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDraining = true
}

func (r *registry) countMeetings() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.meetings)
}
