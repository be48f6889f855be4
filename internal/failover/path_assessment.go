package failover

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// Nodes that renew their leases can still fail to reach each other. A failed path between two nodes fences neither: it
// is a constraint of placement. A gateway with many is demoted: it keeps its lease and its clients, and its meetings get
// other owners. A node with a lease is fenced only if nothing else can stop it: a forwarder that no gateway reaches
// or that leaves a mute unconfirmed, and a gateway that reports that it has lost the leader.

const (
	// enforcementTimeout is how long a forwarder may leave a mute or removal unconfirmed. It is then
	// fenced even if nothing can replace it. A change of the owner ends the report sooner.
	enforcementTimeout = 5 * time.Second
	// actionInterval separates the batches of actions on one role of a zone, so that an overload cannot remove one node after
	// another. A batch lasts pathFailureTimeout, within which no failure that it has caused is confirmed.
	actionInterval = 10 * time.Second
	// assessmentInterval separates the assessments, each of which scans all members.
	assessmentInterval = 50 * time.Millisecond
	// maxToleratedPathCount is the number of forwarders that an owner may fail to reach although other gateways reach them.
	// Those of a zone in which it reaches another forwarder do not count.
	maxToleratedPathCount = 1
)

type zoneRole struct {
	zone      string
	isGateway bool
}

// pathMonitor is the part of the Machine's state that follows from lease.PathFailureReport.
type pathMonitor struct {
	table            pathTable
	nextAssessmentAt time.Duration
	// probedSince is indexed by the incarnations that all gateways probe.
	probedSince     map[uint64]time.Duration
	batchStartTimes map[zoneRole]time.Duration
	// fenceDeadlines has the incarnations to fence, and until when a failed commit is repeated.
	fenceDeadlines map[uint64]time.Duration
	constraints    []FailedPath
	// isLeaderUnreachable means that more gateways reach only other global controllers than reach the leader, for pathFailureTimeout.
	isLeaderUnreachable bool
}

func newPathMonitor() pathMonitor {
	return pathMonitor{table: pathTable{}, batchStartTimes: map[zoneRole]time.Duration{}, fenceDeadlines: map[uint64]time.Duration{}}
}

// pathAssessment is one evaluation of the pathTable.
type pathAssessment struct {
	*Machine
	table pathTable
	now   time.Duration
	// gateways and forwarders renew their leases in settled zones. They are in ascending order.
	gateways, forwarders []*memberState
	// owners is the part of gateways that can take meetings, and has had time to report its probes.
	owners []*memberState
	// isNeeded marks the forwarders that the owner of one of their meetings does not reach.
	isNeeded map[*memberState]bool
	// reached has the forwarders for which isReached is true.
	reached []*memberState
	// reportedPaths is indexed by the source's incarnation.
	reportedPaths map[uint64]map[lease.Path]bool
}

// assessPaths sets effects.Demoted, ProbeTargets and FailedPaths, and schedules fences. unavailable has no quarantines yet.
func (m *Machine) assessPaths(now time.Duration, unavailable map[uint64]bool, effects *Effects) {
	monitor := &m.paths
	if now < monitor.nextAssessmentAt {
		return
	}
	monitor.nextAssessmentAt = now + assessmentInterval
	reports := m.listPathReports(now)
	m.updatePathTable(now, reports)
	a := &pathAssessment{Machine: m, table: monitor.table, now: now, isNeeded: map[*memberState]bool{}, reportedPaths: map[uint64]map[lease.Path]bool{}}
	if len(a.table) > 0 {
		a.classifyMembers(unavailable)
	}
	for _, report := range reports {
		if a.reportedPaths[report.Source] == nil {
			a.reportedPaths[report.Source] = map[lease.Path]bool{}
		}
		a.reportedPaths[report.Source][report.Path] = true
		if report.Kind == lease.PathControl || report.Kind == lease.PathEnforcement {
			a.isNeeded[m.members[report.Target]] = true
		}
		if report.Kind == lease.PathEnforcement && report.Duration >= enforcementTimeout {
			a.scheduleFence(m.members[report.Target])
			a.extendQuarantine(now, m.members[report.Target])
		}
	}
	effects.ProbeTargets = a.updateProbeTargets()
	// A gateway that does not reach the leader gets no probe targets.
	if a.assessLeaderPaths(reports) {
		a.reached = slices.DeleteFunc(slices.Clone(a.forwarders), func(forwarder *memberState) bool { return !a.isReached(forwarder) })
		a.excludeUnreachableForwarders()
		effects.Demoted = a.demoteGateways()
	}
	if constraints := a.listConstraints(); !slices.Equal(constraints, monitor.constraints) {
		monitor.constraints, effects.FailedPaths = constraints, constraints
	}
}

