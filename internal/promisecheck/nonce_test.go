package promisecheck

import (
	"encoding/binary"
	"hash/crc64"
	"net/netip"
)

// nonceKey identifies one AES-GCM nonce under one of a session's keys.
type nonceKey struct {
	// handshakeRemote is set for the SSRCs of a transport with a handshake, which has its own key.
	// It is zero for adopted transports, whose SSRCs must differ on all forwarders.
	handshakeRemote netip.AddrPort
	ssrc            uint32
	isRTCP          bool
	index           int64
}

// nonceRecord has the encrypted datagrams that reached a session's socket. It needs no key.
type nonceRecord struct {
	checksums map[nonceKey]uint64
	// highestIndexes has the highest SRTP index of each key with index 0.
	highestIndexes map[nonceKey]int64
	// handshakeCounts has an entry for each address to which the session opened a transport.
	handshakeCounts map[netip.AddrPort]int
	// answeredTransportID is that of the last answer, which a handshake follows.
	answeredTransportID uint16
}

var checksumTable = crc64.MakeTable(crc64.ECMA)

func newNonceRecord() nonceRecord {
	return nonceRecord{checksums: map[nonceKey]uint64{}, highestIndexes: map[nonceKey]int64{}, handshakeCounts: map[netip.AddrPort]int{}}
}

func (s *session) recordTransport(transportID uint16, remote netip.AddrPort) {
	handshakeCount := s.nonces.handshakeCounts[remote]
	if transportID != s.nonces.answeredTransportID {
		s.meeting.adoptionCount++
	} else {
		handshakeCount++
	}
	s.nonces.handshakeCounts[remote] = handshakeCount
}

// recordDatagram reports a nonce that two different datagrams use. It returns whether datagram is SRTP.
func (s *session) recordDatagram(remote netip.AddrPort, datagram []byte) (isRTP bool) {
	const minBytes, firstRTCPType, lastRTCPType = 28, 192, 223
	handshakeCount, isKnown := s.nonces.handshakeCounts[remote]
	if !isKnown || len(datagram) < minBytes || datagram[0]>>6 != 2 {
		return false
	}
	key := nonceKey{ssrc: binary.BigEndian.Uint32(datagram[8:]), isRTCP: datagram[1] >= firstRTCPType && datagram[1] <= lastRTCPType}
	if key.isRTCP {
		key.ssrc = binary.BigEndian.Uint32(datagram[4:])
	}
	if key.ssrc>>16 == 0 {
		if key.handshakeRemote = remote; handshakeCount == 0 {
			s.meeting.reportViolation("shared SSRC", "%v got SSRC %#x from %v, which made no handshake", s, key.ssrc, remote)
		}
		if handshakeCount != 1 {
			// The datagrams of two handshakes with one address cannot be told apart without their keys.
			return !key.isRTCP
		}
	}
	if key.isRTCP {
		key.index = int64(binary.BigEndian.Uint32(datagram[len(datagram)-4:]))
	} else {
		highestIndex := s.nonces.highestIndexes[key]
		index := highestIndex + int64(int16(binary.BigEndian.Uint16(datagram[2:])-uint16(highestIndex)))
		s.nonces.highestIndexes[key] = max(highestIndex, index)
		key.index = index
	}
	checksum := crc64.Checksum(datagram, checksumTable)
	switch known, isUsed := s.nonces.checksums[key]; {
	case !isUsed:
		s.nonces.checksums[key] = checksum
	case known == checksum:
		s.meeting.repeatedDatagramCount++
	default:
		s.meeting.reportViolation("nonce reuse", "%v got two different datagrams with %+v, the second from %v", s, key, remote)
	}
	return !key.isRTCP
}
