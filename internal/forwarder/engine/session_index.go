package engine

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// addressCacheRatio is the least number of cache entries per address. A session that shares its entry gets no prefetching.
const addressCacheRatio = 32

// sessionIndex finds the session of a datagram, and the source address of a reply.
type sessionIndex struct {
	byAddress map[netip.AddrPort]*session
	// addressCache holds entries of byAddress whose key was the session's selected address, by findCacheEntry.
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

// findCacheEntry needs an addressCache.
func (i *sessionIndex) findCacheEntry(address netip.AddrPort) **session {
	var key uint64
	if address.Addr().Is4() {
		// The array of As16 is copied through memory, which keeps the lookups of a batch from overlapping.
		ip := address.Addr().As4()
		key = uint64(binary.BigEndian.Uint32(ip[:]))
	} else {
		ip := address.Addr().As16()
		key = binary.BigEndian.Uint64(ip[:]) ^ binary.BigEndian.Uint64(ip[8:])
	}
	index, _ := bits.Mul64((bits.RotateLeft64(key, 16)^uint64(address.Port()))*goldenRatio, uint64(len(i.addressCache)))
	return &i.addressCache[index]
}

// guessSession returns the session that probably has address, or nil. Unlike findSession, it reads no session.
func (i *sessionIndex) guessSession(address netip.AddrPort) *session {
	if i.addressCache == nil {
		return nil
	}
	return *i.findCacheEntry(address)
}

// findSession returns the session that has address, or nil.
func (i *sessionIndex) findSession(address netip.AddrPort) *session {
	if s := i.guessSession(address); s != nil && s.address == address {
		return s
	}
	s := i.byAddress[address]
	if s != nil && s.address == address {
		*i.findCacheEntry(address) = s
	}
	return s
}

func (i *sessionIndex) addAddress(s *session, address netip.AddrPort) {
	if minLength := addressCacheRatio * (len(i.byAddress) + 1); len(i.addressCache) < minLength {
		i.addressCache = make([]*session, 2*minLength)
	}
	if i.byAddress[address] != s || s.address != address {
		i.byAddress[address], *i.findCacheEntry(address) = s, nil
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
		*i.findCacheEntry(address) = nil
		delete(i.localAddresses, address)
		if i.closeBridgedClient != nil {
			i.closeBridgedClient(address)
		}
	}
}

func (i *sessionIndex) removeSession(s *session) {
	for _, client := range s.connection.addresses {
		i.removeAddress(s, client.address)
	}
	delete(i.byFragment, s.config.Credentials.UsernameFragment)
}
