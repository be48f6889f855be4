package engine

import "net/netip"

// sessionIndex finds the session of a datagram, and the source address of a reply.
type sessionIndex struct {
	byAddress map[netip.AddrPort]*session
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
