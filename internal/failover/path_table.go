package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	// pathFailureTimeout confirms a failure. It exceeds reportTimeout, after which a partition of the zone is known.
	pathFailureTimeout = 2 * time.Second
	// partitionSettlingPeriod is how long connections take to recover from a partition. Reports are ignored for
	// that long after their zone's unavailability and the leader's start or stall, and remembered for that long.
	partitionSettlingPeriod = 5 * time.Second
	// unprobedPathLifetime is how long a confirmed failure of a relay or proxy stream is remembered. Nothing tests those while they are unused.
	unprobedPathLifetime = 5 * time.Minute
)

// FailedPath is a constraint of placement: no meeting should need the path between two incarnations.
type FailedPath struct {
	Source uint64
	// Path.Kind is lease.PathControl or lease.PathRelay.
	lease.Path
	// NeedsRepair means that the path is failing now, and that the meetings that need it must change.
	NeedsRepair bool
}

// pathKey identifies a path by node names, so that it outlasts their incarnations.
type pathKey struct {
	// kind is lease.PathControl for all paths from a gateway to a forwarder.
	kind           lease.PathKind
	source, target string
}

type pathState struct {
	// reportedAt is the latest assessment with a report, and duration the longest of its reports.
	reportedAt, duration time.Duration
	expiresAt            time.Duration
}

// pathTable has the current and recent failures.
type pathTable map[pathKey]pathState

func (t pathTable) recordFailure(now time.Duration, key pathKey, duration time.Duration) {
	state, lifetime := t[key], partitionSettlingPeriod
	if state.reportedAt == now {
		duration = max(duration, state.duration)
	}
	if duration >= pathFailureTimeout && (key.kind == lease.PathRelay || key.kind == lease.PathProxy) {
		lifetime = unprobedPathLifetime
	}
	t[key] = pathState{reportedAt: now, duration: duration, expiresAt: max(state.expiresAt, now+lifetime)}
}

func (t pathTable) hasFailed(key pathKey) bool {
	_, exists := t[key]
	return exists
}

// isConfirmed reports whether the path is failing at the assessment of now, and has been for pathFailureTimeout.
func (t pathTable) isConfirmed(now time.Duration, key pathKey) bool {
	return t[key].reportedAt == now && t[key].duration >= pathFailureTimeout
}

// listKeys returns the keys of kind in a repeatable order.
func (t pathTable) listKeys(kind lease.PathKind) []pathKey {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(t)), func(key pathKey) bool { return key.kind != kind })
	slices.SortFunc(keys, func(a, b pathKey) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.target, b.target))
	})
	return keys
}

// countFailedPeers returns the number of nodes with which the node with name has a failed path of kind, in either direction.
func (t pathTable) countFailedPeers(kind lease.PathKind, name string) int {
	peers := map[string]bool{}
	for key := range t {
		if key.kind == kind && (key.source == name || key.target == name) {
			peers[key.source], peers[key.target] = true, true
		}
	}
	delete(peers, name)
	return len(peers)
}

// listPathReports returns the zone controllers' reports about active members, unless a partition may explain them.
// A report can appear once per controller.
func (m *Machine) listPathReports(now time.Duration) (reports []lease.PathFailureReport) {
	for _, zone := range m.zones {
		for _, controller := range zone.controllers {
			if !controller.hasFreshReport(now) || !m.isSettled(now, zone) {
				continue
			}
			for _, report := range controller.report.PathFailures {
				isSourceActive := m.isActive(report.Source) || report.Source == lease.UnregisteredSession && report.Kind == lease.PathLeaderOnly
				if isSourceActive && (report.Target == 0 || m.isActive(report.Target) && m.isSettled(now, m.findZone(m.members[report.Target].Zone))) {
					reports = append(reports, report)
				}
			}
		}
	}
	return reports
}

// isSettled reports whether neither a partition of zone, which may be nil, nor the leader's start or stall explains a failed path.
func (m *Machine) isSettled(now time.Duration, zone *zoneState) bool {
	return zone != nil && now-max(zone.suspicion.unavailableAt, m.resumedAt) >= partitionSettlingPeriod
}

func (m *Machine) updatePathTable(now time.Duration, reports []lease.PathFailureReport) {
	for _, report := range reports {
		key := pathKey{kind: report.Kind}
		if report.Kind == lease.PathProbe || report.Kind == lease.PathEnforcement {
			key.kind = lease.PathControl
		}
		if source := m.members[report.Source]; source != nil {
			key.source = source.Name
		}
		if target := m.members[report.Target]; target != nil {
			key.target = target.Name
		}
		m.paths.table.recordFailure(now, key, report.Duration)
	}
	maps.DeleteFunc(m.paths.table, func(_ pathKey, state pathState) bool { return now >= state.expiresAt })
}
