package clusternet

import "net/netip"

// PolledSocket is a DatagramSocket whose owner polls it. An arriving datagram wakes no thread.
type PolledSocket struct {
	connection *polledConnection
	emulation  *Emulation
}

// ListenPolled opens a UDP socket at this node's address. Port 0 selects a free port.
func (n *Network) ListenPolled(port uint16) (*PolledSocket, error) {
	socket, err := n.ListenDatagrams(port)
	if err != nil {
		return nil, err
	}
	connection, err := detachFromPoller(socket.connection)
	if err != nil {
		return nil, err
	}
	return &PolledSocket{connection: connection, emulation: n.Emulation}, nil
}

// ReceiveQueued returns a datagram that has already arrived, or false.
func (s *PolledSocket) ReceiveQueued(buffer []byte) (byteCount int, source netip.AddrPort, isReceived bool) {
	for {
		byteCount, source, isReceived := s.connection.readQueued(buffer)
		if !isReceived || !s.emulation.GetPath(source.Addr()).DropInbound {
			return byteCount, source, isReceived
		}
	}
}

// Send is like DatagramSocket.Send.
func (s *PolledSocket) Send(content []byte, destination netip.AddrPort) {
	sendDatagram(s.connection, s.emulation, content, destination)
}

// Close closes the socket.
func (s *PolledSocket) Close() error { return s.connection.Close() }
