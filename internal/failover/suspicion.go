package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// A mass suspicion is at least minMassCount late or silent nodes that are also more
	// than 1/massDivisor of their zone. The likely cause is the network.
	minMassCount = 3
	massDivisor  = 3
	// massFenceDelay is how long a mass suspicion may last without a fence.
	// Moving a zone costs more than a pause of this length.
	massFenceDelay = 4 * time.Second
	// massRecoveryPeriod prolongs a mass suspicion, or a pause of the whole zone,
	// because nodes resume one by one.
	massRecoveryPeriod = time.Second

	// zoneStartupPeriod protects nodes that register before the other zones
	// have heard from their controllers.
	zoneStartupPeriod = 3 * time.Second
)

type suspicionState struct {
	// massEndsAt is the end of the current mass suspicion unless it is renewed.
	massEndsAt time.Duration
	// fenceDelayEndsAt is massFenceDelay after the mass suspicion began.
	fenceDelayEndsAt time.Duration
	// isDelayingFences is the last result of delaysFences.
	isDelayingFences bool
	// unavailableAt is when the zone was last unreachable or unable to grant.
	unavailableAt time.Duration
	// reachableAt is when a hold quorum of the zone's controllers last answered the leader.
	reachableAt time.Duration
}

type voteCount struct{ silent, late, overdue int }

// assessZone adds the zone's unavailable members to unavailable, and returns
// the fence that the zone needs, or nil.
func (m *Machine) assessZone(now time.Duration, zone *zoneState, unavailable map[uint64]bool) *Fence {
	silentCount, late, overdue := m.countSuspicions(now, zone)
	for _, incarnation := range late {
		unavailable[incarnation] = true
	}
	for _, member := range zone.pending {
		unavailable[member.Incarnation] = true
	}
	if !m.canZoneGrant(now, zone) {
		zone.suspicion.unavailableAt = now
		for _, incarnation := range zone.active {
			unavailable[incarnation] = true
		}
	}
	if countReports(now, zone.controllers, reportTimeout) >= lease.GetHoldQuorum(lease.ControllersPerZone) {
		zone.suspicion.reachableAt = now
	}
	if zone.isLeaving && len(zone.active) > 0 {
		return &Fence{Incarnations: zone.active}
	}
	if m.needsZoneFence(now, zone) {
		// A forwarder that holds a lease from witnesses has lost only its controllers, and keeps its meetings.
		lost := slices.DeleteFunc(slices.Clone(zone.active), m.witnesses.isHolder)
		if len(lost)+len(zone.pending) > 0 {
			return &Fence{Incarnations: lost, Zone: zone.name}
		}
	}
	if ended := zone.listEnded(overdue); len(ended) > 0 {
		return &Fence{Incarnations: ended}
	}
	if len(overdue) == 0 {
		// Gateways that stall within their longer leases must not delay a later failover.
		silentCount = len(late)
	}
	zone.suspicion.isDelayingFences = zone.suspicion.delaysFences(now, silentCount, len(zone.active))
	if zone.suspicion.isDelayingFences || len(overdue) == 0 {
		return nil
	}
	return &Fence{Incarnations: overdue}
}

// countSuspicions returns the active members that a majority of the zone's
// controllers finds late, and the subset that a majority finds overdue.
// silentCount also includes those that would be late with the shortest lease.
func (m *Machine) countSuspicions(now time.Duration, zone *zoneState) (silentCount int, late, overdue []uint64) {
	votes := map[uint64]voteCount{}
	for _, controller := range zone.controllers {
		if !controller.hasFreshReport(now) {
			continue
		}
		for _, suspicion := range controller.report.Suspicions {
			count := votes[suspicion.Incarnation]
			count.late++
			if suspicion.IsOverdue {
				count.overdue++
			}
			votes[suspicion.Incarnation] = count
		}
		for _, incarnation := range controller.report.SilentIncarnations {
			count := votes[incarnation]
			count.silent++
			votes[incarnation] = count
		}
	}
	quorum := lease.GetFenceQuorum(lease.ControllersPerZone)
	for incarnation, count := range votes {
		if count.silent+count.late >= quorum && zone.isActive(incarnation) {
			silentCount++
		}
		if count.late >= quorum && zone.isActive(incarnation) {
			late = append(late, incarnation)
			if count.overdue >= quorum {
				overdue = append(overdue, incarnation)
			}
		}
	}
	slices.Sort(overdue)
	return silentCount, late, overdue
}

// delaysFences updates the mass suspicion and reports whether it delays fences.
func (s *suspicionState) delaysFences(now time.Duration, lateCount, activeCount int) bool {
	if lateCount >= minMassCount && lateCount*massDivisor > activeCount {
		if now >= s.massEndsAt {
			s.fenceDelayEndsAt = now + massFenceDelay
		}
		s.massEndsAt = now + massRecoveryPeriod
	}
	return now < s.massEndsAt && now < s.fenceDelayEndsAt || now-s.unavailableAt < massRecoveryPeriod
}

// canZoneGrant reports whether a hold quorum of the zone's controllers is
// reachable and grants leases. A leader that is new or has stalled keeps its
// last knowledge until reports are due.
func (m *Machine) canZoneGrant(now time.Duration, zone *zoneState) bool {
	grantingCount := 0
	for _, controller := range zone.controllers {
		isCurrent := controller.hasFreshReport(now) || now-m.resumedAt < reportTimeout
		if isCurrent && (controller.report.CanGrant || controller.report.BootID == 0) {
			grantingCount++
		}
	}
	return grantingCount >= lease.GetHoldQuorum(lease.ControllersPerZone)
}

// needsZoneFence reports whether a fence quorum finds the zone overdue, or the
// leader has long been cut off from it, while it has members that only a zone fence
// can expire. A zone fence in progress is never replaced, because that would restart its wait.
func (m *Machine) needsZoneFence(now time.Duration, zone *zoneState) bool {
	if zone.fence != nil || len(zone.active)+len(zone.pending) == 0 {
		return false
	}
	overdueCount := 0
	for _, voter := range m.zoneVoters {
		if voter.hasFreshReport(now) && slices.ContainsFunc(voter.report.Zones,
			func(status lease.ZoneStatus) bool { return status.Zone == zone.name && status.IsOverdue }) {
			overdueCount++
		}
	}
	quorum := lease.GetFenceQuorum(len(m.zoneVoters))
	// A zone that keeps its lease but has lost the leader can neither admit anyone nor fail over.
	isPartitioned := now-max(zone.suspicion.reachableAt, m.resumedAt, m.isolation.lastIsolatedAt) > m.config.ZoneLeaseDuration
	if overdueCount < quorum && !isPartitioned {
		return false
	}
	return len(zone.pending) > 0 || now-m.members[zone.active[0]].knownSince >= zoneStartupPeriod
}

func (m *Machine) isActive(incarnation uint64) bool {
	member := m.members[incarnation]
	return member != nil && member.FencedVersion == 0
}

func (z *zoneState) isActive(incarnation uint64) bool {
	_, isActive := slices.BinarySearch(z.active, incarnation)
	return isActive
}

func compareIncarnations(a, b *memberState) int { return cmp.Compare(a.Incarnation, b.Incarnation) }
