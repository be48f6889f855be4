//go:build !linux

package engine

import "time"

// ListPermittedCores returns no core: loops are bound only on Linux.
func ListPermittedCores() []int { return nil }

func setThreadCores([]int) {}

func sleepThread(duration time.Duration) { time.Sleep(duration) }

// processorHolder needs Linux, as Config.Cores does.
type processorHolder struct{}

func newProcessorHolder() (*processorHolder, error) { return nil, nil }

func (*processorHolder) sleepAndPoll(time.Duration) {}

func (*processorHolder) close() {}
