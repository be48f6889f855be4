package icetcp

import (
	"net/netip"
	"sync"
)

// maxPendingCount is the share of MaxConnectionCount that one IP address may hold without credentials.
// A client's connection is pending for about one round trip, so a school behind one NAT address stays below it.
const maxPendingCount = MaxConnectionCount / 8

// pendingConnections counts, for each client address, the connections that no loop has answered yet.
type pendingConnections struct {
	mutex  sync.Mutex
	counts map[netip.Addr]int
}

// addConnection reports whether address is within maxPendingCount. The caller calls remove at least once.
func (p *pendingConnections) addConnection(address netip.Addr) (remove func(), isWithinLimit bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts[address]++
	return sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.counts[address]--; p.counts[address] == 0 {
			delete(p.counts, address)
		}
	}), p.counts[address] <= maxPendingCount
}
