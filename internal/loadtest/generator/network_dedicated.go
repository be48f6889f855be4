package generator

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// dedicatedBufferBytes holds about one second of the largest layout.
const dedicatedBufferBytes = 1 << 20

// dedicatedNetwork gives each endpoint a socket and a goroutine. It works with any cluster and
// operating system, at about three times the CPU of a sharedNetwork.
type dedicatedNetwork struct {
	loop *loop
	// dropCount has the drops of the endpoints that have closed.
	dropCount int64
}

func (n *dedicatedNetwork) openEndpoint(owner *session, _ netip.Addr) (*endpoint, error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	// The default buffer is only smaller.
	_ = socket.SetReadBuffer(dedicatedBufferBytes)
	opened := &endpoint{session: owner, dedicated: socket}
	go n.readDatagrams(opened)
	return opened, nil
}

func (n *dedicatedNetwork) readDatagrams(destination *endpoint) {
	buffer := make([]byte, udp.MaxDatagramBytes)
	for {
		byteCount, remote, err := destination.dedicated.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Windows reports an ICMP error of an earlier send here.
			continue
		}
		payload, remote := bytes.Clone(buffer[:byteCount]), netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())
		n.loop.postTask(nil, 0, func(now time.Duration) {
			datagram := receivedDatagram{payload: payload, remote: remote, sendTime: now}
			if destination.session.endpoint == destination {
				datagram.receiver = destination.session
			}
			n.loop.receiveDatagrams([]receivedDatagram{datagram})
		})
	}
}

func (n *dedicatedNetwork) closeEndpoint(closed *endpoint) {
	n.dropCount += readSocketDropCount(closed.dedicated)
	// Packets that the session sent last are still in its emulated uplink.
	time.AfterFunc(time.Second, func() { _ = closed.dedicated.Close() })
}

func (n *dedicatedNetwork) sendDatagram(outgoing *packet) {
	// An unreachable forwarder is a property of the system under test.
	_, _ = outgoing.endpoint.dedicated.WriteToUDPAddrPort(outgoing.payload, outgoing.remote)
	n.loop.packets.releasePacket(outgoing)
}

// countDrops reads the open sockets only at the end of the run, because each costs a system call.
func (n *dedicatedNetwork) countDrops() int64 {
	dropCount := n.dropCount
	if n.loop.clockTime >= n.loop.plan.Scenario.Duration+mediaGracePeriod {
		for running := range n.loop.sessions {
			if running.endpoint != nil {
				dropCount += readSocketDropCount(running.endpoint.dedicated)
			}
		}
	}
	return dropCount
}

func (*dedicatedNetwork) flushDatagrams()     {}
func (*dedicatedNetwork) receiveDatagrams()   {}
func (*dedicatedNetwork) closeSockets() error { return nil }
