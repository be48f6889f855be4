//go:build !linux

package clock

import "time"

var processStartTime = time.Now()

// ReadBootTime returns the monotonic time since process start, plus one hour so
// that zero is always in the past. It may stop during system suspend, so only
// Linux is supported in production.
func ReadBootTime() time.Duration {
	return time.Hour + time.Since(processStartTime)
}
