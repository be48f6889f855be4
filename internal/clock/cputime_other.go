//go:build !linux

package clock

import "time"

// ReadProcessCPUTime advances as if the process always used one core. Only Linux has the real clock.
func ReadProcessCPUTime() time.Duration { return ReadBootTime() }

// ReadThreadCPUTime advances as if the thread never waited.
func ReadThreadCPUTime() time.Duration { return ReadBootTime() }
