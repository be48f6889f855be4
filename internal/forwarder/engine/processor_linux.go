package engine

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// processorHolder is the sleep of a loop whose process has one core. A Go timer would leave the processor idle. Each
// network event then wakes the thread, and each system call makes the runtime's monitor thread poll every 20 µs
// again. The holder sleeps in the kernel instead, and runs the other goroutines before and after (journal/loop-overheads.md).
type processorHolder struct {
	// event is an eventfd in Go's network poller, which is edge-triggered. Its counter is never read.
	event      *os.File
	connection syscall.RawConn
	// callback is signalEvent, bound once so that sleepAndPoll does not allocate.
	callback   func(uintptr) bool
	isSignaled bool
}

func newProcessorHolder() (*processorHolder, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	h := &processorHolder{event: os.NewFile(uintptr(descriptor), "eventfd")}
	h.callback = h.signalEvent
	// SyscallConn fails only for a nil file.
	h.connection, _ = h.event.SyscallConn()
	return h, nil
}

// sleepAndPoll returns after duration, and after the goroutines that were runnable or had network input by then have run.
func (h *processorHolder) sleepAndPoll(duration time.Duration) {
	endTime := time.Now().Add(duration)
	runtime.Gosched()
	if remaining := time.Until(endTime); remaining > 0 {
		sleepThread(remaining)
	}
	// The scheduler polls the network only when no goroutine is runnable, so this one parks until that poll.
	_ = h.connection.Read(h.callback)
	runtime.Gosched()
}

// signalEvent runs once before the goroutine parks and once after it; true ends the wait.
func (h *processorHolder) signalEvent(descriptor uintptr) bool {
	if h.isSignaled = !h.isSignaled; h.isSignaled {
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
	return !h.isSignaled
}

func (h *processorHolder) close() { _ = h.event.Close() }
