package generator

import (
	"net/netip"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// ipOverheadBytes is the size of the IPv4 and UDP headers.
	ipOverheadBytes = 28
	// smallPacketBytes holds audio, feedback and STUN, which are most of the uplink's packets.
	smallPacketBytes = 320
)

// packet is a copy of a datagram that is inside an emulated link.
type packet struct {
	payload []byte
	remote  netip.AddrPort
	// endpoint is the client address that sends or receives the packet.
	endpoint *endpoint
}

// packetPool recycles the packets of one loop, most recently used first.
type packetPool struct {
	small, large []*packet
}

// copyPacket returns a packet with a copy of payload.
func (p *packetPool) copyPacket(source *endpoint, remote netip.AddrPort, payload []byte) *packet {
	free, capacity := &p.large, udp.MaxDatagramBytes
	if len(payload) <= smallPacketBytes {
		free, capacity = &p.small, smallPacketBytes
	}
	var result *packet
	if last := len(*free) - 1; last >= 0 {
		result, *free = (*free)[last], (*free)[:last]
	} else {
		result = &packet{payload: make([]byte, 0, capacity)}
	}
	result.payload = append(result.payload[:0], payload...)
	result.remote, result.endpoint = remote, source
	return result
}

func (p *packetPool) releasePacket(released *packet) {
	released.endpoint = nil
	if cap(released.payload) == smallPacketBytes {
		p.small = append(p.small, released)
	} else {
		p.large = append(p.large, released)
	}
}
