package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Nodes that renew their leases can still fail to reach each other. The leader then acts on the node that the
// failed paths have in common, if another one can do its work. It fences a forwarder. It demotes a gateway: the
// gateway keeps its clients, and its meetings get other owners. Both are quarantined.

const (
	// The leader acts on a node after sharedComplaintDuration of failures on several of its paths, or singleComplaintDuration
	// on one. Both exceed reportTimeout, after which a partition of the zone is known.
	sharedComplaintDuration = 2 * time.Second
	singleComplaintDuration = 3 * time.Second
	// enforcementTimeout is how long a forwarder may leave a mute or removal unconfirmed. It is then
	// fenced even if nothing can replace it. A demotion of the reporter ends the complaint sooner.
	enforcementTimeout = 5 * time.Second
	// partitionSettlingPeriod follows a zone's unavailability and the leader's start
	// or stall. Those explain complaints, which are ignored until it has passed.
	partitionSettlingPeriod = 5 * time.Second
	// complaintFenceInterval separates the actions on one role of a zone, so that an
	// overload cannot remove one node after another.
	complaintFenceInterval = 10 * time.Second
	// assessmentInterval separates the assessments of complaints, each of which scans all members.
	assessmentInterval = 50 * time.Millisecond
	// maxProbedSuspectCount leaves entries of a lease request for the gateway's other suspects.
	maxProbedSuspectCount = 4
)

type zoneRole struct {
	zone      string
	isGateway bool
}

type complaintState struct {
	nextAssessmentAt time.Duration
	// failedPeers has, for each member, when its path to each peer last failed.
	failedPeers  map[*memberState]map[peerID]time.Duration
	nextActionAt map[zoneRole]time.Duration
	// fenceDeadlines has the incarnations to fence, and until when a failed commit is repeated.
	fenceDeadlines map[uint64]time.Duration
	// reference is a forwarder that the gateways probe together with the suspects, since referenceSince.
	// It shows whether the meetings of a suspect would be reachable after a move.
	reference      *memberState
	referenceSince time.Duration
	probeTargets   []uint64
	// leaderUnreachableFor is zero unless more gateways reach only other global controllers than reach the leader.
	leaderUnreachableFor time.Duration
}

func newComplaintState() complaintState {
	return complaintState{
		failedPeers: map[*memberState]map[peerID]time.Duration{}, nextActionAt: map[zoneRole]time.Duration{}, fenceDeadlines: map[uint64]time.Duration{},
	}
}

// assessment is one evaluation of the current complaints.
type assessment struct {
	*Machine
	pathReport
	now time.Duration
	// gateways and forwarders are those that take meetings, in ascending order.
	gateways, forwarders []*memberState
	isLeaderUnreachable  bool
	// isExplained marks the members that account for the failures of all their paths.
	isExplained map[*memberState]bool
	// faultyPeers has the candidates among them, which the rate limit may have spared so far.
	faultyPeers []peerID
}

// assessComplaints sets effects.Demoted and effects.ProbeTargets, and schedules fences. unavailable has no quarantines yet.
func (m *Machine) assessComplaints(now time.Duration, unavailable map[uint64]bool, effects *Effects) {
	state := &m.complaints
	if now < state.nextAssessmentAt {
		return
	}
	state.nextAssessmentAt, state.leaderUnreachableFor = now+assessmentInterval, 0
	a := &assessment{Machine: m, pathReport: m.collectFailedPaths(now), now: now, isExplained: map[*memberState]bool{}}
	if len(a.paths)+len(a.leaderPaths)+len(a.leaderComplaints) > 0 {
		a.classifyMembers(unavailable)
		a.assessLeaderPaths()
	}
	if targets := a.selectProbeTargets(); !slices.Equal(targets, state.probeTargets) {
		state.probeTargets, effects.ProbeTargets = targets, targets
	}
	for _, candidate := range a.rankCandidates() {
		// A gateway that does not reach the leader gets no probe targets.
		if !a.isLeaderUnreachable && a.assessCandidate(candidate) && candidate.IsGateway {
			effects.Demoted = append(effects.Demoted, candidate.Incarnation)
		}
	}
	for _, path := range a.paths {
		if path.isUnenforced && path.duration >= enforcementTimeout {
			a.scheduleFence(path.suspect)
			a.startQuarantine(now, path.suspect)
		}
	}
}

