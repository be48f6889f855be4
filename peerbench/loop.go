package main

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

const (
	// pollInterval is that of galemeet's generator. Polling spares the server the cost of waking a receiver.
	pollInterval = time.Millisecond
	// drainDuration follows the plan, so that its last pictures can arrive.
	drainDuration = 500 * time.Millisecond
)

// task receives its scheduled time, so that a late loop does not count against the server.
type task func(now time.Duration)

type timer struct {
	deadline time.Duration
	// order keeps timers with equal deadlines in the order of scheduling.
	order uint64
	task  task
}

// timerHeap implements heap.Interface.
type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }
func (h timerHeap) Less(a, b int) bool {
	return h[a].deadline < h[b].deadline || h[a].deadline == h[b].deadline && h[a].order < h[b].order
}
func (h timerHeap) Swap(a, b int)   { h[a], h[b] = h[b], h[a] }
func (h *timerHeap) Push(entry any) { *h = append(*h, entry.(*timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// loop runs all sessions on one goroutine. Only postTask and readClock may be called from others.
type loop struct {
	ctx         context.Context
	options     options
	plan        *scenario.Plan
	writer      *history.Writer
	network     *network
	certificate *dtls.Certificate
	start       time.Time
	// oneWayDelay is half the RTT of every link.
	oneWayDelay time.Duration
	sessions    []*session

	timers           timerHeap
	timerCount       uint64
	schedulingDelays history.Histogram

	postedMutex sync.Mutex
	postedTasks []*timer
}

func newLoop(ctx context.Context, o options, plan *scenario.Plan, writer *history.Writer) (*loop, error) {
	certificate, err := dtls.GenerateCertificate()
	if err != nil {
		return nil, err
	}
	l := &loop{
		ctx: ctx, options: o, plan: plan, writer: writer, certificate: certificate,
		start: time.Now(), oneWayDelay: plan.Participants[0].GetLink(0).RTT / 2,
	}
	l.network, err = openNetwork(l.oneWayDelay)
	return l, err
}

func (l *loop) readClock() time.Duration { return time.Since(l.start) }

func (l *loop) scheduleTask(deadline time.Duration, run task) {
	l.timerCount++
	heap.Push(&l.timers, &timer{deadline: deadline, order: l.timerCount, task: run})
}

// repeatTask runs run at first and then every interval, until end.
func (l *loop) repeatTask(first, interval, end time.Duration, run task) {
	var repeat task
	repeat = func(now time.Duration) {
		if now < end {
			run(now)
			l.scheduleTask(now+interval, repeat)
		}
	}
	l.scheduleTask(first, repeat)
}

// postTask runs run on the loop after delay.
func (l *loop) postTask(delay time.Duration, run task) {
	l.postedMutex.Lock()
	defer l.postedMutex.Unlock()
	l.postedTasks = append(l.postedTasks, &timer{deadline: l.readClock() + delay, task: run})
}

// reportError records a defect of the driver, which makes the run invalid.
func (l *loop) reportError(now time.Duration, err error) {
	if err != nil {
		l.writer.WriteRun(&history.HarnessError{At: now, Message: err.Error()})
	}
}

func (l *loop) runPlan() error {
	for _, planned := range l.plan.Sessions {
		s := newSession(l, planned)
		l.sessions = append(l.sessions, s)
		l.scheduleTask(planned.Start, s.startSession)
	}
	end := l.plan.Scenario.Duration + drainDuration
	for now := l.readClock(); now < end; now = l.readClock() {
		if err := l.ctx.Err(); err != nil {
			return err
		}
		if err := l.network.receiveDatagrams(l.readClock); err != nil {
			return err
		}
		l.runDueEvents(now)
		l.network.sendDueDatagrams(now)
		time.Sleep(now + pollInterval - l.readClock())
	}
	for _, s := range l.sessions {
		s.flushRecords()
	}
	l.writer.WriteRun(&history.GeneratorSample{At: end, SchedulingDelays: l.schedulingDelays, SocketDropCount: l.network.countDrops()})
	return nil
}

func (l *loop) runDueEvents(now time.Duration) {
	l.postedMutex.Lock()
	posted := l.postedTasks
	l.postedTasks = nil
	l.postedMutex.Unlock()
	for _, entry := range posted {
		l.scheduleTask(entry.deadline, entry.task)
	}
	l.network.deliverDueDatagrams(now)
	for len(l.timers) > 0 && l.timers[0].deadline <= now {
		entry := heap.Pop(&l.timers).(*timer)
		l.schedulingDelays.Add(l.readClock() - entry.deadline)
		entry.task(entry.deadline)
	}
}
