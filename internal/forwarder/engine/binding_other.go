//go:build !linux

package engine

import "time"

// ListPermittedCores returns no core: loops are bound only on Linux.
func ListPermittedCores() []int { return nil }

func setThreadCores([]int) {}

func sleepThread(duration time.Duration) { time.Sleep(duration) }
