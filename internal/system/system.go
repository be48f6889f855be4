// Package system gives a node its clocks, timers, goroutines and randomness. Code that takes
// them from a System, and iterates over maps with package ordered, repeats exactly in the simulator.
package system

import (
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// System is implemented by Real and by the simulator's processes. It is safe for concurrent use.
type System interface {
	// Source is not for secrets. rand.New(system) is safe for concurrent use too.
	rand.Source
	// ReadClock returns monotonic time that is never near zero. It needs no system call, and is not for leases.
	ReadClock() time.Duration
	ReadWallClock() time.Time
	// ReadProcessCPUTime and ReadThreadCPUTime return the CPU time of the process and of the calling thread.
	ReadProcessCPUTime() time.Duration
	ReadThreadCPUTime() time.Duration
	Sleep(duration time.Duration)
	// StartTask runs task on a new goroutine, and ScheduleTask does so after delay.
	StartTask(task func())
	ScheduleTask(delay time.Duration, task func())
}

// Real is the operating system and Go's runtime.
type Real struct{}

var clockOrigin = time.Now().Add(-time.Hour)

// Uint64 implements System.
func (Real) Uint64() uint64 { return rand.Uint64() }

// ReadClock implements System.
func (Real) ReadClock() time.Duration { return time.Since(clockOrigin) }

// ReadWallClock implements System.
func (Real) ReadWallClock() time.Time { return time.Now() }

// ReadProcessCPUTime implements System.
func (Real) ReadProcessCPUTime() time.Duration { return clock.ReadProcessCPUTime() }

// ReadThreadCPUTime implements System.
func (Real) ReadThreadCPUTime() time.Duration { return clock.ReadThreadCPUTime() }

// Sleep implements System.
func (Real) Sleep(duration time.Duration) { time.Sleep(duration) }

// StartTask implements System.
func (Real) StartTask(task func()) { go task() }

// ScheduleTask implements System.
func (Real) ScheduleTask(delay time.Duration, task func()) { time.AfterFunc(delay, task) }
