package failover

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// retirement waits for the end of the leases of the previous lease.Config.
type retirement struct {
	// fence is confirmed by each voter that has left that Config.
	fence       *pendingFence
	urgentUntil time.Duration
	// earliestEnd covers the last grants of lost voters, and permits that are longer than the new ones.
	earliestEnd time.Duration
}

func newRetirement(now time.Duration, config lease.Config) *retirement {
	previous := config.Previous
	if previous == nil {
		return nil
	}
	duration := previous.ZoneLeaseDuration
	if previous.OutageDuration > config.OutageDuration {
		duration = max(duration, previous.OutageDuration)
	}
	return &retirement{
		fence: newPendingFence(config.Version, previous.GetRetirementQuorum()), urgentUntil: now + urgentPeriod, earliestEnd: now + lease.AddDriftMargin(duration),
	}
}

// completeRetirement returns Effects.RetiringVersion.
func (m *Machine) completeRetirement(now time.Duration) uint64 {
	if m.retirement == nil || now < m.retirement.earliestEnd || !m.retirement.fence.isExpired(now) {
		return 0
	}
	m.retirement = nil
	return m.config.Version
}

// SetConfig must precede CompleteStoreRequest for the first snapshot that has config. After it,
// the caller passes no report of a replaced process to HandleReport.
func (m *Machine) SetConfig(now time.Duration, config lease.Config) {
	names := config.ListZones()
	var replaced []lease.ControllerID
	if previous := config.Previous; previous != nil {
		names = append(names, slices.DeleteFunc(previous.ListZones(), func(name string) bool { return slices.Contains(names, name) })...)
		if config.Version != m.config.Version {
			replaced = previous.Replaced
		}
	}
	var zones []*zoneState
	m.zoneVoters = nil
	for index, name := range names {
		zone := m.findZone(name)
		if zone == nil {
			zone = &zoneState{name: name, controllers: make([]*controllerState, lease.ControllersPerZone), suspicion: suspicionState{reachableAt: now}}
		}
		for _, id := range lease.ListControllers(name) {
			if zone.controllers[id.Index] == nil || slices.Contains(replaced, id) {
				zone.controllers[id.Index] = &controllerState{id: id}
			}
			// Controllers that switch at different times would have no quorum of either version in between.
			zone.controllers[id.Index].queriedAt = now - idleQueryInterval
		}
		zone.isLeaving, zone.nodeFenceQuorums = index >= len(config.ListZones()), config.ListNodeFenceQuorums(name)
		zone.fence.replaceQuorums(config.ListZoneFenceQuorums())
		for _, member := range zone.pending {
			member.fence.replaceQuorums(zone.nodeFenceQuorums)
		}
		if zones = append(zones, zone); slices.Contains(config.HomeZones, name) {
			m.zoneVoters = append(m.zoneVoters, zone.controllers...)
		}
	}
	m.config, m.zones, m.retirement = config, zones, newRetirement(now, config)
	m.witnesses.setConfig(config)
}
