package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadProcessCPUTime returns the CPU time that all threads of this process have used. It costs a system call.
func ReadProcessCPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// ReadThreadCPUTime is ReadProcessCPUTime for the calling thread.
func ReadThreadCPUTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }
