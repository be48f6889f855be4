// Package icetcp serves clients whose network blocks UDP. It accepts ICE-TCP connections
// (RFC 6544) and connects each one to an event loop through its own local UDP socket.
//
// The loop sees an ordinary UDP client, and its replies go to a queue, so it never blocks on a TCP connection.
// A slow client fills only its own queue and socket buffer, and the bandwidth estimator sees that as delay and loss.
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
)

const (
	// MaxConnectionCount bounds the file descriptors, two per connection.
	MaxConnectionCount = 8000

	// A frame is a 2-byte length and a datagram (RFC 4571).
	lengthBytes      = 2
	maxDatagramBytes = 1500
	// queueBytes is the size of the socket buffer towards the client, and of the queue before it. It holds a keyframe.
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

	// clients maps the netip.AddrPort of each local UDP socket to its client's *downlink.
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

// findDownlink returns the client whose datagrams reach a loop from origin, or nil.
func (b *Bridge) findDownlink(origin netip.AddrPort) *downlink {
	stored, _ := b.clients.Load(origin)
	client, _ := stored.(*downlink)
	return client
}

// FindClient returns the address of the client whose datagrams reach a loop from origin, if the bridge carries them.
func (b *Bridge) FindClient(origin netip.AddrPort) (address netip.Addr, isBridged bool) {
	if client := b.findDownlink(origin); client != nil {
		return getRemoteAddress(client.connection), true
	}
	return netip.Addr{}, false
}

// CloseClient ends the connection whose datagrams reach a loop from origin, if there is one. It does not block.
func (b *Bridge) CloseClient(origin netip.AddrPort) {
	if client := b.findDownlink(origin); client != nil {
		_ = client.connection.SetReadDeadline(time.Now())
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
	// loopSocket expects this source address. For a secondary address, the kernel would choose the primary one.
	loop, err := net.DialUDP("udp", &net.UDPAddr{IP: loopAddress.Addr().AsSlice()}, net.UDPAddrFromAddrPort(loopAddress))
	if err != nil {
		return err
	}
	// Larger buffers would only add delay.
	_ = client.SetWriteBuffer(queueBytes)
	_ = client.SetReadDeadline(time.Time{})

	var writer sync.WaitGroup
	defer writer.Wait()
	defer loop.Close()
	origin, _ := loop.LocalAddr().(*net.UDPAddr)
	key := netip.AddrPortFrom(origin.AddrPort().Addr().Unmap(), origin.AddrPort().Port())
	output, closed := newDownlink(client), make(chan struct{})
	defer close(closed)
	b.clients.Store(key, output)
	defer b.clients.Delete(key)
	defer client.Close()
	writer.Go(func() {
		defer client.Close()
		output.writeFrames(closed, removePending)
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
