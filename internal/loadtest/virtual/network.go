package virtual

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// bufferBytesPerDatagram is the mean that the kernel charges to a receive buffer.
const bufferBytesPerDatagram = 1024

// Network delivers datagrams between sockets at once. The zero value has no socket.
type Network struct {
	sockets   map[netip.AddrPort]*Socket
	lastPorts map[netip.Addr]uint16
}

// Socket implements udp.Socket. Only a task may call Wait.
type Socket struct {
	network *Network
	process *Process
	address netip.AddrPort
	// unread is the part of received.messages that Receive has not returned.
	pending, received datagramQueue
	unread            []udp.Message
	maxQueueLength    int
	statistics        udp.Statistics

	// waiter is the task in Wait, or nil. waitCount identifies that call.
	waiter    *Task
	waitCount uint64
	isWoken   bool
}

type datagramQueue struct {
	// The Age of a queued message is its negated time of arrival.
	messages []udp.Message
	payloads []byte
}

// Listen opens a socket of process on the next free port of options.Address.
func (n *Network) Listen(process *Process, options udp.Options) *Socket {
	if n.sockets == nil {
		n.sockets, n.lastPorts = map[netip.AddrPort]*Socket{}, map[netip.Addr]uint16{}
	}
	address := options.Address.Addr()
	n.lastPorts[address]++
	opened := &Socket{network: n, process: process, address: netip.AddrPortFrom(address, n.lastPorts[address]), maxQueueLength: options.BufferBytes / bufferBytesPerDatagram}
	n.sockets[opened.address] = opened
	return opened
}

func (n *Network) findSocket(address netip.AddrPort) *Socket {
	if _, hasListened := n.lastPorts[address.Addr()]; !hasListened {
		address = netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
	}
	return n.sockets[address]
}

// Send implements udp.Socket.
func (s *Socket) Send(messages []udp.Message) int {
	for _, message := range messages {
		if destination := s.network.findSocket(message.Remote); destination != nil {
			destination.queueMessage(message, netip.AddrPortFrom(cmp.Or(message.Local, s.address.Addr()), s.address.Port()))
		}
	}
	return len(messages)
}

func (s *Socket) queueMessage(message udp.Message, origin netip.AddrPort) {
	queue := &s.pending
	for datagram := range slices.Chunk(message.Payload, cmp.Or(message.SegmentBytes, udp.MaxMessageBytes)) {
		if len(queue.messages)+len(s.unread) >= s.maxQueueLength {
			s.statistics.ReceiveDropCount++
			continue
		}
		start := len(queue.payloads)
		queue.payloads = append(queue.payloads, datagram...)
		queue.messages = append(queue.messages, udp.Message{Payload: slices.Clip(queue.payloads[start:]), Remote: origin, Local: message.Remote.Addr(), Age: -s.process.now})
	}
	s.resumeWaiter()
}

// Receive implements udp.Socket.
func (s *Socket) Receive() ([]udp.Message, error) {
	if len(s.unread) == 0 {
		s.received, s.pending = s.pending, datagramQueue{s.received.messages[:0], s.received.payloads[:0]}
		s.unread = s.received.messages
	}
	batch := s.unread[:min(len(s.unread), udp.BatchSize)]
	s.unread = s.unread[len(batch):]
	for index := range batch {
		batch[index].Age += s.process.now
	}
	return batch, nil
}

// Wait implements udp.Socket.
func (s *Socket) Wait(timeout time.Duration) {
	if !s.isWoken && len(s.unread)+len(s.pending.messages) == 0 {
		s.waitCount++
		waitCount := s.waitCount
		s.process.Post(timeout, func() {
			if s.waitCount == waitCount {
				s.resumeWaiter()
			}
		})
		s.waiter = s.process.current
		s.waiter.Suspend()
	}
	s.isWoken = false
}

func (s *Socket) resumeWaiter() {
	if s.waiter != nil {
		s.process.Post(0, s.waiter.Resume)
		s.waiter = nil
	}
}

// Wake implements udp.Socket.
func (s *Socket) Wake() {
	s.isWoken = true
	s.resumeWaiter()
}

// GetStatistics implements udp.Socket.
func (s *Socket) GetStatistics() udp.Statistics { return s.statistics }

// LocalAddress implements udp.Socket.
func (s *Socket) LocalAddress() netip.AddrPort { return s.address }

// Close implements udp.Socket.
func (s *Socket) Close() error {
	delete(s.network.sockets, s.address)
	return nil
}
