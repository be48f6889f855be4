package clusternet

import "net/netip"

// PolledSocket is a DatagramSocket whose owner polls it. An arriving datagram wakes no thread.
type PolledSocket struct {
	connection *polledConnection
	emulation  *Emulation
}

// ListenPolled opens a UDP socket on a free port of this node's address.
func (n *Network) ListenPolled() (*PolledSocket, error) {
	socket, err := n.ListenDatagrams(0)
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
func (s *PolledSocket) ReceiveQueued(buffer []byte) (byteCount int, isReceived bool) {
	for {
		byteCount, source, isReceived := s.connection.readQueued(buffer)
		if !isReceived || !s.emulation.GetPath(source).DropInbound {
			return byteCount, isReceived
		}
	}
}

// Send is like DatagramSocket.Send.
func (s *PolledSocket) Send(content []byte, destination netip.AddrPort) {
	sendDatagram(s.connection, s.emulation, content, destination)
}

// Close closes the socket.
func (s *PolledSocket) Close() error { return s.connection.Close() }