// listComplaintFences returns the active incarnations that an assessment has selected for a fence.
func (m *Machine) listComplaintFences(now time.Duration) []uint64 {
	deadlines := m.complaints.fenceDeadlines
	maps.DeleteFunc(deadlines, func(incarnation uint64, deadline time.Duration) bool {
		return now >= deadline || !m.isActive(incarnation)
	})
	return slices.Sorted(maps.Keys(deadlines))
}

func (a *assessment) scheduleFence(member *memberState) {
	a.complaints.fenceDeadlines[member.Incarnation] = a.now + complaintFenceInterval
}

func (a *assessment) classifyMembers(unavailable map[uint64]bool) {
	excluded := maps.Clone(unavailable)
	a.excludeQuarantined(a.now, excluded)
	for _, member := range slices.SortedFunc(maps.Values(a.members), compareIncarnations) {
		switch incarnation := member.Incarnation; {
		case unavailable[incarnation] || member.IsGateway && excluded[incarnation]:
			// Its lease decides about a late member, and a demoted gateway has no meetings.
			a.isExplained[member] = true
		case member.FencedVersion != 0 || excluded[incarnation] || a.draining[incarnation]:
		case member.IsGateway:
			a.gateways = append(a.gateways, member)
		default:
			a.forwarders = append(a.forwarders, member)
		}
	}
}

// assessLeaderPaths fences a gateway that does not reach the leader, and so cannot learn of a demotion, unless the leader is at fault.
func (a *assessment) assessLeaderPaths() {
	connectedCount := 0
	for _, gateway := range a.gateways {
		if a.complaints.failedPeers[gateway][leaderPeer] != a.now {
			connectedCount++
		}
	}
	if len(a.leaderComplaints) > connectedCount {
		a.isLeaderUnreachable, a.complaints.leaderUnreachableFor = true, slices.Max(a.leaderComplaints)
		return
	}
	for _, path := range a.leaderPaths {
		if path.duration >= singleComplaintDuration && a.reserveAction(path.suspect) {
			a.scheduleFence(path.suspect)
		}
	}
}

// isUnreachableForMostGateways includes recent failures, because connections recover one by one after a partition.
func (a *assessment) isUnreachableForMostGateways(member *memberState) bool {
	failedCount := 0
	for _, gateway := range a.gateways {
		if _, hasFailed := a.complaints.failedPeers[member][gateway.getPeerID()]; hasFailed {
			failedCount++
		}
	}
	return !member.IsGateway && 2*failedCount > len(a.gateways)
}

// selectProbeTargets updates the reference, and returns it with the forwarders that a gateway does not reach.
// The result is never nil. A probe that fails is a complaint too, so it is repeated until it succeeds.
func (a *assessment) selectProbeTargets() []uint64 {
	state, targets := &a.complaints, []uint64{}
	for _, isExplained := range []bool{false, true} {
		for _, path := range a.paths {
			if path.isControlStream() && a.isExplained[path.reporter] == isExplained && len(targets) < maxProbedSuspectCount && !slices.Contains(targets, path.suspect.Incarnation) {
				targets = append(targets, path.suspect.Incarnation)
			}
		}
	}
	if len(targets) == 0 {
		state.reference = nil
		return targets
	}
	eligible := slices.DeleteFunc(slices.Clone(a.forwarders), a.isUnreachableForMostGateways)
	if len(eligible) == 0 {
		state.reference = nil
		return targets
	}
	best := slices.MinFunc(eligible, func(x, y *memberState) int { return a.countFailedPeers(x) - a.countFailedPeers(y) })
	// One failed peer may be a gateway that reaches no forwarder at all.
	if !slices.Contains(eligible, state.reference) || a.countFailedPeers(state.reference) > a.countFailedPeers(best)+1 {
		state.reference, state.referenceSince = best, a.now
	}
	return slices.Compact(slices.Sorted(slices.Values(append(targets, state.reference.Incarnation))))
}

func (a *assessment) countFailedPeers(member *memberState) int {
	return len(a.complaints.failedPeers[member])
}

