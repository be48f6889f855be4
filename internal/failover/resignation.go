package failover

import (
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// The values of Effects.ResignationCause.
var (
	errLeaderUnreachable      = errors.New("most gateways reach another global controller, but not the leader")
	errControllersUnreachable = errors.New("the forwarders reach their zone controllers, but the leader does not")
)

// isolationState is the leader's evidence that the failed paths end at itself.
type isolationState struct {
	// lastIsolatedAt is when less than a fence quorum of all home zones' controllers last answered.
	// A zone's silence before that may be the leader's fault.
	lastIsolatedAt time.Duration
	// lastConnectedAt is when a hold quorum of them last answered.
	lastConnectedAt   time.Duration
	nextResignationAt time.Duration
}

func (m *Machine) updateIsolation(now time.Duration) {
	reportCount := countReports(now, m.zoneVoters, reportTimeout)
	if reportCount < lease.GetFenceQuorum(len(m.zoneVoters)) {
		m.isolation.lastIsolatedAt = now
	}
	if reportCount >= lease.GetHoldQuorum(len(m.zoneVoters)) {
		m.isolation.lastConnectedAt = now
	}
}

// findResignationCause returns nil unless another global controller is likely to serve better.
func (m *Machine) findResignationCause(now time.Duration) (cause error) {
	switch {
	case now < m.isolation.nextResignationAt:
		return nil
	case m.paths.isLeaderUnreachable:
		cause = errLeaderUnreachable
	case now-max(m.isolation.lastConnectedAt, m.resumedAt) > m.config.ZoneLeaseDuration && m.areForwardersLeasedByControllers(now):
		cause = errControllersUnreachable
	default:
		return nil
	}
	m.isolation.nextResignationAt = now + partitionSettlingPeriod
	return cause
}

// areForwardersLeasedByControllers reports whether forwarders poll, and most need no lease from witnesses.
// Polls that have only just resumed show nothing, because connections recover one by one after a partition.
func (m *Machine) areForwardersLeasedByControllers(now time.Duration) bool {
	pool := m.witnesses
	return now-pool.lastPollAt < reportTimeout && now-pool.pollsResumedAt >= partitionSettlingPeriod && 2*len(pool.holderSeenAt) < len(pool.witnesses)
}

// checkControllerContact returns an error while too few zone controllers answer for any failover, unless enough have never
// answered in this term. An operator may wait for the global controllers' readiness before starting the zone controllers.
func (m *Machine) checkControllerContact(now time.Duration) error {
	if m.isolation.lastConnectedAt == 0 || now-max(m.isolation.lastConnectedAt, m.resumedAt) < reportTimeout {
		return nil
	}
	return fmt.Errorf("failover is suspended: only %d of the home zones' %d controllers answer the leader", countReports(now, m.zoneVoters, reportTimeout), len(m.zoneVoters))
}
