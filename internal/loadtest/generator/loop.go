package generator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

const (
	// pollInterval is the pause between two reads of a loop's sockets. A loop that polls spares
	// the forwarders the cost of waking it, which real clients do not impose either.
	pollInterval = time.Millisecond
	// maxReceiveGap is the longest time for which a loop handles timers without reading its sockets.
	maxReceiveGap = 2 * time.Millisecond
	// rateUpdateInterval is the resolution of the providers' capacity curves.
	rateUpdateInterval = 10 * time.Millisecond
)

type eventKind uint8

const (
	eventArrivals eventKind = iota
	eventUplinkPacket
	eventEngineTimer
	eventTask
)

// event is an entry of a loop's timer wheel.
type event struct {
	kind    eventKind
	session *session
	packet  *packet
	task    func(now time.Duration)
}

// loop runs a set of sessions on one goroutine. Only the fields below a mutex are shared.
type loop struct {
	generator *Generator
	plan      *scenario.Plan
	writer    *history.Writer
	wheel     *timerWheel[event]
	network   clientNetwork
	packets   packetPool
	meter     loopMeter
	// freeArrivals has the arrays of empty arrivalQueues, most recently used last.
	freeArrivals  [][]arrival
	deferredTasks []deferredTask
	// bursts is scratch space for the runs of datagrams with one sender and one receiver.
	bursts [][]receivedDatagram

	// pendingSessions has the sessions that have not started, in order of their start.
	pendingSessions []*scenario.Session
	sessions        map[*session]struct{}
	// tileChangeTimes caches Meeting.ListTileChangeTimes.
	tileChangeTimes map[*scenario.Meeting][]time.Duration
	// forwarders has an entry for the media address of every transport so far.
	forwarders map[netip.AddrPort]*forwarderPath
	// clockTime is the latest reading of the real clock.
	clockTime time.Duration
	// firstError is the first failure of the generator itself.
	firstError error

	inboxMutex        sync.Mutex
	inbox, spareInbox []wheelEntry[event]

	statusMutex sync.Mutex
	status      Status
	// signalingDelays has the lateness of this second's TCP connects and writes.
	signalingDelays history.Histogram
}

func newLoop(generator *Generator, name string, participants []*scenario.Participant) (_ *loop, err error) {
	l := &loop{
		generator: generator, plan: generator.options.Plan,
		// The zero Writer discards its records.
		writer:          &history.Writer{},
		sessions:        map[*session]struct{}{},
		tileChangeTimes: map[*scenario.Meeting][]time.Duration{},
		forwarders:      map[netip.AddrPort]*forwarderPath{},
	}
	for _, participant := range participants {
		l.pendingSessions = append(l.pendingSessions, participant.Sessions...)
	}
	slices.SortStableFunc(l.pendingSessions, func(a, b *scenario.Session) int { return cmp.Compare(a.Start, b.Start) })
	l.meter.initialize(len(l.plan.Providers))
	if generator.options.UsesSharedSockets() {
		if l.network, err = newSharedNetwork(l, participants); err != nil {
			return nil, err
		}
	} else {
		l.network = &dedicatedNetwork{loop: l}
	}
	if directory := generator.options.HistoryDirectory; directory != "" {
		if l.writer, err = history.NewWriter(directory, name); err != nil {
			return nil, errors.Join(err, l.network.closeSockets())
		}
	}
	return l, nil
}

func (l *loop) releaseResources() error {
	return errors.Join(l.firstError, l.network.closeSockets(), l.writer.Close())
}

// reportError records a failure of the generator, which makes the run invalid.
func (l *loop) reportError(err error) {
	if l.firstError == nil {
		l.firstError = fmt.Errorf("generator: %w", err)
		l.writer.WriteRun(&history.HarnessError{At: l.clockTime, Message: l.firstError.Error()})
	}
}

func (l *loop) run(ctx context.Context) {
	l.clockTime = l.generator.readClock()
	l.wheel = newTimerWheel[event](min(0, l.clockTime))
	l.scheduleNextStart()
	l.scheduleRateUpdate(0)
	l.scheduleSample(time.Second)
	l.scheduleTask(l.plan.Scenario.Duration+mediaGracePeriod, l.finishJoinedSessions)
	for ctx.Err() == nil && (!l.meter.isFinished || len(l.sessions) > 0) {
		startTime := l.generator.readClock()
		l.network.receiveDatagrams()
		isIdle := l.handleEvents()
		l.runDeferredTasks(startTime + pollInterval)
		if isIdle {
			l.generator.system.Sleep(startTime + pollInterval - l.clockTime)
		}
	}
	for running := range l.listSessions() {
		running.closeEngine(l.clockTime)
	}
}

