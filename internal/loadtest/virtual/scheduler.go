// Package virtual provides processes, sockets and DTLS handshakes in virtual time.
//
// One Scheduler runs all of them on one thread, in an order that depends only on their seeds.
// Code that blocks runs as a Task, which is a coroutine.
package virtual

import (
	"iter"
	"time"
)

// Scheduler runs events in the order of their times, and simultaneous ones in the order of their scheduling.
type Scheduler struct {
	now    time.Duration
	events eventQueue
	// current is nil while an event runs outside a task.
	current          *Task
	tasks, idleTasks []*Task
}

// NewScheduler returns a scheduler whose time starts at startTime.
func NewScheduler(startTime time.Duration) *Scheduler {
	return &Scheduler{now: startTime, events: eventQueue{listsByDelay: map[time.Duration]*eventList{}}}
}

// GetTime returns the time of the current event.
func (s *Scheduler) GetTime() time.Duration { return s.now }

// Schedule calls run after delay. run must not block.
func (s *Scheduler) Schedule(delay time.Duration, run func()) {
	s.events.pushEvent(s.now, delay, event{run: run})
}

// RunUntil runs the events up to endTime, and advances the time to it.
func (s *Scheduler) RunUntil(endTime time.Duration) {
	for s.events.hasEventUntil(endTime) {
		s.RunNextEvent()
	}
	s.now = endTime
}

// RunNextEvent advances the time to the earliest event, which must exist, and runs it.
func (s *Scheduler) RunNextEvent() {
	next := s.events.popEvent()
	s.now = next.time
	switch {
	case next.process.interceptEvent(next):
	case next.isTask:
		s.runTask(next.run)
	default:
		next.run()
	}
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
