package server

import (
	"maps"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// peerRetention keeps a forwarder that the leader no longer lists. It may be cut off from the leader and still serve its lessons.
const peerRetention = time.Hour

// peerSet has the forwarders' UDP media addresses. One goroutine updates it, and any may read it.
type peerSet struct {
	// removalTimes has the zero time for a listed peer. A key with port 0 stands for its IP address. The map is immutable.
	removalTimes atomic.Pointer[map[netip.AddrPort]time.Time]
}

func (p *peerSet) loadPeers() map[netip.AddrPort]time.Time {
	if peers := p.removalTimes.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (p *peerSet) containsPeer(peer netip.AddrPort) bool {
	removalTime, isKnown := p.loadPeers()[netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())]
	return isKnown && (removalTime.IsZero() || time.Now().Before(removalTime))
}

func (p *peerSet) containsHost(address netip.Addr) bool {
	return p.containsPeer(netip.AddrPortFrom(address, 0))
}

func (p *peerSet) setForwarders(forwarders []*clusterpb.MediaEndpoint) {
	peers, now := map[netip.AddrPort]time.Time{}, time.Now()
	maps.Copy(peers, p.loadPeers())
	for peer, removalTime := range peers {
		if removalTime.IsZero() {
			peers[peer] = now.Add(peerRetention)
		} else if now.After(removalTime) {
			delete(peers, peer)
		}
	}
	for _, forwarder := range forwarders {
		for _, text := range forwarder.GetAddresses() {
			address, err := netip.ParseAddr(text)
			if err != nil {
				continue
			}
			for _, port := range append([]uint32{0}, forwarder.GetUdpPorts()...) {
				peers[netip.AddrPortFrom(address.Unmap(), uint16(port))] = time.Time{}
			}
		}
	}
	p.removalTimes.Store(&peers)
}
