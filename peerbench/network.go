package main

import (
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// socketCount multiplies the receive buffer that net.core.rmem_max allows.
	socketCount       = 8
	socketBufferBytes = 4 << 20
)

// delayedDatagram is a copy of a datagram on an emulated link.
type delayedDatagram struct {
	deadline  time.Duration
	transport *transport
	remote    netip.AddrPort
	payload   []byte
}

// delayLine is a FIFO queue of datagrams that reuses their buffers.
type delayLine struct {
	delay   time.Duration
	queue   []delayedDatagram
	buffers [][]byte
}

func (d *delayLine) enqueueDatagram(now time.Duration, owner *transport, remote netip.AddrPort, payload []byte) {
	var buffer []byte
	if last := len(d.buffers) - 1; last >= 0 {
		buffer, d.buffers = d.buffers[last], d.buffers[:last]
	}
	d.queue = append(d.queue, delayedDatagram{now + d.delay, owner, remote, append(buffer[:0], payload...)})
}

// releaseDue passes the datagrams whose delay has elapsed to handle, which must not enqueue to d.
func (d *delayLine) releaseDue(now time.Duration, handle func(*delayedDatagram)) {
	count := 0
	for ; count < len(d.queue) && d.queue[count].deadline <= now; count++ {
		handle(&d.queue[count])
		d.buffers = append(d.buffers, d.queue[count].payload)
	}
	d.queue = d.queue[:copy(d.queue, d.queue[count:])]
}

// network gives each transport its own loopback address on a few wildcard sockets, without UDP_GRO,
// as galemeet's generator does.
type network struct {
	sockets          []udp.Socket
	transports       map[netip.Addr]*transport
	nextAddress      netip.Addr
	downlink, uplink delayLine
}

func openNetwork(oneWayDelay time.Duration) (*network, error) {
	n := &network{
		transports: map[netip.Addr]*transport{}, nextAddress: netip.MustParseAddr("127.128.0.1"),
		downlink: delayLine{delay: oneWayDelay}, uplink: delayLine{delay: oneWayDelay},
	}
	for range socketCount {
		socket, err := udp.Listen(udp.Options{Address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), PacketInfo: true, Timestamps: true, BufferBytes: socketBufferBytes})
		if err != nil {
			n.closeSockets()
			return nil, err
		}
		n.sockets = append(n.sockets, socket)
	}
	return n, nil
}

func (n *network) closeSockets() {
	for _, socket := range n.sockets {
		_ = socket.Close() // The run has ended.
	}
}

func (n *network) assignAddress(t *transport) {
	t.socket = n.sockets[len(n.transports)%len(n.sockets)]
	t.local = netip.AddrPortFrom(n.nextAddress, t.socket.LocalAddress().Port())
	n.transports[n.nextAddress], n.nextAddress = t, n.nextAddress.Next()
}

// receiveDatagrams dates each datagram by the kernel's timestamp, so that a late loop does not count against the server.
func (n *network) receiveDatagrams(readClock func() time.Duration) error {
	for _, socket := range n.sockets {
		for isFull := true; isFull; {
			messages, err := socket.Receive()
			if err != nil {
				return err
			}
			now := readClock()
			for _, message := range messages {
				if owner := n.transports[message.Local]; owner != nil {
					n.downlink.enqueueDatagram(now-message.Age, owner, message.Remote, message.Payload)
				}
			}
			isFull = len(messages) == udp.BatchSize
		}
	}
	return nil
}

func (n *network) deliverDueDatagrams(now time.Duration) {
	n.downlink.releaseDue(now, func(datagram *delayedDatagram) {
		datagram.transport.handleDatagram(datagram.deadline, datagram.remote, datagram.payload)
	})
}

func (n *network) sendDueDatagrams(now time.Duration) {
	n.uplink.releaseDue(now, func(datagram *delayedDatagram) {
		datagram.transport.socket.Send([]udp.Message{{Payload: datagram.payload, Remote: datagram.remote, Local: datagram.transport.local.Addr()}})
	})
}

func (n *network) countDrops() (count int64) {
	for _, socket := range n.sockets {
		statistics := socket.GetStatistics()
		count += int64(statistics.ReceiveDropCount + statistics.SendDropCount)
	}
	return count
}
