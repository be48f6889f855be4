// Package icetcp serves clients whose network blocks UDP. It accepts ICE-TCP connections
// (RFC 6544) and connects each one to an event loop through its own local UDP socket.
//
// The loop sees an ordinary UDP client, so it never blocks on a TCP connection. A slow client
// fills only its own two socket buffers, and the bandwidth estimator sees that as delay and loss.
package icetcp

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// MaxConnectionCount bounds the file descriptors, two per connection.
	MaxConnectionCount = 8000

	// A frame is a 2-byte length and a datagram (RFC 4571).
	lengthBytes      = 2
	maxDatagramBytes = 1500
	// queueBytes is the size of each socket buffer towards the client. It holds a keyframe.
	queueBytes = 64 << 10
	// authenticationTimeout closes a connection that the loop has not answered. A loop answers
	// only a STUN request with valid credentials.
	authenticationTimeout = 5 * time.Second
	// idleTimeout is the lifetime of ICE consent (RFC 7675).
	idleTimeout = 30 * time.Second
	// acceptRetryInterval applies while the process has no free file descriptor.
	acceptRetryInterval = 50 * time.Millisecond

	portDigitCount = 4
)

// AddRoute returns usernameFragment with a prefix that selects the event loop at udpPort.
func AddRoute(usernameFragment string, udpPort uint16) string {
	return fmt.Sprintf("%0*x%s", portDigitCount, udpPort, usernameFragment)
}

// Bridge is one TCP listener for all event loops of a forwarder.
type Bridge struct {
	listener      *net.TCPListener
	loopAddresses []netip.AddrPort

	// clients maps the netip.AddrPort of each local UDP socket to its client's *net.TCPConn.
	clients sync.Map
	pending pendingConnections

	connectionCount, rejectedCount atomic.Int64
}

// Listen opens the bridge at address. It sends datagrams only to loopAddresses.
func Listen(address netip.AddrPort, loopAddresses []netip.AddrPort) (*Bridge, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	return &Bridge{listener: listener, loopAddresses: loopAddresses, pending: pendingConnections{counts: map[netip.Addr]int{}}}, nil
}

// GetAddress returns the address of the listener.
func (b *Bridge) GetAddress() netip.AddrPort {
	address, _ := b.listener.Addr().(*net.TCPAddr)
	return address.AddrPort()
}

// GetCounts returns the open connections, and those refused for their number or their first frame.
func (b *Bridge) GetCounts() (connectionCount, rejectedCount int64) {
	return b.connectionCount.Load(), b.rejectedCount.Load()
}

// FindClient returns the address of the client whose datagrams reach a loop from origin, if the bridge carries them.
func (b *Bridge) FindClient(origin netip.AddrPort) (address netip.Addr, isBridged bool) {
	stored, _ := b.clients.Load(origin)
	if client, isOpen := stored.(*net.TCPConn); isOpen {
		return getRemoteAddress(client), true
	}
	return netip.Addr{}, false
}

// CloseClient ends the connection whose datagrams reach a loop from origin, if there is one. It does not block.
func (b *Bridge) CloseClient(origin netip.AddrPort) {
	stored, _ := b.clients.Load(origin)
	if client, isOpen := stored.(*net.TCPConn); isOpen {
		_ = client.SetReadDeadline(time.Now())
	}
}

func getRemoteAddress(client *net.TCPConn) netip.Addr {
	remote, _ := client.RemoteAddr().(*net.TCPAddr)
	return remote.AddrPort().Addr().Unmap()
}

// Run serves until ctx ends, then closes the listener and all connections.
func (b *Bridge) Run(ctx context.Context) {
	context.AfterFunc(ctx, func() { _ = b.listener.Close() })
	var group sync.WaitGroup
	defer group.Wait()
	for {
		connection, err := b.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryInterval)
			continue
		}
		isWithinLimit := b.connectionCount.Add(1) <= MaxConnectionCount
		group.Go(func() {
			defer b.connectionCount.Add(-1)
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if !isWithinLimit || b.serveConnection(connection) != nil {
				b.rejectedCount.Add(1)
			}
		})
	}
}

