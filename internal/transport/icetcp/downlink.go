package icetcp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// downlink holds the frames that an event loop has sent to one client, until the connection's goroutine writes them.
type downlink struct {
	connection *net.TCPConn
	// hasFrames has capacity 1.
	hasFrames chan struct{}
	mutex     sync.Mutex
	frames    []byte
}

func newDownlink(connection *net.TCPConn) *downlink {
	return &downlink{connection: connection, hasFrames: make(chan struct{}, 1)}
}

// queueMessage does not block. It drops message if queueBytes are already waiting.
func (d *downlink) queueMessage(message *udp.Message) {
	d.mutex.Lock()
	if len(d.frames) < queueBytes {
		for datagram := range message.ListDatagrams() {
			d.frames = append(binary.BigEndian.AppendUint16(d.frames, uint16(len(datagram))), datagram...)
		}
	}
	d.mutex.Unlock()
	select {
	case d.hasFrames <- struct{}{}:
	default:
	}
}

// writeFrames writes all waiting frames with one system call, until an error, a timeout or closed.
// The first frame authenticates the client. onAuthentication is called before each write.
func (d *downlink) writeFrames(closed <-chan struct{}, onAuthentication func()) {
	timer := time.NewTimer(authenticationTimeout)
	defer timer.Stop()
	for frames := []byte(nil); ; timer.Reset(idleTimeout) {
		select {
		case <-closed:
			return
		case <-timer.C:
			return
		case <-d.hasFrames:
		}
		onAuthentication()
		d.mutex.Lock()
		frames, d.frames = d.frames, frames[:0]
		d.mutex.Unlock()
		_ = d.connection.SetWriteDeadline(time.Now().Add(idleTimeout))
		if _, err := d.connection.Write(frames); err != nil {
			return
		}
	}
}

// loopSocket passes the messages for bridged clients to their downlinks, without the kernel.
type loopSocket struct {
	udp.Socket
	bridge *Bridge
	// localAddress and the loopback addresses are the only origins of the bridge's sockets.
	localAddress netip.Addr
	unbridged    []udp.Message
}

// WrapSocket returns the socket through which the event loop of socket must send.
func (b *Bridge) WrapSocket(socket udp.Socket) udp.Socket {
	return &loopSocket{Socket: socket, bridge: b, localAddress: socket.LocalAddress().Addr()}
}

func (s *loopSocket) Send(messages []udp.Message) int {
	if s.bridge.connectionCount.Load() == 0 {
		return s.Socket.Send(messages)
	}
	s.unbridged = s.unbridged[:0]
	for index := range messages {
		if client := s.findDownlink(messages[index].Remote); client != nil {
			client.queueMessage(&messages[index])
		} else {
			s.unbridged = append(s.unbridged, messages[index])
		}
	}
	return len(messages) - len(s.unbridged) + s.Socket.Send(s.unbridged)
}

func (s *loopSocket) findDownlink(remote netip.AddrPort) *downlink {
	if address := remote.Addr(); address != s.localAddress && !address.IsLoopback() {
		return nil
	}
	return s.bridge.findDownlink(remote)
}
