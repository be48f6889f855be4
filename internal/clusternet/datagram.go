package clusternet

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"time"
)

// DatagramSocket is a UDP socket for control traffic. The caller authenticates the content.
type DatagramSocket struct {
	connection *net.UDPConn
	writer     datagramWriter
	emulation  *Emulation
}

// datagramBufferBytes holds several seconds of a zone's lease requests.
const datagramBufferBytes = 4 << 20

// ListenDatagrams opens a UDP socket at this node's address. Port 0 selects a free port.
func (n *Network) ListenDatagrams(port uint16) (*DatagramSocket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(n.Address, port)))
	if err != nil {
		return nil, err
	}
	// The kernel's default buffers also work, with less tolerance for stalls and bursts.
	_, _ = connection.SetReadBuffer(datagramBufferBytes), connection.SetWriteBuffer(datagramBufferBytes)
	writer, err := newConcurrentWriter(connection)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &DatagramSocket{connection: connection, writer: writer, emulation: n.Emulation}, nil
}

// GetAddress returns the local address.
func (s *DatagramSocket) GetAddress() netip.AddrPort {
	address, _ := s.connection.LocalAddr().(*net.UDPAddr)
	return address.AddrPort()
}

// Receive blocks until a datagram arrives. After Close it returns net.ErrClosed.
func (s *DatagramSocket) Receive(buffer []byte) (byteCount int, source netip.AddrPort, err error) {
	for {
		byteCount, source, err = s.connection.ReadFromUDPAddrPort(buffer)
		if err != nil || !s.emulation.GetPath(source.Addr()).DropInbound {
			return byteCount, source, err
		}
	}
}

// Send transmits one datagram. A failure is equivalent to packet loss, so it is not reported.
// Concurrent calls do not wait for each other.
func (s *DatagramSocket) Send(content []byte, destination netip.AddrPort) {
	sendDatagram(s.writer, s.emulation, content, destination)
}

type datagramWriter interface {
	WriteToUDPAddrPort(content []byte, destination netip.AddrPort) (int, error)
}

func sendDatagram(connection datagramWriter, emulation *Emulation, content []byte, destination netip.AddrPort) {
	switch path := emulation.GetPath(destination.Addr()); {
	case path.DropOutbound:
	case path.OutboundDelay > 0:
		delayedContent := bytes.Clone(content)
		time.AfterFunc(path.OutboundDelay, func() { _, _ = connection.WriteToUDPAddrPort(delayedContent, destination) })
	default:
		_, _ = connection.WriteToUDPAddrPort(content, destination)
	}
}

// Close closes the socket.
func (s *DatagramSocket) Close() error { return s.connection.Close() }
