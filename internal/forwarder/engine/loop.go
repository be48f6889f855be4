package engine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// maintenanceInterval paces relay refreshes, timeouts and statistics. A shorter
	// one wakes thousands of nearly idle forwarders on a test machine more often.
	maintenanceInterval = 250 * time.Millisecond
	// emptyMaintenanceInterval replaces maintenanceInterval on a loop with no meeting.
	emptyMaintenanceInterval = 2 * time.Second
	// maxReceiveBatchCount bounds the batches read between two rounds of sending.
	maxReceiveBatchCount = 8
	// starvedRoundDuration bounds the sending, and the receiving, of a loop that runs for only a part of that time.
	starvedRoundDuration = 40 * time.Millisecond
	// toleratedLateness is the ordinary delay of a service, for which the pacer leaves room.
	toleratedLateness = 5 * time.Millisecond
	// leasePollInterval is how soon sending resumes after the lease returns.
	leasePollInterval = 10 * time.Millisecond
	// stallTimeout is how long a loop may be overdue before the forwarder stops renewing its lease.
	stallTimeout = 500 * time.Millisecond
)

// Loop is one event loop. Its unexported fields and methods belong to the goroutine of Run.
type Loop struct {
	config Config
	index  int
	socket udp.Socket
	// siblings holds all loops of the process, by index.
	siblings []*Loop
	// now is the time of the last clock reading. The loop reads the clock after each system call.
	now       time.Duration
	readClock func() time.Duration

	meetings map[relay.MeetingKey]*meeting
	sessions sessionIndex
	poller   streamPoller
	wheel    serviceQueue
	// updatedSources have new packets of which their subscribers have not been told.
	updatedSources      []*source
	nextMaintenanceTime time.Duration

	batch        sendBatch
	batching     batchingPolicy
	builder      burstBuilder
	handshakes   handshakeQueue
	handOvers    handOverQueue
	relayScratch relayScratch
	stunCodec    ice.Codec
	received     inboxContent
	governor     overload.Governor
	denial       denialDetector
	shedding     sheddingScratch
	counters     Counters
	// mediaBytes is the IP size of all bursts, less their padding.
	mediaBytes     uint64
	idleDetector   idleDetector
	providerGroups providerGroups
	// egressResumeTime is when the egress limit and the lease allow the next service.
	egressResumeTime time.Duration
	// upshiftDrainTime is like keyframeDrainTime, for the keyframes that raised fan-out limits will cause.
	upshiftDrainTime time.Duration
	// keyframeDrainTime is when the loop will have sent the keyframes so far to all their subscribers.
	keyframeDrainTime    time.Duration
	nextDelayedAudioTime time.Duration
	// isBound is true while the goroutine of Run is locked to a thread on the loop's own core.
	isBound bool
	// holder is nil unless this is the only loop, and the process has one core.
	holder *processorHolder

	inbox inbox
	// ended is closed when Run returns.
	ended chan struct{}
	// progressDeadline is the time by which a healthy loop starts its next iteration.
	progressDeadline atomic.Int64
	statistics       atomic.Pointer[Statistics]
	expectedKbps     atomic.Int64
	isBaseOnly       atomic.Bool
}

func newLoop(config Config, index int, socket udp.Socket, siblings []*Loop) *Loop {
	now := config.System.ReadClock()
	l := &Loop{
		config:    config,
		index:     index,
		socket:    socket,
		siblings:  siblings,
		readClock: config.System.ReadClock,
		now:       now,
		meetings:  map[relay.MeetingKey]*meeting{},
		sessions:  newSessionIndex(config.CloseBridgedClient),
		ended:     make(chan struct{}),
		governor:  overload.NewGovernor(now),
	}
	l.wheel.setTime(now)
	l.progressDeadline.Store(int64(now + stallTimeout))
	l.statistics.Store(&Statistics{})
	return l
}

// HasProgress reports whether the loop is running on schedule, even if saturated.
func (l *Loop) HasProgress() bool { return l.readClock() < time.Duration(l.progressDeadline.Load()) }

// Run serves the loop's socket until ctx ends or the socket fails.
func (l *Loop) Run(ctx context.Context) (err error) {
	defer close(l.ended)
	if len(l.config.Cores) == 1 && len(l.siblings) == 1 {
		if l.holder, err = newProcessorHolder(); err != nil {
			return err
		}
		defer l.holder.close()
	}
	defer l.unbindCore()
	defer context.AfterFunc(ctx, l.socket.Wake)()
	defer l.handshakes.group.Wait()
	defer func() {
		for _, meeting := range ordered.Entries(l.meetings) {
			meeting.close()
		}
	}()
	for ctx.Err() == nil {
		receivedCount, err := l.receiveInput()
		if err != nil {
			return err
		}
		l.waitForWork(l.sendOutput(), receivedCount)
	}
	return nil
}

