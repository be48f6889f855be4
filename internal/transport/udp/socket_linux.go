package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// segmentedBufferBytes holds any IP packet. Consecutive buffers of this size start in different sets of the CPU's caches.
const segmentedBufferBytes = 1<<16 + 9*512

// batchSocket implements Socket with recvmmsg and sendmmsg. Its descriptor is
// not registered with Go's network poller, because a registered socket runs an
// epoll callback for every datagram that it sends.
type batchSocket struct {
	*waiter
	descriptor   int
	ipv6         bool
	segmentation bool
	localAddress netip.AddrPort

	incoming       headerBatch
	receiveBuffers [][]byte
	received       [BatchSize]Message
	// usedHeaderCount is the number of incoming headers that the kernel overwrote in the last call.
	usedHeaderCount int

	outgoing headerBatch
	segments []Message
	// sendHeaders is sendmmsg. Tests replace it to inject errors.
	sendHeaders func([]messageHeader) (int, unix.Errno)

	receiveDropCount atomic.Uint64
	sendDropCount    atomic.Uint64
}

// Listen opens a Socket.
func Listen(options Options) (Socket, error) {
	address := unmapAddress(options.Address)
	if !address.IsValid() {
		return nil, errors.New("udp: Options.Address is not set")
	}
	socket := &batchSocket{ipv6: address.Addr().Is6(), usedHeaderCount: BatchSize}
	socket.sendHeaders = func(headers []messageHeader) (int, unix.Errno) { return socket.callBatch(unix.SYS_SENDMMSG, headers) }
	bufferBytes := MaxDatagramBytes
	if options.ReceivesSegmented {
		bufferBytes = segmentedBufferBytes
	}
	socket.receiveBuffers = slices.Collect(slices.Chunk(make([]byte, BatchSize*bufferBytes), bufferBytes))
	family := unix.AF_INET
	if socket.ipv6 {
		family = unix.AF_INET6
	}
	var err error
	socket.descriptor, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("udp: create socket for %s: %w", address, err)
	}
	if err = socket.setOptions(options); err == nil {
		err = socket.bindAddress(address)
	}
	if err == nil {
		socket.waiter, err = newWaiter(socket.descriptor)
	}
	if err != nil {
		_ = unix.Close(socket.descriptor)
		return nil, fmt.Errorf("udp: listen on %s: %w", address, err)
	}
	return socket, nil
}

