package localcluster

import (
	"time"

	"github.com/prometheus/procfs"
)

// Usage has the operating system's counters of a Process.
type Usage struct {
	// CPUTime is user plus system time, summed over restarts.
	CPUTime       time.Duration
	ResidentBytes int
}

// ReadUsage reads /proc. Without it, only the CPU time of exited children is known.
func (p *Process) ReadUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usage := Usage{CPUTime: p.exitedCPUTime}
	if p.child == nil {
		return usage
	}
	if process, err := procfs.NewProc(p.child.command.Process.Pid); err == nil {
		if statistics, err := process.Stat(); err == nil {
			usage.CPUTime += time.Duration(statistics.CPUTime() * float64(time.Second))
			usage.ResidentBytes = statistics.ResidentMemory()
		}
	}
	return usage
}
