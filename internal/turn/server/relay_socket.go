package server

import (
	"errors"
	"net"
	"slices"

	"golang.org/x/net/ipv4"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

const (
	// maxBatchLength datagrams fill one TLS record.
	maxBatchLength   = 12
	maxDatagramBytes = 1500
)

var errPeerNotPermitted = errors.New("turn: the peer is not a forwarder's media port")

// relaySocket is the UDP socket of one allocation. A forwarder sends in bursts, so it reads
// batches, and corks the client's stream until the library has written the whole batch.
type relaySocket struct {
	*net.UDPConn
	batchReader *ipv4.PacketConn
	client      *connection
	// batch grows whenever a read fills it, so that an idle allocation has one buffer. unread is a part of it.
	batch, unread []ipv4.Message
	isBatchFull   bool
}

func newRelaySocket(socket *net.UDPConn, client *connection) *relaySocket {
	return &relaySocket{UDPConn: socket, batchReader: ipv4.NewPacketConn(socket), client: client, isBatchFull: true}
}

// ReadFrom implements net.PacketConn.
func (r *relaySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if len(r.unread) == 0 {
		if err := r.readBatch(); err != nil {
			return 0, nil, err
		}
	}
	message := &r.unread[0]
	r.unread = r.unread[1:]
	return copy(buffer, message.Buffers[0][:message.N]), message.Addr, nil
}

func (r *relaySocket) readBatch() error {
	r.client.setCorked(false)
	if r.isBatchFull && len(r.batch) < maxBatchLength {
		r.batch = append(r.batch, ipv4.Message{Buffers: [][]byte{make([]byte, maxDatagramBytes)}})
	}
	count, err := r.batchReader.ReadBatch(r.batch, 0)
	if err != nil {
		return err
	}
	r.unread, r.isBatchFull = r.batch[:count], count == len(r.batch)
	byteCount := 0
	for index := range r.unread {
		byteCount += r.unread[index].N
	}
	r.client.server.metrics.downlinkBytes.Add(float64(byteCount))
	r.client.setCorked(count > 1)
	return nil
}

// WriteTo implements net.PacketConn.
func (r *relaySocket) WriteTo(datagram []byte, peer net.Addr) (int, error) {
	server, length := r.client.server, len(datagram)
	address := peer.(*net.UDPAddr).AddrPort()
	if address.Port() == 0 || !server.peers.containsPeer(address) {
		server.metrics.refusedPeers.Inc()
		return 0, errPeerNotPermitted
	}
	if ice.IsBindingRequest(datagram) {
		datagram = server.addressKey.AppendTrailer(slices.Clip(datagram), r.client.clientAddress)
	}
	server.metrics.uplinkBytes.Add(float64(length))
	_, err := r.UDPConn.WriteTo(datagram, peer)
	return length, err
}