// serveConnection returns an error only if the connection never reached a loop.
func (b *Bridge) serveConnection(client *net.TCPConn) error {
	removePending, isWithinLimit := b.pending.addConnection(getRemoteAddress(client))
	defer removePending()
	if !isWithinLimit {
		return fmt.Errorf("the client's address has %d unauthenticated connections", maxPendingCount)
	}
	reader, buffer := bufio.NewReader(client), make([]byte, maxDatagramBytes)
	_ = client.SetReadDeadline(time.Now().Add(authenticationTimeout))
	datagram, err := readFrame(reader, buffer)
	if err != nil {
		return err
	}
	loopAddress, err := b.findLoop(datagram)
	if err != nil {
		return err
	}
	loop, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(loopAddress))
	if err != nil {
		return err
	}
	// Larger buffers would only add delay.
	_, _ = client.SetWriteBuffer(queueBytes), loop.SetReadBuffer(queueBytes)
	_ = client.SetReadDeadline(time.Time{})

	var downlink sync.WaitGroup
	defer downlink.Wait()
	defer loop.Close()
	origin, _ := loop.LocalAddr().(*net.UDPAddr)
	key := netip.AddrPortFrom(origin.AddrPort().Addr().Unmap(), origin.AddrPort().Port())
	b.clients.Store(key, client)
	defer b.clients.Delete(key)
	defer client.Close()
	downlink.Go(func() {
		defer client.Close()
		copyDownlink(client, loop, removePending)
	})
	for err == nil {
		// A failed write is equivalent to packet loss.
		_, _ = loop.Write(datagram)
		datagram, err = readFrame(reader, buffer)
	}
	return nil
}

func (b *Bridge) findLoop(datagram []byte) (netip.AddrPort, error) {
	var codec ice.Codec
	request, err := codec.ParseRequest(datagram)
	if err != nil {
		return netip.AddrPort{}, err
	}
	route := request.LocalFragment[:min(portDigitCount, len(request.LocalFragment))]
	port, err := strconv.ParseUint(string(route), 16, 16)
	index := slices.IndexFunc(b.loopAddresses, func(address netip.AddrPort) bool { return uint64(address.Port()) == port })
	if err != nil || index < 0 {
		return netip.AddrPort{}, fmt.Errorf("the username fragment's route %q selects no event loop", route)
	}
	return b.loopAddresses[index], nil
}

func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:lengthBytes]); err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint16(buffer))
	if length > len(buffer) {
		return nil, fmt.Errorf("frame of %d bytes exceeds %d", length, len(buffer))
	}
	_, err := io.ReadFull(reader, buffer[:length])
	return buffer[:length], err
}

// copyDownlink writes each message of the loop with one system call. The first one authenticates the client.
func copyDownlink(client *net.TCPConn, loop *net.UDPConn, onAuthentication func()) {
	_ = loop.SetReadDeadline(time.Now().Add(authenticationTimeout))
	response := make([]byte, maxDatagramBytes)
	length, err := loop.Read(response)
	if err != nil {
		return
	}
	onAuthentication()
	var frames []byte
	for message, readMessage := (udp.Message{Payload: response[:length]}), udp.NewSegmentReader(loop); err == nil; message, err = readMessage() {
		frames = frames[:0]
		for datagram := range message.ListDatagrams() {
			frames = append(binary.BigEndian.AppendUint16(frames, uint16(len(datagram))), datagram...)
		}
		_ = client.SetWriteDeadline(time.Now().Add(idleTimeout))
		if _, err := client.Write(frames); err != nil {
			return
		}
		_ = loop.SetReadDeadline(time.Now().Add(idleTimeout))
	}
}
