package failover

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// trackRemovedZones keeps the members of the zones that the configuration no longer lists.
func (m *Machine) trackRemovedZones(now time.Duration, membersByZone map[string][]*memberState) {
	m.removedZones = nil
	for _, name := range slices.Sorted(maps.Keys(membersByZone)) {
		if m.findZone(name) == nil {
			zone := &zoneState{name: name, nodeFenceQuorums: m.config.ListNodeFenceQuorums(name)}
			zone.replaceMembers(now, membersByZone[name])
			m.removedZones = append(m.removedZones, zone)
		}
	}
}

// assessRemovedZones adds their members to unavailable, and returns the fence for one zone's active members, or nil.
//
// No controller of such a zone can confirm a fence. The voters do not
// renew its lease, so every lease that its controllers grant ends within one zone lease duration.
func (m *Machine) assessRemovedZones(now time.Duration, unavailable map[uint64]bool, effects *Effects) (fence *Fence) {
	for _, zone := range m.removedZones {
		for _, incarnation := range zone.active {
			unavailable[incarnation], fence = true, &Fence{Incarnations: zone.active, Zone: zone.name}
		}
		zone.pending = slices.DeleteFunc(zone.pending, func(member *memberState) bool {
			unavailable[member.Incarnation] = true
			if now-member.fencedSince >= lease.AddDriftMargin(m.config.ZoneLeaseDuration) && m.witnesses.isExpired(now, member.Member, member.fencedSince) {
				member.fence, member.isExpired = nil, true
				effects.Expired = append(effects.Expired, member.Incarnation)
			}
			return member.isExpired
		})
	}
	return fence
}
