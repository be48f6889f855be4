// Package clock reads the monotonic clock that leases and media timers use.
//
// State machines never call it. They take the current time as a time.Duration
// argument, so that tests and the simulator can supply virtual time.
package clock
