package failover

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// ZoneSilenceTimeout is the age of a controller's newest report at which it has left a query unanswered for a whole interval.
const ZoneSilenceTimeout = 2 * idleQueryInterval

// addUnresponsiveMembers adds the members of zone to silent if too few of its controllers answer for a lease, although a hold
// quorum of all zones' controllers does. A forwarder that holds a lease from witnesses has lost only its controllers.
func (m *Machine) addUnresponsiveMembers(now time.Duration, zone *zoneState, silent map[uint64]bool) {
	if countReports(now, zone.controllers, ZoneSilenceTimeout) >= lease.GetHoldQuorum(lease.ControllersPerZone) ||
		countReports(now, m.zoneVoters, ZoneSilenceTimeout) < lease.GetHoldQuorum(len(m.zoneVoters)) {
		return
	}
	for _, incarnation := range zone.active {
		if !m.witnesses.isHolder(incarnation) {
			silent[incarnation] = true
		}
	}
	for _, member := range zone.pending {
		silent[member.Incarnation] = true
	}
}

// abandonOverdue returns the forwarders of fence that have not renewed for a whole lease. Their meetings
// move while the fence is committed and confirmed, which takes three round trips between zones.
func (m *Machine) abandonOverdue(now time.Duration, fence *Fence) (abandoned []uint64) {
	for _, zone := range m.zones {
		_, _, overdue := m.countSuspicions(now, zone)
		for _, incarnation := range overdue {
			// isAbandoned stays false: if the commit fails, the forwarder may resume and get other meetings.
			if !m.members[incarnation].IsGateway && slices.Contains(fence.Incarnations, incarnation) {
				abandoned = append(abandoned, incarnation)
			}
		}
	}
	return abandoned
}

// collectAwaitingLeaseExpiry returns the other fenced members that wait for the zone lease or for witnesses. An
// ordinary fence expires sooner, and one assignment is then enough for each of the member's meetings.
func (m *Machine) collectAwaitingLeaseExpiry(now time.Duration, zone *zoneState) (abandoned []uint64) {
	for _, member := range zone.pending {
		if !member.isAbandoned && (now-member.fencedSince >= m.config.NodeLeaseDuration || !m.witnesses.canConfirm(now, member.Member)) {
			member.isAbandoned, abandoned = true, append(abandoned, member.Incarnation)
		}
	}
	return abandoned
}
