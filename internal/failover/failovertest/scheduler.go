package failovertest

import (
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
)

// scheduler owns real time, which no simulated process can read.
type scheduler struct {
	*virtual.Scheduler
	random     *rand.Rand
	clockDrift float64
	processes  []*process
}

// chooseDuration returns a uniform duration in [low, high).
func (s *scheduler) chooseDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)))
}

// process is a program with its own clock, which can crash and pause.
type process struct {
	scheduler *scheduler
	// zone is empty for the store and for clients, which no fault selects by zone.
	zone string
	// initialize sets up the memory and timers of a new boot.
	initialize  func()
	clockOffset time.Duration
	clockRate   float64
	// boot increases at each crash, which cancels the earlier boot's timers and calls.
	boot        int
	isRunning   bool
	crashedAt   time.Duration
	pausedUntil time.Duration
}

func (s *scheduler) newProcess(zone string, initialize func()) *process {
	created := &process{scheduler: s, zone: zone, initialize: initialize, clockRate: 1 + s.clockDrift*float64(s.random.IntN(2))}
	s.processes = append(s.processes, created)
	return created
}

func (p *process) readClock() time.Duration {
	return p.clockOffset + time.Duration(float64(p.scheduler.GetTime())*p.clockRate)
}

// start boots the process with an unrelated clock, as after a reboot.
func (p *process) start() {
	if !p.isRunning {
		p.isRunning, p.pausedUntil = true, 0
		p.clockOffset = p.scheduler.chooseDuration(time.Minute, time.Hour)
		p.initialize()
	}
}

func (p *process) crash() {
	if p.isRunning {
		p.isRunning, p.crashedAt = false, p.scheduler.GetTime()
		p.boot++
	}
}

func (p *process) isResponsive() bool { return p.isRunning && p.scheduler.GetTime() >= p.pausedUntil }

// execute calls run in boot, now or at the end of a pause. It drops run if that boot has ended.
func (p *process) execute(boot int, run func()) {
	switch {
	case !p.isRunning || p.boot != boot:
	case p.scheduler.GetTime() < p.pausedUntil:
		p.scheduler.Schedule(p.pausedUntil-p.scheduler.GetTime(), func() { p.execute(boot, run) })
	default:
		run()
	}
}

func (p *process) runAfter(delay time.Duration, run func()) {
	boot := p.boot
	p.scheduler.Schedule(delay, func() { p.execute(boot, run) })
}

// runPeriodically calls run every interval, from a random phase until the boot ends.
func (p *process) runPeriodically(interval time.Duration, run func()) {
	var tick func()
	tick = func() {
		p.runAfter(interval, tick)
		run()
	}
	p.runAfter(p.scheduler.chooseDuration(0, interval), tick)
}