// listPathFences returns the active incarnations that an assessment has selected for a fence.
func (m *Machine) listPathFences(now time.Duration) []uint64 {
	deadlines := m.paths.fenceDeadlines
	maps.DeleteFunc(deadlines, func(incarnation uint64, deadline time.Duration) bool {
		return now >= deadline || !m.isActive(incarnation)
	})
	return slices.Sorted(maps.Keys(deadlines))
}

func (a *pathAssessment) scheduleFence(member *memberState) {
	a.paths.fenceDeadlines[member.Incarnation] = a.now + actionInterval
}

func (a *pathAssessment) classifyMembers(unavailable map[uint64]bool) {
	for _, member := range slices.SortedFunc(maps.Values(a.members), compareIncarnations) {
		switch {
		case member.FencedVersion != 0 || unavailable[member.Incarnation] || !a.isSettled(a.now, a.findZone(member.Zone)):
		case member.IsGateway:
			a.gateways = append(a.gateways, member)
		default:
			a.forwarders = append(a.forwarders, member)
		}
	}
	a.owners = slices.DeleteFunc(slices.Clone(a.gateways), func(gateway *memberState) bool {
		return !a.canTakeMeetings(gateway) || a.now-gateway.knownSince < pathFailureTimeout ||
			a.table.hasFailed(pathKey{kind: lease.PathStore, source: gateway.Name}) || a.table.hasFailed(pathKey{kind: lease.PathLeader, source: gateway.Name})
	})
}

func (a *pathAssessment) canTakeMeetings(member *memberState) bool {
	return !a.draining[member.Incarnation] && !a.isQuarantined(a.now, member.Name)
}

// assessLeaderPaths reports whether most gateways reach the leader. It then fences the others, which cannot learn of a demotion.
func (a *pathAssessment) assessLeaderPaths(reports []lease.PathFailureReport) bool {
	sources, longestDuration := map[uint64]bool{}, time.Duration(0)
	for _, report := range reports {
		if report.Kind == lease.PathLeaderOnly {
			sources[report.Source], longestDuration = true, max(longestDuration, report.Duration)
		}
	}
	connectedCount := 0
	for _, gateway := range a.gateways {
		if a.canTakeMeetings(gateway) && a.table[pathKey{kind: lease.PathLeader, source: gateway.Name}].reportedAt != a.now {
			connectedCount++
		}
	}
	isReachable := len(sources) <= connectedCount
	a.paths.isLeaderUnreachable = !isReachable && longestDuration >= pathFailureTimeout
	for _, report := range reports {
		if gateway := a.members[report.Source]; isReachable && report.Kind == lease.PathLeader && report.Duration >= pathFailureTimeout && a.reserveAction(gateway) {
			a.scheduleFence(gateway)
		}
	}
	return isReachable
}

// excludeUnreachableForwarders quarantines each forwarder that no gateway reaches, if one that they reach can take its
// meetings. No command can stop its media, so it is fenced if it has any. An idle one stays quarantined until a probe succeeds.
func (a *pathAssessment) excludeUnreachableForwarders() {
	if !slices.ContainsFunc(a.reached, a.canTakeMeetings) {
		return
	}
	for _, forwarder := range a.forwarders {
		if slices.ContainsFunc(a.owners, func(gateway *memberState) bool {
			return !a.table.isConfirmed(a.now, buildControlKey(gateway, forwarder))
		}) {
			continue
		}
		if a.extendQuarantine(a.now, forwarder); a.isNeeded[forwarder] && a.reserveAction(forwarder) {
			a.scheduleFence(forwarder)
		}
	}
}

