package forwarder

import (
	"errors"
	"net"
	"net/netip"
	"sync"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// relaySocket exchanges encrypted relay messages with the other forwarders of this forwarder's meetings.
// It implements engine.Host.
type relaySocket struct {
	Lease
	sendDatagram func([]byte, netip.AddrPort)
	clusterKey   []byte
	buffers      sync.Pool

	mutex       sync.RWMutex
	incarnation uint64
	peers       map[uint64]*relayPeer
	meetings    map[relay.MeetingKey]relayedMeeting
}

type relayPeer struct {
	incarnation uint64
	address     netip.AddrPort
	cipher      *relay.Cipher
	// meetingCount is the number of meetings that name the peer.
	meetingCount int
}

type relayedMeeting struct {
	primaryLoop *engine.Loop
	peers       []*relayPeer
}

func newRelaySocket(sendDatagram func([]byte, netip.AddrPort), clusterKey []byte, lease Lease) *relaySocket {
	return &relaySocket{
		sendDatagram: sendDatagram,
		clusterKey:   clusterKey,
		Lease:        lease,
		buffers:      sync.Pool{New: func() any { return new([udp.MaxDatagramBytes]byte) }},
		peers:        map[uint64]*relayPeer{},
		meetings:     map[relay.MeetingKey]relayedMeeting{},
	}
}

// setIncarnation runs while there is no meeting, and so no peer with a key of the previous incarnation.
func (r *relaySocket) setIncarnation(incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnation = incarnation
}

// setMeeting replaces the forwarders with which a meeting is shared. One without a valid relay address is unreachable.
func (r *relaySocket) setMeeting(key relay.MeetingKey, primaryLoop *engine.Loop, others []*clusterpb.AssignedForwarder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	meeting := relayedMeeting{primaryLoop: primaryLoop}
	for _, assigned := range others {
		node := assigned.GetNode()
		address, err := netip.ParseAddrPort(node.GetRelayAddress())
		if err != nil {
			continue
		}
		peer := r.peers[node.Incarnation]
		if peer == nil {
			peer = &relayPeer{incarnation: node.Incarnation, address: address, cipher: relay.NewCipher(r.clusterKey, r.incarnation, node.Incarnation)}
			r.peers[node.Incarnation] = peer
		}
		peer.meetingCount++
		meeting.peers = append(meeting.peers, peer)
	}
	for _, peer := range r.meetings[key].peers {
		if peer.meetingCount--; peer.meetingCount == 0 {
			delete(r.peers, peer.incarnation)
		}
	}
	if r.meetings[key] = meeting; len(meeting.peers) == 0 {
		delete(r.meetings, key)
	}
}

func (r *relaySocket) removeMeeting(key relay.MeetingKey) { r.setMeeting(key, nil, nil) }

func (r *relaySocket) findPeer(incarnation uint64) *relayPeer {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.peers[incarnation]
}

func (r *relaySocket) findPrimaryLoop(key relay.MeetingKey) *engine.Loop {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.meetings[key].primaryLoop
}

// SendRelayMessage implements engine.Host.
func (r *relaySocket) SendRelayMessage(incarnation uint64, message []byte) {
	peer := r.findPeer(incarnation)
	if peer == nil {
		return
	}
	buffer, _ := r.buffers.Get().(*[udp.MaxDatagramBytes]byte)
	defer r.buffers.Put(buffer)
	if datagram := peer.cipher.Seal(buffer[:0], message); r.HoldsLease() {
		r.sendDatagram(datagram, peer.address)
	}
}

// receiveDatagrams returns when socket closes. handleOther gets the datagrams that no relay peer has sent.
func (r *relaySocket) receiveDatagrams(socket *clusternet.DatagramSocket, handleOther func([]byte, netip.AddrPort)) {
	buffer := make([]byte, udp.MaxDatagramBytes)
	for {
		length, source, err := socket.Receive(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && !r.handleDatagram(buffer[:length]) {
			handleOther(buffer[:length], source)
		}
	}
}

// handleDatagram passes an authenticated message to its meeting's primary loop.
func (r *relaySocket) handleDatagram(datagram []byte) (isFromPeer bool) {
	peer := r.findPeer(relay.PeekSender(datagram))
	if peer == nil {
		return false
	}
	if message, err := peer.cipher.Open(datagram); err == nil {
		if loop := r.findPrimaryLoop(relay.PeekMeetingKey(message)); loop != nil {
			loop.DeliverRelayMessage(peer.incarnation, message)
		}
	}
	return true
}