// rankCandidates returns the ends of the failed paths, the likeliest cause first.
func (a *assessment) rankCandidates() []*memberState {
	isSuspect := map[*memberState]bool{}
	for _, path := range a.paths {
		if isSuspect[path.suspect] = true; path.reporter != nil && !isSuspect[path.reporter] {
			isSuspect[path.reporter] = false
		}
	}
	ranks := map[*memberState][]int{}
	for member := range isSuspect {
		// Gateways precede forwarders that other gateways reach, because a wrong demotion interrupts no media.
		peerCount := a.countFailedPeers(member)
		ranks[member] = []int{
			convertToRank(a.isUnreachableForMostGateways(member)), convertToRank(member.IsGateway && peerCount > 1),
			peerCount, convertToRank(member.IsGateway), convertToRank(isSuspect[member]),
		}
	}
	return slices.SortedFunc(maps.Keys(ranks), func(x, y *memberState) int {
		return cmp.Or(slices.Compare(ranks[y], ranks[x]), compareIncarnations(x, y))
	})
}

func convertToRank(isPreferred bool) int {
	if isPreferred {
		return 1
	}
	return 0
}

// assessCandidate attributes the unexplained failures of its paths to candidate, and reports whether it has quarantined it.
func (a *assessment) assessCandidate(candidate *memberState) bool {
	paths := slices.DeleteFunc(slices.Clone(a.paths), func(path failedPath) bool {
		return !path.hasEnd(candidate) || a.isExplained[path.reporter] || a.isExplained[path.suspect]
	})
	if len(paths) == 0 || !a.hasReplacement(candidate, paths) {
		return false
	}
	a.isExplained[candidate], a.faultyPeers = true, append(a.faultyPeers, candidate.getPeerID())
	paths = slices.DeleteFunc(paths, func(path failedPath) bool { return path.duration < sharedComplaintDuration })
	isDue := len(paths) > 1 || len(paths) == 1 && paths[0].duration >= singleComplaintDuration
	// A mute must reach a working owner within enforcementTimeout, and the rate limit would leave faulty ones in place.
	if !isDue || !a.reserveAction(candidate) && !a.canDelayEnforcement(candidate) {
		return false
	}
	if a.startQuarantine(a.now, candidate); !candidate.IsGateway {
		a.scheduleFence(candidate)
	}
	return true
}

// canDelayEnforcement reports whether candidate is a gateway that could not enforce a pending mute as the owner of its meeting.
func (a *assessment) canDelayEnforcement(candidate *memberState) bool {
	failedPeers := a.complaints.failedPeers[candidate]
	return candidate.IsGateway && slices.ContainsFunc(a.paths, func(path failedPath) bool {
		isProbed := slices.Contains(a.complaints.probeTargets, path.suspect.Incarnation)
		return path.isUnenforced && (!isProbed || failedPeers[path.suspect.getPeerID()] != 0 || failedPeers[storePeer] != 0)
	})
}

// hasReplacement reports whether the meetings of candidate, whose failed paths are paths, would work on another node.
func (a *assessment) hasReplacement(candidate *memberState, paths []failedPath) bool {
	state, others := &a.complaints, a.gateways
	if !candidate.IsGateway {
		others = a.forwarders
		isReferenceReached := state.reference != nil && state.reference != candidate && a.now-state.referenceSince >= sharedComplaintDuration
		if !isReferenceReached && slices.ContainsFunc(paths, failedPath.isControlStream) {
			return false
		}
	}
	return slices.ContainsFunc(others, func(other *memberState) bool {
		for peer := range state.failedPeers[other] {
			isCoveredByReference := peer.isGateway && !other.IsGateway
			if peer != candidate.getPeerID() && !isCoveredByReference && !slices.Contains(a.faultyPeers, peer) && !a.isQuarantined(a.now, peer.name) {
				return false
			}
		}
		return other != candidate && !a.isQuarantined(a.now, other.Name)
	})
}

// reserveAction reports whether the rate limit and the state of member's zone permit an action on it now.
func (a *assessment) reserveAction(member *memberState) bool {
	key := zoneRole{member.Zone, member.IsGateway}
	if zone := a.findZone(member.Zone); zone == nil || zone.suspicion.isDelayingFences || a.now < a.complaints.nextActionAt[key] {
		return false
	}
	a.complaints.nextActionAt[key] = a.now + complaintFenceInterval
	return true
}
