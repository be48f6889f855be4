package virtualrun

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// network connects sockets in memory. It routes a datagram by its destination port alone.
type network struct {
	listener pipeListener
	// mutex also guards the pending datagrams of every socket.
	mutex sync.Mutex
	// sockets[i] has port i+1.
	sockets []*socket
}

type socket struct {
	network *network
	address netip.AddrPort
	wakeUps chan struct{}
	timer   *time.Timer
	// unread is the part of received.messages that Receive has not returned.
	pending, received datagramQueue
	unread            []udp.Message

	// These are zero except on a forwarder. See Options.
	messageCost, meanStall time.Duration
	nextStallTime          time.Time
}

type datagramQueue struct {
	messages []udp.Message
	payloads []byte
}

// DialContext connects to the gateway, whatever the address.
func (n *network) DialContext(context.Context, string, string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case n.listener.connections <- serverEnd:
		return clientEnd, nil
	case <-n.listener.closed:
		return nil, net.ErrClosed
	}
}

// pipeListener is the gateway's net.Listener.
type pipeListener struct {
	connections chan net.Conn
	closed      <-chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error   { return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// ListenUDP opens a socket on the next free port.
func (n *network) ListenUDP(udp.Options) (udp.Socket, error) { return n.openSocket(), nil }

func (n *network) openSocket() *socket {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(len(n.sockets)+1))
	n.sockets = append(n.sockets, &socket{network: n, address: address, wakeUps: make(chan struct{}, 1), timer: time.NewTimer(0)})
	return n.sockets[len(n.sockets)-1]
}

func (s *socket) Send(messages []udp.Message) int {
	time.Sleep(time.Duration(len(messages)) * s.messageCost)
	// Receive adds its own time to Age.
	now := time.Duration(time.Now().UnixNano())
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for _, message := range messages {
		destination := s.network.sockets[message.Remote.Port()-1]
		queue, origin := &destination.pending, netip.AddrPortFrom(cmp.Or(message.Local, s.address.Addr()), s.address.Port())
		if len(queue.messages) == 0 {
			destination.Wake()
		}
		for datagram := range slices.Chunk(message.Payload, cmp.Or(message.SegmentBytes, udp.MaxMessageBytes)) {
			start := len(queue.payloads)
			queue.payloads = append(queue.payloads, datagram...)
			queue.messages = append(queue.messages, udp.Message{Payload: slices.Clip(queue.payloads[start:]), Remote: origin, Local: message.Remote.Addr(), Age: -now})
		}
	}
	return len(messages)
}

func (s *socket) Receive() ([]udp.Message, error) {
	if s.meanStall > 0 && time.Now().After(s.nextStallTime) {
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(s.meanStall)))
		s.nextStallTime = time.Now().Add(rand.N(2 * time.Second))
	}
	if len(s.unread) == 0 {
		s.network.mutex.Lock()
		s.received, s.pending = s.pending, datagramQueue{s.received.messages[:0], s.received.payloads[:0]}
		s.network.mutex.Unlock()
		s.unread = s.received.messages
	}
	batch := s.unread[:min(len(s.unread), udp.BatchSize)]
	s.unread = s.unread[len(batch):]
	now := time.Duration(time.Now().UnixNano())
	for index := range batch {
		batch[index].Age += now
	}
	return batch, nil
}

func (s *socket) Wait(timeout time.Duration) {
	if len(s.unread) > 0 {
		return
	}
	s.timer.Reset(timeout)
	select {
	case <-s.wakeUps:
	case <-s.timer.C:
	}
}

func (s *socket) Wake() {
	select {
	case s.wakeUps <- struct{}{}:
	default:
	}
}

func (s *socket) GetStatistics() udp.Statistics { return udp.Statistics{} }
func (s *socket) LocalAddress() netip.AddrPort  { return s.address }
func (s *socket) Close() error                  { return nil }
