package failover

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// buildQueries returns the queries that are due, all of one new round.
func (m *Machine) buildQueries(now time.Duration) []Query {
	awaitsZoneQuorum := slices.ContainsFunc(m.zones, func(zone *zoneState) bool {
		return now < zone.urgentUntil && zone.fence != nil && !zone.fence.isConfirmed()
	}) || m.retirement != nil && now < m.retirement.urgentUntil && !m.retirement.fence.isConfirmed()
	var queries []Query
	round := max(m.round+1, uint64(now))
	for _, zone := range m.zones {
		isUrgent := awaitsZoneQuorum || now < zone.urgentUntil &&
			slices.ContainsFunc(zone.pending, func(member *memberState) bool { return !member.fence.isConfirmed() })
		for _, controller := range zone.controllers {
			interval := idleQueryInterval
			if isUrgent || m.canRecover(controller) && controller.hasFreshReport(now) {
				interval = urgentQueryInterval
			}
			if now-controller.queriedAt >= interval {
				controller.queriedAt = now
				queries = append(queries, m.buildQuery(round, zone, controller))
			}
		}
	}
	if len(queries) > 0 {
		m.round = round
	}
	return queries
}

func (m *Machine) buildQuery(round uint64, zone *zoneState, controller *controllerState) Query {
	query := Query{Controller: controller.id, Round: round}
	if m.canRecover(controller) {
		query.RecoveredBootID = controller.report.BootID
	}
	if query.RecoveredBootID != 0 || m.needsView(controller) {
		query.View = &lease.View{Version: m.version, ActiveIncarnations: zone.active, ZoneFences: m.zoneFences}
	}
	return query
}

// needsView reports whether controller lacks a part of the newest snapshot. Its
// zone fences can lag its view version after it has recovered from peers.
func (m *Machine) needsView(controller *controllerState) bool {
	return controller.report.ViewVersion < m.version || controller.report.ConfigVersion < m.config.Version || slices.ContainsFunc(controller.report.Zones,
		func(status lease.ZoneStatus) bool { return status.FenceVersion < m.zoneFences[status.Zone] })
}

// canRecover reports whether controller has restarted and the newest snapshot
// includes a linearizable read that began after the restart.
func (m *Machine) canRecover(controller *controllerState) bool {
	return controller.report.BootID != 0 && !controller.report.IsRecovered && m.completedRead >= controller.recoveryRead
}

// hasReport dates a report by its round, not by its arrival, because a
// connection delivers old reports after a partition or a pause.
func (c *controllerState) hasReport(now, maxAge time.Duration) bool {
	return c.report.BootID != 0 && now-time.Duration(c.reportRound) < maxAge
}

func (c *controllerState) hasFreshReport(now time.Duration) bool {
	return c.hasReport(now, reportTimeout)
}

func countReports(now time.Duration, controllers []*controllerState, maxAge time.Duration) (count int) {
	for _, controller := range controllers {
		if controller.hasReport(now, maxAge) {
			count++
		}
	}
	return count
}
