package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
)

// Cluster n uses 127.n.0.0/16 and the ports from firstPort + n*portsPerCluster, which lie
// below the ephemeral range. Synthetic clients use 127.64.0.0 and above.
const (
	maxClusterCount = 63
	firstPort       = 10000
	portsPerCluster = 300
	// A zone is a /20, whose first addresses belong to its controllers and gateways.
	maxZoneCount         = 16
	zonePrefixLength     = 20
	maxZoneProcessCount  = 1<<(32-zonePrefixLength) - 2
	zoneThirdOctetStride = 1 << (24 - zonePrefixLength)
)

// addressPlan gives each process its own loopback address, by which emulated faults identify it.
type addressPlan struct {
	// listener holds the cluster's first port, so that no other cluster takes the same index.
	listener     net.Listener
	clusterIndex int
	portCount    int
}

func reserveAddresses() (*addressPlan, error) {
	var lastError error
	// The order is random, because the nodes of a killed supervisor keep their ports for a moment.
	for _, offset := range rand.Perm(maxClusterCount) {
		index := offset + 1
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstPort+index*portsPerCluster))
		if err == nil {
			return &addressPlan{listener: listener, clusterIndex: index, portCount: 1}, nil
		}
		lastError = err
	}
	return nil, fmt.Errorf("none of the %d port ranges for local clusters is free: %w", maxClusterCount, lastError)
}

func (p *addressPlan) getZonePrefix(zoneIndex int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(p.clusterIndex), byte(zoneIndex * zoneThirdOctetStride), 0}), zonePrefixLength)
}

func (p *addressPlan) getAddress(zoneIndex, processIndex int) netip.Addr {
	// Other systems route only 127.0.0.1. Their clusters run, but without network faults.
	if runtime.GOOS != "linux" {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	octets := p.getZonePrefix(zoneIndex).Addr().As4()
	host := processIndex + 1
	octets[2], octets[3] = octets[2]+byte(host>>8), byte(host)
	return netip.AddrFrom4(octets)
}

// allocatePort returns address with a port that stays the same across restarts.
func (p *addressPlan) allocatePort(address netip.Addr) string {
	port := firstPort + p.clusterIndex*portsPerCluster + p.portCount%portsPerCluster
	p.portCount++
	return netip.AddrPortFrom(address, uint16(port)).String()
}
