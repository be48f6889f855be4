package lease

import (
	"slices"
	"time"
)

const (
	// ControllersPerZone is the number of node lease voters.
	ControllersPerZone = 3

	// MaxClockDrift bounds the relative rate difference of two clocks. Quartz
	// drifts by under 0.0001 and NTP slews by at most 0.0005. Each margin delays
	// a failover by this share of the remaining lease.
	MaxClockDrift = 0.01

	// nodeRenewalsPerLease lets a holder lose two consecutive renewals without
	// a pause. A higher value costs datagrams and wakeups on every node.
	nodeRenewalsPerLease = 4

	// zoneRenewalsPerLease keeps at least 90% of the zone lease in reserve for
	// a partition between zones.
	zoneRenewalsPerLease = 10
)

// Config holds the voters and durations of one version of the topology.
type Config struct {
	// Version identifies the other fields, except Previous. Only grants with equal versions form a quorum.
	Version uint64
	// Previous is nil once no lease of an earlier version can be valid.
	Previous *PreviousConfig
	// NodeLeaseDuration is the lower bound of a silent forwarder's failover time.
	NodeLeaseDuration time.Duration
	// GatewayLeaseDuration replaces NodeLeaseDuration for gateways if it is longer.
	// All nodes renew at the same interval.
	GatewayLeaseDuration time.Duration
	// ZoneLeaseDuration is the lower bound of a lost zone's failover time.
	ZoneLeaseDuration time.Duration
	// OutageDuration is how long a permit lets a forwarder hold a lease from witnesses. Zero disables them.
	OutageDuration time.Duration
	// HomeZones lists the zones whose controllers vote on zone leases.
	HomeZones []string
	// OverflowZones lists the zones whose controllers only hold zone leases.
	OverflowZones []string
}

// ControllerID identifies a zone controller across restarts.
type ControllerID struct {
	Zone string
	// Index is in [0, ControllersPerZone).
	Index int
}

// GetNodeRenewalInterval returns the interval between node lease requests.
func (c Config) GetNodeRenewalInterval() time.Duration {
	return c.NodeLeaseDuration / nodeRenewalsPerLease
}

// GetMaxNodeLeaseDuration returns the longest node lease that a voter grants.
func (c Config) GetMaxNodeLeaseDuration() time.Duration {
	return max(c.NodeLeaseDuration, c.GatewayLeaseDuration)
}

// ListZones returns the home zones followed by the overflow zones.
func (c Config) ListZones() []string {
	return slices.Concat(c.HomeZones, c.OverflowZones)
}

// ListZoneVoters returns the zone lease voters in the order of their voter index.
func (c Config) ListZoneVoters() []ControllerID {
	return ListControllers(c.HomeZones...)
}

// ListControllers returns the controllers of zones, in order.
func ListControllers(zones ...string) []ControllerID {
	controllers := make([]ControllerID, 0, len(zones)*ControllersPerZone)
	for _, zone := range zones {
		for index := range ControllersPerZone {
			controllers = append(controllers, ControllerID{Zone: zone, Index: index})
		}
	}
	return controllers
}

// GetHoldQuorum returns the number of grants that a holder needs: ceil(n/2).
func GetHoldQuorum(voterCount int) int { return (voterCount + 1) / 2 }

// GetFenceQuorum returns the number of confirmations that a fence needs:
// floor(n/2)+1, which intersects every hold quorum.
func GetFenceQuorum(voterCount int) int { return voterCount/2 + 1 }

// getRecoveryQuorum returns the number of recovered peers that intersects every
// fence quorum without the recovering voter itself.
func getRecoveryQuorum(voterCount int) int { return voterCount - GetFenceQuorum(voterCount) + 1 }

// AddDriftMargin returns a local duration that lasts at least as long as
// duration does on any other clock.
func AddDriftMargin(duration time.Duration) time.Duration {
	return duration + time.Duration(float64(duration)*MaxClockDrift)
}

// SubtractDriftMargin returns a duration that, on any other clock, ends no
// later than duration does on the local one.
func SubtractDriftMargin(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) / (1 + MaxClockDrift))
}
