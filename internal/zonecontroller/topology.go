package zonecontroller

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const removalCheckInterval = 5 * time.Second

// findOwnIndex returns the index of this process among its zone's controllers in topology, or -1.
func (c *zoneController) findOwnIndex(topology *config.StoredTopology) int {
	return slices.Index(topology.ListControllersOfZone(c.environment.Zone), c.self)
}

// applyTopology passes record, which may be nil, to a method of c.leases. It requires that c.mutex is held.
func (c *zoneController) applyTopology(record *clusterpb.TopologyRecord, applyConfig func(time.Duration, lease.Config, int)) error {
	if record.GetVersion() <= c.topology.Version {
		return nil
	}
	topology, err := config.DecodeTopology(record)
	if err != nil {
		return err
	}
	if applyConfig(clock.ReadBootTime(), topology.GetLeaseConfig(), c.findOwnIndex(topology)); c.leases.GetConfigVersion() == topology.VoterVersion {
		c.topology = topology
	}
	return c.environment.AdoptTopology(record)
}

// listZoneVoterAddresses requires that c.mutex is held.
func (c *zoneController) listZoneVoterAddresses() (addresses []netip.AddrPort) {
	for _, id := range c.topology.GetLeaseConfig().ListZoneVoters() {
		if address := c.topology.GetControllerAddress(id); address.IsValid() {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// findUnreadyReason returns "" if the controller is ready. It requires that c.mutex is held.
func (c *zoneController) findUnreadyReason(now time.Duration, report lease.Report) string {
	switch topology := c.environment.GetTopology(); {
	case c.findOwnIndex(topology) < 0:
		return fmt.Sprintf("the stored topology has no zone controller %v; stop it, or add it with galemeet cluster apply", c.self)
	case !report.CanGrant && !report.IsRecovered:
		return "neither the global leader nor enough zone controllers have sent the fences"
	// Operators restart the next controller once this one is ready, so its grants must outlast lost renewals by then.
	case !report.CanGrant || !c.environment.IsReady() && !c.leases.CanGrantFullLease(now):
		return "fewer than half of the home zones' controllers grant the zone lease"
	}
	return ""
}

// detectRemoval asks the other zones' controllers for their topology while no global leader is connected, until ctx ends.
// A leader sends nothing to a zone that was declared lost while it was only unreachable.
func (c *zoneController) detectRemoval(ctx context.Context) error {
	for clock.Sleep(ctx, removalCheckInterval) {
		c.mutex.Lock()
		hasLeader := len(c.supervisors) > 0
		c.mutex.Unlock()
		if hasLeader || c.findOwnIndex(c.environment.GetTopology()) < 0 {
			continue
		}
		record := c.environment.FindZoneControllerTopology(ctx)
		if record.GetVersion() <= c.environment.GetTopology().Version {
			continue
		}
		topology, err := config.DecodeTopology(record)
		if err == nil && c.findOwnIndex(topology) < 0 {
			err = c.environment.AdoptTopology(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
