package turn

import (
	"crypto/hmac"
	"encoding/binary"
	"net/netip"
)

const (
	stunHeaderBytes = 20
	addressBytes    = 16
	tagBytes        = 16
)

// AddressKey authenticates the trailer in which a TURN server names the client of a connectivity check.
// A forwarder would otherwise put the clients of all schools into the provider group of the TURN server.
type AddressKey []byte

// DeriveAddressKey returns the key of a cluster.
func DeriveAddressKey(clusterKey []byte) AddressKey {
	return computeMAC(clusterKey, []byte("galemeet TURN client address"))
}

// AppendTrailer appends client and a tag of the whole datagram to a STUN request.
func (k AddressKey) AppendTrailer(request []byte, client netip.Addr) []byte {
	address := client.As16()
	request = append(request, address[:]...)
	return append(request, computeMAC(k, request)[:tagBytes]...)
}

// SplitTrailer is the inverse of AppendTrailer. Without an authentic trailer, client is invalid.
func (k AddressKey) SplitTrailer(datagram []byte) (request []byte, client netip.Addr) {
	requestLength, tagOffset := len(datagram)-addressBytes-tagBytes, len(datagram)-tagBytes
	if requestLength < stunHeaderBytes || requestLength != stunHeaderBytes+int(binary.BigEndian.Uint16(datagram[2:])) {
		return datagram, netip.Addr{}
	}
	if len(k) > 0 && hmac.Equal(datagram[tagOffset:], computeMAC(k, datagram[:tagOffset])[:tagBytes]) {
		client = netip.AddrFrom16([addressBytes]byte(datagram[requestLength:])).Unmap()
	}
	return datagram[:requestLength], client
}
