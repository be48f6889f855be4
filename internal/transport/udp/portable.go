package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// portableQueueLength is the number of datagrams buffered between the reader goroutine and Receive.
const portableQueueLength = 4096

// portableSocket implements Socket with one system call and one allocation per datagram.
type portableSocket struct {
	connection       *net.UDPConn
	queue            chan Message
	signal           chan struct{}
	readerDone       chan struct{}
	received         []Message
	segments         []Message
	receiveDropCount atomic.Uint64
	sendDropCount    atomic.Uint64
}

// ListenPortable opens a Socket that uses only package net. Listen selects it on systems other than Linux.
func ListenPortable(options Options) (Socket, error) {
	if options.PacketInfo {
		return nil, errors.New("udp: the PacketInfo option needs Linux")
	}
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(options.Address))
	if err != nil {
		return nil, fmt.Errorf("udp: bind %s: %w", options.Address, err)
	}
	if options.BufferBytes > 0 {
		// The sizes are hints: systems refuse values above their own limit.
		_ = connection.SetReadBuffer(options.BufferBytes)
		_ = connection.SetWriteBuffer(options.BufferBytes)
	}
	socket := &portableSocket{
		connection: connection,
		queue:      make(chan Message, portableQueueLength),
		signal:     make(chan struct{}, 1),
		readerDone: make(chan struct{}),
	}
	go socket.readDatagrams()
	return socket, nil
}

func (s *portableSocket) readDatagrams() {
	defer close(s.readerDone)
	buffer := make([]byte, MaxDatagramBytes+1)
	for {
		length, remote, err := s.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || length > MaxDatagramBytes {
			continue
		}
		select {
		case s.queue <- Message{Payload: slices.Clone(buffer[:length]), Remote: unmapAddress(remote)}:
			s.Wake()
		default:
			s.receiveDropCount.Add(1)
		}
	}
}

func (s *portableSocket) Receive() ([]Message, error) {
	s.received = s.received[:0]
	for len(s.received) < BatchSize && len(s.queue) > 0 {
		s.received = append(s.received, <-s.queue)
	}
	return s.received, nil
}

func (s *portableSocket) Send(messages []Message) int {
	acceptedCount := len(messages)
	for _, message := range messages {
		s.segments = appendSegments(s.segments[:0], message)
		for _, segment := range s.segments {
			if _, err := s.connection.WriteToUDPAddrPort(segment.Payload, segment.Remote); err != nil {
				s.sendDropCount.Add(1)
				acceptedCount--
				break
			}
		}
	}
	return acceptedCount
}

func (s *portableSocket) Wait(timeout time.Duration) {
	if len(s.queue) > 0 {
		return
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s.signal:
	case <-timer.C:
	}
}

func (s *portableSocket) Wake() {
	select {
	case s.signal <- struct{}{}:
	default:
	}
}

func (s *portableSocket) GetStatistics() Statistics {
	return Statistics{ReceiveDropCount: s.receiveDropCount.Load(), SendDropCount: s.sendDropCount.Load()}
}

func (s *portableSocket) LocalAddress() netip.AddrPort {
	address, _ := s.connection.LocalAddr().(*net.UDPAddr)
	return unmapAddress(address.AddrPort())
}

func (s *portableSocket) Close() error {
	err := s.connection.Close()
	<-s.readerDone
	return err
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
