package config

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// Lease has the lease durations.
type Lease struct {
	// NodeDuration is the least time from a node's failure to the move of its meetings.
	// A node that stalls for longer pauses its media.
	NodeDuration time.Duration `yaml:"node_duration"`
	// GatewayDuration replaces NodeDuration for gateways if it is longer. A gateway carries no
	// media, and an expiry closes all its WebSockets, which deepens the overload that caused it.
	GatewayDuration time.Duration `yaml:"gateway_duration"`
	// ZoneDuration is the same for a whole zone.
	ZoneDuration time.Duration `yaml:"zone_duration"`
	// OutageDuration is how long media continues while no global controller and no zone controller answers. It is also
	// the wait after a restore, and for the expiry of a fence once three quarters of the witnesses are lost. Zero disables witnesses.
	OutageDuration time.Duration `yaml:"outage_duration"`
}

func getDefaultLease() Lease {
	return Lease{NodeDuration: 400 * time.Millisecond, GatewayDuration: 1600 * time.Millisecond, ZoneDuration: 5 * time.Second, OutageDuration: time.Minute}
}

func (l Lease) validate() error {
	if l.NodeDuration < 100*time.Millisecond || l.ZoneDuration < 2*max(l.NodeDuration, l.GatewayDuration) {
		return fmt.Errorf("lease.node_duration is %v, gateway_duration %v and zone_duration %v; expected at least 100ms for the first, and twice the others for the last",
			l.NodeDuration, l.GatewayDuration, l.ZoneDuration)
	}
	if l.GatewayDuration < 0 {
		return fmt.Errorf("lease.gateway_duration is %v; expected 0s or more", l.GatewayDuration)
	}
	if l.OutageDuration < 0 {
		return fmt.Errorf("lease.outage_duration is %v; expected 0s or more", l.OutageDuration)
	}
	return nil
}

// GetLeaseConfig returns the parameters of the lease state machines.
func (t *Topology) GetLeaseConfig() lease.Config {
	leaseConfig := lease.Config{
		NodeLeaseDuration: t.Lease.NodeDuration, GatewayLeaseDuration: t.Lease.GatewayDuration, ZoneLeaseDuration: t.Lease.ZoneDuration,
		OutageDuration: t.Lease.OutageDuration,
	}
	for _, zone := range t.Zones {
		if zone.Role == ZoneRoleOverflow {
			leaseConfig.OverflowZones = append(leaseConfig.OverflowZones, zone.Name)
		} else {
			leaseConfig.HomeZones = append(leaseConfig.HomeZones, zone.Name)
		}
	}
	return leaseConfig
}

// GetControllerAddress returns the address of a zone controller of a validated topology.
func (t *Topology) GetControllerAddress(id lease.ControllerID) netip.AddrPort {
	return ParseAddress(t.FindZone(id.Zone).Controllers[id.Index].Address)
}
