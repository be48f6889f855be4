package virtual

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// clockOffset keeps every process's clock away from zero.
	clockOffset = time.Hour
	// quotaPeriod bounds the unused CPU quota that a process accumulates.
	quotaPeriod = 100 * time.Millisecond
)

// WallClockOrigin is the wall time at virtual time zero.
var WallClockOrigin = time.Date(2026, time.January, 5, 8, 0, 0, 0, time.UTC)

// Process implements system.System. It can be killed, paused and throttled.
type Process struct {
	*Scheduler
	rand.PCG
	// parent, unless nil, takes this process along when it is killed or paused.
	parent             *Process
	isKilled, isPaused bool
	// held has the events that fell due while the process was paused or idle.
	held []event

	// idleTime is when the process stops for lack of input. skippedTime is the total of such stops.
	idleTimeout, idleTime, skippedTime time.Duration

	cpuTime time.Duration
	// quota is in cores, or zero for none. It has been used up until quotaTime.
	quota     float64
	quotaTime time.Duration
}

// NewProcess returns a running process.
func (s *Scheduler) NewProcess(seed uint64) *Process {
	return &Process{Scheduler: s, PCG: *rand.NewPCG(seed, 0), idleTime: never}
}

// NewChild returns a part of p that has its own randomness and idle timeout.
func (p *Process) NewChild() *Process {
	child := p.NewProcess(p.Uint64())
	child.parent = p
	return child
}

// Post is Schedule for an event of this process. It is dropped after a kill, and waits during a pause.
func (p *Process) Post(delay time.Duration, run func()) {
	p.events.pushEvent(p.now, delay, event{run: run, process: p})
}

// interceptEvent reports whether p or an ancestor has dropped or held due. p may be nil.
func (p *Process) interceptEvent(due event) bool {
	for ; p != nil; p = p.parent {
		if p.isKilled {
			return true
		}
		if p.isPaused || p.now > p.idleTime {
			due.process = p
			p.held = append(p.held, due)
			return true
		}
	}
	return false
}

// Repeat posts run after every interval.
func (p *Process) Repeat(interval time.Duration, run func()) {
	var repeat func()
	repeat = func() {
		p.Post(interval, repeat)
		run()
	}
	p.Post(interval, repeat)
}

// Kill ends the process.
func (p *Process) Kill() { p.isKilled, p.held = true, nil }

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.isKilled }

// SetPaused stops or continues the process, as SIGSTOP and SIGCONT do.
func (p *Process) SetPaused(isPaused bool) {
	if p.isPaused = isPaused; !isPaused {
		p.releaseEvents()
	}
}

func (p *Process) releaseEvents() {
	for _, released := range p.held {
		p.events.pushEvent(p.now, 0, released)
	}
	p.held = nil
}

// SetIdleTimeout stops the process and its clocks whenever NoteInput was not called for timeout.
// The timers of a quiet process then cost nothing, and it cannot tell that they did not run.
func (p *Process) SetIdleTimeout(timeout time.Duration) {
	p.idleTimeout, p.idleTime = timeout, p.now+timeout
}

// NoteInput restarts the idle timeout, if there is one.
func (p *Process) NoteInput() {
	if p.now > p.idleTime {
		p.skippedTime += p.now - p.idleTime
		p.releaseEvents()
	}
	if p.idleTimeout > 0 {
		p.idleTime = p.now + p.idleTimeout
	}
}

// ReadClock implements system.System.
func (p *Process) ReadClock() time.Duration {
	return clockOffset + min(p.now, p.idleTime) - p.skippedTime
}

// ReadWallClock implements system.System.
func (p *Process) ReadWallClock() time.Time { return WallClockOrigin.Add(p.ReadClock() - clockOffset) }

// ReadProcessCPUTime implements system.System.
func (p *Process) ReadProcessCPUTime() time.Duration { return p.cpuTime }

// ReadThreadCPUTime implements system.System. Only a task may call it.
func (p *Process) ReadThreadCPUTime() time.Duration { return p.current.cpuTime }

// Sleep implements system.System. Only a task may call it.
func (p *Process) Sleep(duration time.Duration) {
	p.Post(duration, p.current.Resume)
	p.current.Suspend()
}

// StartTask implements system.System.
func (p *Process) StartTask(task func()) { p.ScheduleTask(0, task) }

// ScheduleTask implements system.System.
func (p *Process) ScheduleTask(delay time.Duration, task func()) {
	p.events.pushEvent(p.now, delay, event{run: task, process: p, isTask: true})
}

// SetQuota limits all threads together to coreCount cores. Zero removes the limit.
func (p *Process) SetQuota(coreCount float64) { p.quota, p.quotaTime = coreCount, p.now }

// GetQuota returns the argument of SetQuota.
func (p *Process) GetQuota() float64 { return p.quota }

// ChargeWork accounts for cpuTime that a thread starts now, and returns how long the quota makes it take.
func (p *Process) ChargeWork(cpuTime time.Duration) time.Duration {
	if p.cpuTime += cpuTime; p.current != nil {
		p.current.cpuTime += cpuTime
	}
	if p.quota == 0 {
		return cpuTime
	}
	p.quotaTime = max(p.quotaTime, p.now-quotaPeriod) + time.Duration(float64(cpuTime)/p.quota)
	return max(cpuTime, p.quotaTime-p.now)
}
