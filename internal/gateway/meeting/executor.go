package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/gateway/serial"
	"github.com/galewood-learning/galemeet/internal/stack"
	"github.com/galewood-learning/galemeet/internal/system"
)

// maxQueuedTaskCount holds the failover of the largest meeting several times. Beyond it, input from clients,
// operators and forwarders is refused. Every other task answers something that a task has started.
const maxQueuedTaskCount = 65536

// executor runs the tasks and timers of one meeting, on one goroutine at a time.
type executor struct {
	system system.System
	tasks  *serial.Queue[func()]

	// The remaining fields belong to the tasks.

	// now is the start of the running batch.
	now       time.Duration
	isStopped bool
	// wakeTime is that of the earliest timer that requestWake started, or zero.
	wakeTime time.Duration
}

// newExecutor returns an executor that calls flush after each batch of tasks, until it is stopped,
// and abort after a panic of either.
func newExecutor(services *Services, flush, abort func()) *executor {
	e := &executor{system: services.System}
	e.tasks = serial.NewQueue(func(tasks []func()) {
		stack.Grow()
		e.now = services.ReadClock()
		for _, task := range tasks {
			if !services.OnPanic.RunTask(task) {
				abort()
			}
		}
		if !e.isStopped && !services.OnPanic.RunTask(flush) {
			abort()
		}
	})
	e.tasks.StartTask = services.System.StartTask
	return e
}

func (e *executor) isQueueFull() bool { return e.tasks.GetLength() >= maxQueuedTaskCount }

// queueTask queues a task that does not run after the meeting has stopped.
func (e *executor) queueTask(task func()) {
	e.tasks.Push(func() {
		if !e.isStopped {
			task()
		}
	})
}

func (e *executor) postAfter(delay time.Duration, task func()) {
	e.system.ScheduleTask(delay, func() { e.queueTask(task) })
}

// requestWake makes flush run at wakeTime or earlier.
func (e *executor) requestWake(wakeTime time.Duration) {
	if e.wakeTime <= e.now || wakeTime < e.wakeTime {
		e.wakeTime = wakeTime
		e.postAfter(wakeTime-e.now, func() {
			if e.wakeTime == wakeTime {
				e.wakeTime = 0
			}
		})
	}
}