// demoteGateways quarantines each gateway that is unfit as an owner, if another one is fit. It returns the new ones.
func (a *pathAssessment) demoteGateways() (demoted []uint64) {
	confirmed, reported := a.findUnfitGateways(func(key pathKey) bool { return a.table.isConfirmed(a.now, key) }), a.findUnfitGateways(func(key pathKey) bool { return a.table[key].reportedAt == a.now })
	if !slices.ContainsFunc(a.owners, func(gateway *memberState) bool { return !reported[gateway.Name] }) {
		return nil
	}
	for _, gateway := range a.gateways {
		if isQuarantined := a.isQuarantined(a.now, gateway.Name); confirmed[gateway.Name] && (isQuarantined || a.reserveAction(gateway)) {
			if a.extendQuarantine(a.now, gateway); !isQuarantined {
				demoted = append(demoted, gateway.Incarnation)
			}
		}
	}
	return demoted
}

// findUnfitGateways returns the names of the gateways that should own no meeting because of the paths for which isFailing is true.
func (a *pathAssessment) findUnfitGateways(isFailing func(pathKey) bool) map[string]bool {
	isUnfit := map[string]bool{}
	for _, gateway := range a.gateways {
		failedCount, reachesZone := 0, a.findReachedZones(gateway)
		for _, forwarder := range a.reached {
			if !reachesZone[forwarder.Zone] && isFailing(buildControlKey(gateway, forwarder)) {
				failedCount++
			}
		}
		isUnfit[gateway.Name] = failedCount > maxToleratedPathCount || isFailing(pathKey{kind: lease.PathStore, source: gateway.Name})
	}
	// Any gateway may have a client of any meeting, so no choice of owners avoids a failed proxy stream.
	for _, key := range slices.DeleteFunc(a.table.listKeys(lease.PathProxy), func(key pathKey) bool { return !isFailing(key) }) {
		if a.table.countFailedPeers(lease.PathProxy, key.source) > a.table.countFailedPeers(lease.PathProxy, key.target) {
			isUnfit[key.source] = true
		} else {
			isUnfit[key.target] = true
		}
	}
	return isUnfit
}

// findReachedZones returns the zones in which a probe of gateway has succeeded. A full report may omit failed probes, so it shows none.
func (a *pathAssessment) findReachedZones(gateway *memberState) map[string]bool {
	reachesZone := map[string]bool{}
	for _, forwarder := range a.reached {
		if len(a.reportedPaths[gateway.Incarnation]) < lease.MaxFailedPathCount && !a.table.hasFailed(buildControlKey(gateway, forwarder)) {
			reachesZone[forwarder.Zone] = true
		}
	}
	return reachesZone
}

// listConstraints returns the value of Effects.FailedPaths, which is not nil.
func (a *pathAssessment) listConstraints() []FailedPath {
	indexByName := func(members []*memberState) map[string]*memberState {
		index := make(map[string]*memberState, len(members))
		for _, member := range members {
			index[member.Name] = member
		}
		return index
	}
	constraints, forwarders := []FailedPath{}, indexByName(a.forwarders)
	addConstraints := func(kind lease.PathKind, sources map[string]*memberState) {
		for _, key := range a.table.listKeys(kind) {
			if source, target := sources[key.source], forwarders[key.target]; source != nil && target != nil {
				needsRepair := a.table.isConfirmed(a.now, key) && (kind == lease.PathRelay || slices.Contains(a.reached, target))
				constraints = append(constraints, FailedPath{source.Incarnation, lease.Path{Kind: kind, Target: target.Incarnation}, needsRepair})
			}
		}
	}
	addConstraints(lease.PathControl, indexByName(a.gateways))
	addConstraints(lease.PathRelay, forwarders)
	return constraints
}

// reserveAction reports whether the rate limit and the state of member's zone permit an action on it now.
func (a *pathAssessment) reserveAction(member *memberState) bool {
	if zone := a.findZone(member.Zone); zone == nil || zone.suspicion.isDelayingFences {
		return false
	}
	key := zoneRole{member.Zone, member.IsGateway}
	if startTime, exists := a.paths.batchStartTimes[key]; !exists || a.now-startTime >= actionInterval {
		a.paths.batchStartTimes[key] = a.now
	}
	return a.now-a.paths.batchStartTimes[key] < pathFailureTimeout
}