// sendOutput does the work that is due, and reports whether some remains.
func (l *Loop) sendOutput() (hasDueSessions bool) {
	l.notifySubscribers()
	l.poller.pollStreams(l.now)
	l.advanceHandOvers()
	l.advanceHandshakes()
	if l.now >= l.nextMaintenanceTime {
		l.runMaintenance()
	}
	hasDueSessions = l.serviceDueSessions()
	l.flushBatch()
	l.flushRelayBundles()
	return hasDueSessions
}

// receiveInput handles the queued datagrams and the inbox, and returns the number of datagrams and relay messages.
func (l *Loop) receiveInput() (receivedCount int, err error) {
	endTime := l.readClock() + starvedRoundDuration
	// A starved loop has long rounds, in which more datagrams arrive.
	for batchCount := 0; batchCount < maxReceiveBatchCount || l.isStarved(); batchCount++ {
		messages, err := l.socket.Receive()
		if err != nil {
			return 0, err
		}
		l.advanceClock()
		// The inbox comes first: a client's first datagram may closely follow the task that adds its session.
		receivedCount += l.drainInbox()
		l.prefetchReceivers(messages)
		for index := range messages {
			l.handleMessage(&messages[index])
		}
		receivedCount += len(messages)
		l.counters.ReceivedDatagrams += uint64(len(messages))
		if len(messages) < udp.BatchSize || l.now >= endTime {
			break
		}
	}
	return receivedCount, nil
}

func (l *Loop) handleMessage(message *udp.Message) {
	defer l.containDatagramPanic(message.Remote)
	l.sessions.arrivalAddress = message.Local
	l.handleDatagram(message.Payload, message.Remote, l.now-message.Age)
}

func (l *Loop) drainInbox() (messageCount int) {
	if !l.inbox.hasContent.Load() {
		return 0
	}
	l.inbox.swapContent(&l.received)
	l.idleDetector.noteActivity()
	for _, task := range l.received.tasks {
		task()
	}
	data := l.received.data
	for _, message := range l.received.messages {
		if !l.config.OnPanic.RunTask(func() { l.handleRelayBundle(message.sender, data[:message.length]) }) {
			l.discardRelayedMeeting()
		}
		data = data[message.length:]
	}
	return len(l.received.messages)
}

// serviceDueSessions sends for at most one poll interval and reports whether sessions are still due.
func (l *Loop) serviceDueSessions() bool {
	if !l.config.Host.HoldsLease() {
		// flushBatch enforces the lease. This check keeps the cursors in place, so that a short lapse loses nothing.
		l.egressResumeTime = l.now + leasePollInterval
		l.observeLateness(0)
		return false
	}
	sendDuration := l.batching.getPollInterval()
	if l.isStarved() {
		// The loop's other work grows with the time since the last round, and would leave it no share.
		sendDuration = starvedRoundDuration
	}
	for endTime := l.now + sendDuration; l.now < endTime && l.now >= l.egressResumeTime; {
		session, lateness := l.wheel.popDueSession(l.now)
		if session == nil {
			l.observeLateness(0)
			return false
		}
		session.service(lateness - toleratedLateness)
	}
	lateness := l.wheel.measureLateness(l.now)
	l.observeLateness(lateness)
	l.sendDelayedAudio(lateness)
	return l.now >= l.egressResumeTime
}

func (l *Loop) waitForWork(hasDueSessions bool, receivedCount int) {
	if hasDueSessions || receivedCount >= maxReceiveBatchCount*udp.BatchSize {
		l.progressDeadline.Store(int64(l.now + stallTimeout))
		l.yieldProcessor()
		return
	}
	wakeTime := max(l.wheel.findNextTime(l.nextMaintenanceTime), l.egressResumeTime)
	wakeTime = l.poller.findNextTime(wakeTime)
	if l.governor.AllowsStarts() {
		wakeTime = l.handshakes.findNextTime(wakeTime)
	}
	l.progressDeadline.Store(int64(max(wakeTime, l.now) + stallTimeout))
	l.denial.endWindow()
	startTime := l.readClock()
	if !l.isBound && receivedCount > 0 && l.idleDetector.isIdle {
		wakeTime = startTime + idlePollInterval
		l.config.System.Sleep(idlePollInterval)
	} else if l.isBound || (l.governor.IsBusy() && receivedCount > 0) {
		wakeTime = startTime + l.batching.getPollInterval()
		l.sleepForPollInterval()
	} else if wakeTime > startTime {
		l.socket.Wait(wakeTime - startTime)
	}
	l.governor.ObserveWait(l.readClock()-startTime, wakeTime-startTime)
}

func (l *Loop) runMaintenance() {
	l.nextMaintenanceTime = l.now + maintenanceInterval
	if len(l.meetings) == 0 {
		l.nextMaintenanceTime = l.now + emptyMaintenanceInterval
	}
	l.sessions.rebindingBudget = maxRebindingTrialCount
	l.updateGovernor()
	l.updateBinding()
	l.idleDetector.endInterval(l.counters.ReceivedDatagrams)
	l.batching = selectBatching(&l.governor)
	for _, meeting := range ordered.Entries(l.meetings) {
		meeting.runMaintenance()
	}
	l.publishStatistics()
}
