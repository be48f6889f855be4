package engine

import (
	"encoding/binary"
	"net/netip"
)

// addressCacheBits gives 1,000 sessions a collision rate of 11%, in 64 KB.
const addressCacheBits = 13

// sessionIndex finds the session of a datagram, and the source address of a reply.
type sessionIndex struct {
	byAddress map[netip.AddrPort]*session
	// addressCache holds entries of byAddress whose key was the session's selected address, by hashAddress.
	// A lookup in the map takes three dependent cache misses. It is nil until the first address is added.
	addressCache []*session
	// byFragment has every session of the loop, by its ICE username fragment.
	byFragment map[string]*session
	// On a socket with a wildcard address, arrivalAddress is the destination of the datagram that is being handled,
	// and localAddresses has the source address for each client. The kernel would choose the route's instead.
	arrivalAddress netip.Addr
	localAddresses map[netip.AddrPort]netip.Addr
	// rebindingBudget is the number of trial decryptions left in this maintenance interval.
	rebindingBudget int
	// closeBridgedClient is Config.CloseBridgedClient. With it, a session holds at most maxAddressCount TCP connections.
	closeBridgedClient func(origin netip.AddrPort)
}

func newSessionIndex(closeBridgedClient func(netip.AddrPort)) sessionIndex {
	return sessionIndex{
		byAddress: map[netip.AddrPort]*session{}, byFragment: map[string]*session{}, localAddresses: map[netip.AddrPort]netip.Addr{},
		closeBridgedClient: closeBridgedClient,
	}
}

func hashAddress(address netip.AddrPort) uint64 {
	ip := address.Addr().As16()
	key := binary.BigEndian.Uint64(ip[:]) ^ binary.BigEndian.Uint64(ip[8:])
	return (key<<16 ^ key>>48 ^ uint64(address.Port())) * goldenRatio >> (64 - addressCacheBits)
}

// guessSession returns the session that probably has address, or nil. Unlike findSession, it reads no session.
func (i *sessionIndex) guessSession(address netip.AddrPort) *session {
	if i.addressCache == nil {
		return nil
	}
	return i.addressCache[hashAddress(address)]
}

// findSession returns the session that has address, or nil.
func (i *sessionIndex) findSession(address netip.AddrPort) *session {
	if s := i.guessSession(address); s != nil && s.address == address {
		return s
	}
	s := i.byAddress[address]
	if s != nil && s.address == address {
		i.addressCache[hashAddress(address)] = s
	}
	return s
}

func (i *sessionIndex) addAddress(s *session, address netip.AddrPort) {
	if i.addressCache == nil {
		i.addressCache = make([]*session, 1<<addressCacheBits)
	}
	if i.byAddress[address] != s || s.address != address {
		i.byAddress[address], i.addressCache[hashAddress(address)] = s, nil
	}
}

// recordLocalAddress makes the datagrams to remote leave from arrivalAddress.
func (i *sessionIndex) recordLocalAddress(remote netip.AddrPort) {
	if i.arrivalAddress.IsValid() {
		i.localAddresses[remote] = i.arrivalAddress
	}
}

// removeAddress does nothing if another session has taken address.
func (i *sessionIndex) removeAddress(s *session, address netip.AddrPort) {
	if i.byAddress[address] == s {
		delete(i.byAddress, address)
		i.addressCache[hashAddress(address)] = nil
		delete(i.localAddresses, address)
		if i.closeBridgedClient != nil {
			i.closeBridgedClient(address)
		}
	}
}

func (i *sessionIndex) removeSession(s *session) {
	for _, address := range s.connection.addresses {
		i.removeAddress(s, address)
	}
	delete(i.byFragment, s.config.Credentials.UsernameFragment)
}
