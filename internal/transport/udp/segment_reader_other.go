//go:build !linux

package udp

import "net"

// NewSegmentReader returns a function that reads the next datagram of connection, which is valid until the next call.
func NewSegmentReader(connection *net.UDPConn) func() (Message, error) {
	buffer := make([]byte, MaxDatagramBytes)
	return func() (Message, error) {
		length, remote, err := connection.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return Message{}, err
		}
		return Message{Payload: buffer[:length], Remote: unmapAddress(remote)}, nil
	}
}