func (s *batchSocket) setOptions(options Options) error {
	setOption := func(level, name, value int) error { return unix.SetsockoptInt(s.descriptor, level, name, value) }
	err := setOption(unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
	// With the don't-fragment flag the kernel skips the generation of IP identifiers. The mode PROBE sets it, but ignores the
	// path MTU that the kernel caches per IP address: one client's small MTU would apply to all behind its NAT.
	err = errors.Join(err, setOption(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE))
	if s.ipv6 {
		err = errors.Join(err, setOption(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0), setOption(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE))
	}
	if options.PacketInfo && s.ipv6 {
		err = errors.Join(err, setOption(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1))
	} else if options.PacketInfo {
		err = errors.Join(err, setOption(unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	}
	if options.Timestamps {
		err = errors.Join(err, setOption(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	}
	if options.ReceivesSegmented {
		err = errors.Join(err, setOption(unix.IPPROTO_UDP, unix.UDP_GRO, 1))
	}
	if options.BufferBytes > 0 {
		// The kernel clamps these to net.core.rmem_max and wmem_max.
		err = errors.Join(err,
			setOption(unix.SOL_SOCKET, unix.SO_RCVBUF, options.BufferBytes),
			setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, options.BufferBytes))
	}
	s.segmentation = !options.DisableSegmentation && setOption(unix.IPPROTO_UDP, unix.UDP_SEGMENT, 0) == nil
	return err
}

func (s *batchSocket) bindAddress(address netip.AddrPort) error {
	var socketAddress unix.Sockaddr = &unix.SockaddrInet6{Port: int(address.Port()), Addr: address.Addr().As16()}
	if !s.ipv6 {
		socketAddress = &unix.SockaddrInet4{Port: int(address.Port()), Addr: address.Addr().As4()}
	}
	if err := unix.Bind(s.descriptor, socketAddress); err != nil {
		return err
	}
	bound, err := unix.Getsockname(s.descriptor)
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		s.localAddress = netip.AddrPortFrom(address.Addr(), uint16(bound.Port))
	case *unix.SockaddrInet6:
		s.localAddress = netip.AddrPortFrom(address.Addr(), uint16(bound.Port))
	}
	return err
}

func (s *batchSocket) Receive() ([]Message, error) {
	for index := range s.usedHeaderCount {
		s.incoming.prepareReceive(index, s.receiveBuffers[index])
	}
	s.usedHeaderCount = 0
	count, errno := s.callBatch(unix.SYS_RECVMMSG, s.incoming.headers[:])
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return nil, nil
	}
	if errno != 0 {
		return nil, fmt.Errorf("udp: recvmmsg on %s: %w", s.localAddress, errno)
	}
	s.usedHeaderCount = count
	messages, receiveTime := s.received[:0], time.Now().UnixNano()
	for index := range count {
		header := &s.incoming.headers[index]
		if header.Flags&unix.MSG_TRUNC != 0 {
			continue
		}
		control := parseControl(s.incoming.controls[index][:header.Controllen])
		if control.dropCount != 0 {
			s.receiveDropCount.Store(uint64(control.dropCount))
		}
		// The kernel's time is the wall clock, so an implausible age means that it was stepped.
		age := time.Duration(receiveTime - control.arrivalTime)
		if age < 0 || age > time.Second {
			age = 0
		}
		messages = append(messages, Message{
			Payload:      s.receiveBuffers[index][:header.length],
			Remote:       s.incoming.parseAddress(index),
			Local:        control.local,
			Age:          age,
			SegmentBytes: control.segmentBytes,
		})
	}
	return messages, nil
}

func (s *batchSocket) Send(messages []Message) int {
	acceptedCount := 0
	for len(messages) > 0 {
		count, errno := s.sendBatch(messages)
		if count > 0 {
			acceptedCount += count
			messages = messages[count:]
			continue
		}
		if errno == unix.EINTR {
			continue
		}
		// An error such as EIO means that this message's route cannot segment. It says nothing of the other routes.
		if isSegmented(&messages[0]) && errno != unix.EAGAIN && s.sendSegmentsSeparately(messages[0]) {
			acceptedCount++
		} else {
			s.sendDropCount.Add(1)
		}
		messages = messages[1:]
	}
	return acceptedCount
}

// sendBatch passes the longest sendable prefix of messages to one system call.
func (s *batchSocket) sendBatch(messages []Message) (int, unix.Errno) {
	count := 0
	for ; count < min(len(messages), BatchSize); count++ {
		message := &messages[count]
		if (!s.segmentation && isSegmented(message)) || (!s.ipv6 && !message.Remote.Addr().Is4()) {
			break
		}
		s.outgoing.prepareSend(count, message, s.ipv6)
	}
	if count == 0 {
		return 0, unix.EINVAL
	}
	return s.sendHeaders(s.outgoing.headers[:count])
}

func (s *batchSocket) sendSegmentsSeparately(message Message) bool {
	s.segments = appendSegments(s.segments[:0], message)
	for remainder := s.segments; len(remainder) > 0; {
		count, _ := s.sendBatch(remainder)
		if count == 0 {
			return false
		}
		remainder = remainder[count:]
	}
	return true
}

// callBatch runs recvmmsg or sendmmsg. Neither blocks on this socket, so the Go scheduler is not notified.
func (s *batchSocket) callBatch(systemCall uintptr, headers []messageHeader) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

func (s *batchSocket) GetStatistics() Statistics {
	return Statistics{ReceiveDropCount: s.receiveDropCount.Load(), SendDropCount: s.sendDropCount.Load()}
}

func (s *batchSocket) LocalAddress() netip.AddrPort { return s.localAddress }

func (s *batchSocket) Close() error {
	return errors.Join(s.epollFile.Close(), unix.Close(s.descriptor))
}

func isSegmented(message *Message) bool {
	return message.SegmentBytes > 0 && message.SegmentBytes < len(message.Payload)
}
