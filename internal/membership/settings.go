package membership

import (
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
)

// leaseSettings is what a node takes from one version of the topology. It is immutable.
type leaseSettings struct {
	leaseDuration   time.Duration
	renewalInterval time.Duration
	voterAddresses  []netip.AddrPort
	isZoneRemoved   bool
	// outdated is closed once the node has a newer topology.
	outdated <-chan struct{}
}

// updateSettings derives the settings from the node's current topology, and returns them.
func (m *Membership) updateSettings() *leaseSettings {
	topology, outdated := m.environment.WatchTopology()
	durations := topology.GetHolderLeaseConfig()
	settings := &leaseSettings{leaseDuration: durations.NodeLeaseDuration, renewalInterval: durations.GetNodeRenewalInterval(), outdated: outdated}
	if m.isGateway() {
		settings.leaseDuration = durations.GetMaxNodeLeaseDuration()
	}
	for _, controller := range topology.ListControllersOfZone(m.environment.Zone) {
		settings.voterAddresses = append(settings.voterAddresses, config.ParseAddress(controller.Address))
	}
	if previous := m.settings.Load(); settings.voterAddresses == nil && previous != nil {
		settings.voterAddresses, settings.isZoneRemoved = previous.voterAddresses, true
	}
	m.settings.Store(settings)
	return settings
}
