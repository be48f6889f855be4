// Package virtual provides processes, sockets and DTLS handshakes in virtual time.
//
// One Scheduler runs all of them on one thread, in an order that depends only on their seeds.
// Code that blocks runs as a Task, which is a coroutine.
package virtual

import (
	"container/heap"
	"iter"
	"time"
)

// Scheduler runs events in the order of their times, and simultaneous ones in the order of their scheduling.
type Scheduler struct {
	now      time.Duration
	events   eventQueue
	sequence uint64
	// current is nil while an event runs outside a task.
	current          *Task
	tasks, idleTasks []*Task
}

// NewScheduler returns a scheduler whose time starts at startTime.
func NewScheduler(startTime time.Duration) *Scheduler { return &Scheduler{now: startTime} }

// GetTime returns the time of the current event.
func (s *Scheduler) GetTime() time.Duration { return s.now }

// Schedule calls run after delay. run must not block.
func (s *Scheduler) Schedule(delay time.Duration, run func()) {
	s.sequence++
	s.events = append(s.events, event{s.now + max(delay, 0), s.sequence, run})
	heap.Fix(&s.events, len(s.events)-1)
}

// RunUntil runs the events up to endTime, and advances the time to it.
func (s *Scheduler) RunUntil(endTime time.Duration) {
	for len(s.events) > 0 && s.events[0].time <= endTime {
		s.RunNextEvent()
	}
	s.now = endTime
}

// RunNextEvent advances the time to the earliest event, which must exist, and runs it.
func (s *Scheduler) RunNextEvent() {
	next := s.events[0]
	heap.Pop(&s.events)
	s.now = next.time
	next.run()
}

// Stop makes every task return from its current and all later waits at once. The caller has told them to end.
func (s *Scheduler) Stop() {
	for _, s.current = range s.tasks {
		s.current.stop()
	}
}

// Task is a coroutine.
type Task struct {
	// Resume continues the task until it next suspends. Only an event outside a task may call it.
	Resume func()
	// function is nil while the task is idle.
	function func()
	yield    func(struct{}) bool
	stop     func()
	cpuTime  time.Duration
}

// GetCurrentTask returns the calling task, or nil.
func (s *Scheduler) GetCurrentTask() *Task { return s.current }

// Suspend returns when Resume is called, or the scheduler stops.
func (t *Task) Suspend() { t.yield(struct{}{}) }

// runTask runs function until it first suspends. Coroutines are reused, because their stacks are costly to grow.
func (s *Scheduler) runTask(function func()) {
	if len(s.idleTasks) == 0 {
		s.addTask()
	}
	task := s.idleTasks[len(s.idleTasks)-1]
	s.idleTasks, task.function, task.cpuTime = s.idleTasks[:len(s.idleTasks)-1], function, 0
	task.Resume()
}

func (s *Scheduler) addTask() {
	task := &Task{}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		for isActive := true; isActive; isActive = yield(struct{}{}) {
			task.function()
			task.function, s.idleTasks = nil, append(s.idleTasks, task)
		}
	})
	task.stop, task.Resume = stop, func() {
		s.current = task
		next()
		s.current = nil
	}
	s.tasks, s.idleTasks = append(s.tasks, task), append(s.idleTasks, task)
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface. No event passes through Push or Pop, which would allocate.
type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q eventQueue) Push(any)      {}

func (q eventQueue) Less(a, b int) bool {
	return q[a].time < q[b].time || q[a].time == q[b].time && q[a].sequence < q[b].sequence
}

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = event{}, (*q)[:last]
	return nil
}
