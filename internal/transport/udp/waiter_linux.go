package udp

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// waiter parks a goroutine until a socket is readable. Go's network poller
// watches a private epoll instance, which holds the socket only during Wait.
// A blocking poll call would instead hold a thread and keep the runtime's
// monitor thread waking every 20 microseconds to take its processor away.
type waiter struct {
	socketDescriptor int
	epollDescriptor  int
	epollFile        *os.File
	epollConnection  syscall.RawConn
	// pollCallback is registerSocket, bound once so that Wait does not allocate.
	pollCallback func(uintptr) bool
	registered   bool
	wakePending  atomic.Bool
}

func newWaiter(socketDescriptor int) (*waiter, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	if err := unix.SetNonblock(epollDescriptor, true); err != nil {
		_ = unix.Close(epollDescriptor)
		return nil, fmt.Errorf("set O_NONBLOCK on the epoll descriptor: %w", err)
	}
	w := &waiter{
		socketDescriptor: socketDescriptor,
		epollDescriptor:  epollDescriptor,
		epollFile:        os.NewFile(uintptr(epollDescriptor), "epoll"),
	}
	w.pollCallback = w.registerSocket
	if w.epollConnection, err = w.epollFile.SyscallConn(); err != nil {
		_ = w.epollFile.Close()
		return nil, err
	}
	return w, nil
}

// registerSocket runs once before the goroutine parks and once after it; true ends the wait.
func (w *waiter) registerSocket(uintptr) bool {
	if w.registered {
		return true
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	w.registered = unix.EpollCtl(w.epollDescriptor, unix.EPOLL_CTL_ADD, w.socketDescriptor, &event) == nil
	return !w.registered
}

func (w *waiter) Wait(timeout time.Duration) {
	// The deadline is set before wakePending is read, so that a concurrent Wake's deadline replaces it.
	_ = w.epollFile.SetReadDeadline(time.Now().Add(timeout))
	if w.wakePending.Swap(false) {
		return
	}
	// The only errors are an expired deadline and a closed socket.
	_ = w.epollConnection.Read(w.pollCallback)
	if w.registered {
		_ = unix.EpollCtl(w.epollDescriptor, unix.EPOLL_CTL_DEL, w.socketDescriptor, nil)
		w.registered = false
	}
	w.wakePending.Store(false)
}

func (w *waiter) Wake() {
	if !w.wakePending.Swap(true) {
		_ = w.epollFile.SetReadDeadline(time.Unix(1, 0))
	}
}
