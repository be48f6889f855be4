package engine

import (
	"runtime"
)

// A loop binds itself to its own core above both bindUtilization and minBoundSessionCount, until it
// falls below unbindUtilization. Unbound, two busy loops can share one core while the other idles.
// A quiet loop stays unbound, because each wait of a locked thread costs two more context switches.
const (
	bindUtilization, unbindUtilization = 0.35, 0.15
	minBoundSessionCount               = 100
	// loopsPerSpareProcessor lets the handshakes of a join storm use a quarter of the cores.
	loopsPerSpareProcessor = 4
)

// updateBinding binds or unbinds the loop. It needs several loops and exactly one permitted core for each.
func (l *Loop) updateBinding() {
	cores, utilization := l.config.Cores, l.governor.GetUtilization()
	switch {
	case l.isBound && utilization < unbindUtilization:
		l.unbindCore()
	case l.isBound || len(cores) != len(l.siblings) || len(cores) < 2:
	case utilization > bindUtilization && len(l.sessions.byFragment) >= minBoundSessionCount:
		// A bound loop never yields its processor, so the other goroutines get their own.
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), len(cores)+1+len(cores)/loopsPerSpareProcessor))
		runtime.LockOSThread()
		setThreadCores(cores[l.index : l.index+1])
		l.isBound = true
	}
}

func (l *Loop) unbindCore() {
	if l.isBound {
		setThreadCores(l.config.Cores)
		runtime.UnlockOSThread()
		l.isBound = false
	}
}

// yieldProcessor lets the lease, the control streams and the handshakes run beside a saturated loop.
func (l *Loop) yieldProcessor() {
	if !l.isBound {
		runtime.Gosched()
	}
}

func (l *Loop) sleepForPollInterval() {
	switch duration := l.batching.getPollInterval(); {
	case l.isBound:
		sleepThread(duration)
	case l.holder != nil:
		l.holder.sleepAndPoll(duration)
	default:
		l.config.System.Sleep(duration)
	}
}