func (l *loop) listSessions() iter.Seq2[*session, struct{}] {
	return ordered.SortEntries(l.sessions, func(a, b *session) int { return cmp.Compare(a.plan.ID, b.plan.ID) })
}

// handleEvents runs the expired events and reports whether none is left.
func (l *loop) handleEvents() (isIdle bool) {
	l.clockTime = l.generator.readClock()
	// The inbox is read after the clock, so that no task is older than an event that precedes it.
	l.inboxMutex.Lock()
	l.inbox, l.spareInbox = l.spareInbox[:0], l.inbox
	l.inboxMutex.Unlock()
	for _, entry := range l.spareInbox {
		l.wheel.schedule(entry.deadline, entry.value)
	}
	clear(l.spareInbox)
	for limit, handle := l.clockTime, l.handleSlot; l.wheel.expireSlot(limit, handle); {
		l.network.flushDatagrams()
		if l.clockTime = l.generator.readClock(); l.clockTime > limit+maxReceiveGap {
			return false
		}
	}
	return true
}

func (l *loop) handleSlot(entries []wheelEntry[event]) {
	for index := range entries {
		entries[index].value.prefetchFields()
	}
	entries[0].value.prefetchState()
	for index, entry := range entries {
		if index+1 < len(entries) {
			entries[index+1].value.prefetchState()
		}
		l.handleEvent(entry.deadline, entry.value)
	}
}

func (l *loop) handleEvent(deadline time.Duration, expired event) {
	now, target := deadline, expired.session
	if expired.kind == eventArrivals {
		target.handleArrivalTimer(deadline)
		return
	}
	l.recordDelay(deadline)
	if target != nil {
		target.advanceTime(deadline)
		now = target.now
	}
	switch {
	case expired.kind == eventUplinkPacket:
		l.network.sendDatagram(expired.packet)
	case expired.kind == eventEngineTimer:
		target.handleEngineTimer(deadline)
	case target == nil || !target.isClosed:
		expired.task(now)
	}
}

func (l *loop) scheduleTask(deadline time.Duration, task func(now time.Duration)) {
	l.wheel.schedule(deadline, event{kind: eventTask, task: task})
}

// postTask runs task on the loop at deadline, but not before the time of the call, unless target
// has closed by then. It is safe for concurrent use.
func (l *loop) postTask(target *session, deadline time.Duration, task func(now time.Duration)) {
	l.inboxMutex.Lock()
	defer l.inboxMutex.Unlock()
	l.inbox = append(l.inbox, wheelEntry[event]{max(deadline, l.generator.readClock()), event{kind: eventTask, session: target, task: task}})
}

func (l *loop) scheduleNextStart() {
	if len(l.pendingSessions) == 0 {
		return
	}
	l.scheduleTask(l.pendingSessions[0].Start, func(now time.Duration) {
		for ; len(l.pendingSessions) > 0 && l.pendingSessions[0].Start <= l.clockTime; l.pendingSessions = l.pendingSessions[1:] {
			if err := startSession(l, l.pendingSessions[0]); err != nil {
				l.reportError(fmt.Errorf("start session %d at %v: %w", l.pendingSessions[0].ID, now, err))
			}
		}
		l.scheduleNextStart()
	})
}

func (l *loop) scheduleRateUpdate(deadline time.Duration) {
	l.scheduleTask(deadline, func(time.Duration) {
		l.generator.queues.updateProviderRates(l.clockTime)
		l.scheduleRateUpdate(l.clockTime + rateUpdateInterval)
	})
}

// finishJoinedSessions ends the run, except for the sessions whose first join attempts are in progress.
func (l *loop) finishJoinedSessions(now time.Duration) {
	l.writeSamples(now)
	l.meter.isFinished = true
	for running := range l.listSessions() {
		running.advanceTime(now)
		if admissionDeadline := running.plan.Start + JoinGracePeriod; !running.isJoined && admissionDeadline > now {
			running.scheduleTask(admissionDeadline, running.closeEngine)
		} else {
			running.closeEngine(now)
		}
	}
}

func (l *loop) updateStatus(update func(*Status)) {
	l.statusMutex.Lock()
	defer l.statusMutex.Unlock()
	update(&l.status)
}

func (l *loop) getTileChangeTimes(meeting *scenario.Meeting) []time.Duration {
	times, isCached := l.tileChangeTimes[meeting]
	if !isCached {
		times = meeting.ListTileChangeTimes()
		l.tileChangeTimes[meeting] = times
	}
	return times
}
