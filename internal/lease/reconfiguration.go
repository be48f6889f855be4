package lease

import (
	"slices"
	"time"
)

// A change of the voters or durations has two commits (journal/topology-changes.md).
//
// After the first, each controller switches to the new Config when it learns it. A holder may have a quorum of either
// version, so a fence needs a quorum of both. The second commit drops Config.Previous. It follows once a fence quorum of
// the previous zone lease voters has switched, and their last grants have expired. A controller renews its zone lease only
// with grants of its own version, so no controller of the previous version can then grant a node lease.

// PreviousConfig is the Config that a change in progress replaces.
type PreviousConfig struct {
	Config
	// Replaced lists the IDs that now belong to another process, whose confirmations say nothing about the earlier one.
	Replaced []ControllerID
	// Lost lists the controllers that an operator has confirmed as stopped.
	Lost []ControllerID
}

// Quorum is satisfied by any Count of Voters.
type Quorum struct {
	Voters []ControllerID
	Count  int
}

func newFenceQuorum(voters, excluded []ControllerID) Quorum {
	count := GetFenceQuorum(len(voters))
	return Quorum{slices.DeleteFunc(voters, func(id ControllerID) bool { return slices.Contains(excluded, id) }), count}
}

// ListNodeFenceQuorums returns the quorums that must all confirm the fence of a node in zone.
func (c Config) ListNodeFenceQuorums(zone string) []Quorum {
	if c.Previous == nil {
		return []Quorum{newFenceQuorum(ListControllers(zone), nil)}
	}
	// The controllers that both versions share are a quorum of both.
	return []Quorum{newFenceQuorum(ListControllers(zone), c.Previous.Replaced)}
}

// ListZoneFenceQuorums returns the quorums that must all confirm the fence of a zone.
func (c Config) ListZoneFenceQuorums() []Quorum {
	quorums := []Quorum{newFenceQuorum(c.ListZoneVoters(), nil)}
	if c.Previous != nil {
		quorums = append(quorums, newFenceQuorum(c.Previous.ListZoneVoters(), c.Previous.Replaced))
	}
	return quorums
}

// GetRetirementQuorum returns the voters that must have left p before its leases stop being renewed. A lost voter counts as one of them.
func (p *PreviousConfig) GetRetirementQuorum() Quorum {
	quorum := newFenceQuorum(p.ListZoneVoters(), slices.Concat(p.Replaced, p.Lost))
	for _, id := range p.Lost {
		if slices.Contains(p.HomeZones, id.Zone) {
			quorum.Count = max(0, quorum.Count-1)
		}
	}
	return quorum
}

// getLongestGrants returns the longest node and zone grants that may be valid.
func (c Config) getLongestGrants() (nodeGrant, zoneGrant time.Duration) {
	if c.Previous != nil {
		nodeGrant, zoneGrant = c.Previous.getLongestGrants()
	}
	return max(nodeGrant, c.GetMaxNodeLeaseDuration()), max(zoneGrant, c.ZoneLeaseDuration)
}

// ApplyConfig switches to config if it is newer. index is that of this process in its zone, or negative if config omits it.
// The caller then passes the view of the same store revision to ApplyView, before it handles any message.
func (c *Controller) ApplyConfig(now time.Duration, config Config, index int) {
	if config.Version > c.config.Version {
		c.setConfig(now, config, index)
	}
}

// ApplyPeerConfig is ApplyConfig for the Config of a peer, which comes without the store's fences.
// The recovery starts again, so a recovered controller has every fence that precedes its Config.
func (c *Controller) ApplyPeerConfig(now time.Duration, config Config, index int) {
	if config.Version > c.config.Version && !c.IsRecovered() {
		c.setConfig(now, config, index)
		c.hasNodeFences, c.hasZoneFences = false, false
	}
}

// GetConfigVersion returns the version under which the controller votes.
func (c *Controller) GetConfigVersion() uint64 { return c.config.Version }

func (c *Controller) setConfig(now time.Duration, config Config, index int) {
	zoneVoters := config.ListZoneVoters()
	c.config, c.id.Index = config, index
	c.nodeFencePeers, c.zoneFencePeers = map[ControllerID]bool{}, map[ControllerID]bool{}
	c.zoneHolder.voterCount, c.leaderContact.voterTimes = len(zoneVoters), make([]time.Duration, len(zoneVoters))
	nodeGrant, zoneGrant := config.getLongestGrants()
	c.nodeVoter.setConfig(index, config.NodeLeaseDuration, c.bootTime+AddDriftMargin(nodeGrant))
	voterIndex := slices.Index(zoneVoters, c.id)
	if voterIndex < 0 {
		c.zoneVoter = nil
		return
	}
	if c.zoneVoter == nil {
		c.zoneVoter = &zoneVoter{}
	}
	c.zoneVoter.setConfig(now, c.bootTime, voterIndex, config, zoneGrant)
}
