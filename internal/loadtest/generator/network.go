package generator

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// socketBufferBytes is clamped by the kernel to net.core.rmem_max.
	socketBufferBytes = 16 << 20
	// socketCost is the load for which a loop opens a socket.
	socketCost = 16_000
	// minSocketCount gives consecutive sessions of a participant different ports. With 4 MB of rmem_max,
	// maxSocketCount sockets hold 200 ms of a full loop's packets. Each costs a system call per poll.
	minSocketCount, maxSocketCount = 2, 8
	// minReceiveBatchSize datagrams of several sockets are handled together. They fit the L1 cache.
	minReceiveBatchSize = 24
)

// endpoint is a session's local UDP address.
type endpoint struct {
	session *session
	// address is invalid on a dedicatedNetwork.
	address netip.Addr
	// Exactly one of shared and dedicated is set.
	shared    *sharedSocket
	dedicated *net.UDPConn
}

// clientNetwork holds the UDP sockets of one loop.
type clientNetwork interface {
	openEndpoint(owner *session, plannedAddress netip.Addr) (*endpoint, error)
	closeEndpoint(closed *endpoint)
	// sendDatagram transmits and releases a packet, at the latest in flushDatagrams.
	sendDatagram(outgoing *packet)
	flushDatagrams()
	// receiveDatagrams passes the waiting datagrams to loop.receiveDatagrams.
	receiveDatagrams()
	// countDrops returns the number of datagrams that the kernel has dropped.
	countDrops() int64
	closeSockets() error
}

// sharedNetwork serves any number of loopback addresses with a few wildcard sockets.
type sharedNetwork struct {
	loop     *loop
	sockets  []*sharedSocket
	sessions map[localAddress]*session
	// unflushed has the sockets with outgoing packets.
	unflushed []*sharedSocket
	messages  []udp.Message
	received  []receivedDatagram
}

// localAddress has eight bytes, for which Go's maps have a fast path.
type localAddress struct {
	address [4]byte
	port    uint32
}

type sharedSocket struct {
	udp.Socket
	port     uint32
	outgoing []*packet
}

func newSharedNetwork(owner *loop, participants []*scenario.Participant) (*sharedNetwork, error) {
	network, listenUDP := &sharedNetwork{loop: owner, sessions: map[localAddress]*session{}}, udp.Listen
	if virtual := owner.generator.options.Virtual; virtual != nil {
		listenUDP = virtual.ListenUDP
	}
	for range min(max(estimateCost(participants)/socketCost, minSocketCount), maxSocketCount) {
		socket, err := listenUDP(udp.Options{
			Address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), PacketInfo: true, Timestamps: true, BufferBytes: socketBufferBytes,
			ReceivesSegmented: owner.generator.options.ReceivesSegmented,
		})
		if err != nil {
			return nil, errors.Join(err, network.closeSockets())
		}
		network.sockets = append(network.sockets, &sharedSocket{Socket: socket, port: uint32(socket.LocalAddress().Port())})
	}
	return network, nil
}

func (n *sharedNetwork) openEndpoint(owner *session, plannedAddress netip.Addr) (*endpoint, error) {
	participant := owner.plan.Participant
	socket := n.sockets[(participant.Index+slices.Index(participant.Sessions, owner.plan))%len(n.sockets)]
	opened := &endpoint{session: owner, address: plannedAddress, shared: socket}
	n.sessions[localAddress{plannedAddress.As4(), socket.port}] = owner
	return opened, nil
}

func (n *sharedNetwork) closeEndpoint(closed *endpoint) {
	if key := (localAddress{closed.address.As4(), closed.shared.port}); n.sessions[key] == closed.session {
		delete(n.sessions, key)
	}
}

func (n *sharedNetwork) sendDatagram(outgoing *packet) {
	socket := outgoing.endpoint.shared
	if len(socket.outgoing) == 0 {
		n.unflushed = append(n.unflushed, socket)
	}
	socket.outgoing = append(socket.outgoing, outgoing)
}

func (n *sharedNetwork) flushDatagrams() {
	for _, socket := range n.unflushed {
		n.messages = n.messages[:0]
		for _, outgoing := range socket.outgoing {
			n.messages = append(n.messages, udp.Message{Payload: outgoing.payload, Remote: outgoing.remote, Local: outgoing.endpoint.address})
		}
		socket.Send(n.messages)
		for _, outgoing := range socket.outgoing {
			n.loop.packets.releasePacket(outgoing)
		}
		socket.outgoing = socket.outgoing[:0]
	}
	n.unflushed = n.unflushed[:0]
}

func (n *sharedNetwork) receiveDatagrams() {
	for _, socket := range n.sockets {
		for isFull := true; isFull; {
			messages, err := socket.Receive()
			if err != nil {
				n.loop.reportError(err)
			}
			if len(messages) > 0 {
				n.appendMessages(n.loop.generator.readClock(), socket, messages)
			}
			// The socket's next Receive overwrites messages.
			if isFull = len(messages) == udp.BatchSize; isFull || len(n.received) >= minReceiveBatchSize {
				n.flushReceived()
			}
		}
	}
	n.flushReceived()
}

func (n *sharedNetwork) appendMessages(now time.Duration, socket *sharedSocket, messages []udp.Message) {
	var receiver *session
	for index := range messages {
		// A forwarder sends a client's packets in bursts, so most lookups repeat the previous one.
		message := &messages[index]
		if index == 0 || message.Local != messages[index-1].Local {
			if receiver = nil; message.Local.Is4() {
				receiver = n.sessions[localAddress{message.Local.As4(), socket.port}]
			}
		}
		for payload := range message.ListDatagrams() {
			n.received = append(n.received, receivedDatagram{payload: payload, remote: message.Remote, receiver: receiver, sendTime: now - message.Age})
		}
	}
}

func (n *sharedNetwork) flushReceived() {
	if len(n.received) > 0 {
		n.loop.receiveDatagrams(n.received)
		n.received = n.received[:0]
	}
}

func (n *sharedNetwork) countDrops() int64 {
	var dropCount uint64
	for _, socket := range n.sockets {
		statistics := socket.GetStatistics()
		dropCount += statistics.ReceiveDropCount + statistics.SendDropCount
	}
	return int64(dropCount)
}

func (n *sharedNetwork) closeSockets() error {
	var errs []error
	for _, socket := range n.sockets {
		errs = append(errs, socket.Close())
	}
	return errors.Join(errs...)
}
