package lease

import (
	"cmp"
	"slices"
	"time"
)

const (
	// firstRequestLeases is the additional time, in lease durations, that a node
	// has for its first request: its registration response may still be in transit.
	firstRequestLeases = 5
	// transitRiseDivisor lets a node's usual transit time rise by this fraction of
	// the elapsed time, which absorbs drift and, slowly, a step of its clock.
	transitRiseDivisor = 10
	// pathReportTimeout ends the failure of a path that its source has not reported again.
	pathReportTimeout = 2 * time.Second
)

// nodeRecord is a voter's state for one incarnation.
type nodeRecord struct {
	// lastSentAt is the SentAt of the newest request, or zero before the first.
	lastSentAt time.Duration
	// heardAt is the arrival of the newest request. Before the first request it
	// is the end of the grace period, which can be in the future.
	heardAt time.Duration
	// grantExpiry is no earlier than the end of every grant of this boot.
	grantExpiry time.Duration
	// unleasedSince is the start of the current run of requests that this voter
	// granted but whose holder had no lease, or zero. It detects a node that
	// can send but not receive.
	unleasedSince time.Duration
	// minTransit is the lowest recent difference of arrival and SentAt. It includes
	// the offset of the two clocks, so only a request's excess over it has a meaning.
	minTransit time.Duration
	// leaseDuration is what the node asks for, or zero before the first request.
	leaseDuration time.Duration
	// isRefusing means that a PathRefused has named the node since its newest request.
	isRefusing bool
}

// recordRequest returns how much longer than usual request was in transit.
func (r *nodeRecord) recordRequest(now time.Duration, request Message) (delay time.Duration) {
	transit := now - request.SentAt
	if r.lastSentAt == 0 {
		r.minTransit = transit
	}
	r.minTransit = min(transit, r.minTransit+(request.SentAt-r.lastSentAt)/transitRiseDivisor)
	r.lastSentAt, r.heardAt, r.leaseDuration, r.isRefusing = request.SentAt, now, request.Duration, false
	return transit - r.minTransit
}

// isBacklogged reports whether this request and the previous one, of another node,
// both spent half a lease in transit. For a single node, the cause may be a step of
// its clock, and it must still get grants.
func (v *nodeVoter) isBacklogged(record *nodeRecord, delay time.Duration) bool {
	previous := v.lastDelayed
	if v.lastDelayed = nil; delay > v.leaseDuration/2 {
		v.lastDelayed = record
	}
	if v.lastDelayed == nil || previous == nil || previous == record {
		return false
	}
	v.detector.observeGap(delay)
	return v.scaleInterval(record, delay) > v.leaseDuration/2
}

// scaleInterval converts an interval of record's node to the equivalent for a
// node with the shortest lease, which the failure detector is calibrated for.
func (v *nodeVoter) scaleInterval(record *nodeRecord, interval time.Duration) time.Duration {
	if record.leaseDuration <= v.leaseDuration {
		return interval
	}
	return time.Duration(float64(interval) * float64(v.leaseDuration) / float64(record.leaseDuration))
}

type pathFailureKey struct {
	source uint64
	path   Path
}

type pathFailureRecord struct{ firstAt, lastAt time.Duration }

// nodeVoter votes on the node leases of one zone and detects their failures.
type nodeVoter struct {
	index         int
	leaseDuration time.Duration
	// view only advances. Its ZoneFences is unused.
	view View
	// bootGrantExpiry is the end of any grant of an earlier boot.
	bootGrantExpiry time.Duration
	nodes           map[uint64]*nodeRecord
	pathFailures    map[pathFailureKey]pathFailureRecord
	detector        failureDetector
	// lastDelayed is the sender of the previous request if that was delayed, else nil.
	lastDelayed *nodeRecord
}

func newNodeVoter(now time.Duration) *nodeVoter {
	return &nodeVoter{nodes: map[uint64]*nodeRecord{}, pathFailures: map[pathFailureKey]pathFailureRecord{}, detector: failureDetector{lastTickAt: now}}
}

func (v *nodeVoter) setConfig(index int, leaseDuration, bootGrantExpiry time.Duration) {
	// A controller without an index still announces fences.
	v.index, v.leaseDuration, v.detector.leaseDuration = max(0, index), leaseDuration, leaseDuration
	v.bootGrantExpiry = max(v.bootGrantExpiry, bootGrantExpiry)
}

// handleRequest answers request with a grant of grantDuration, unless that is
// zero, or with a fence notice.
func (v *nodeVoter) handleRequest(now time.Duration, request Message, grantDuration time.Duration) (Message, bool) {
	if request.Session == UnregisteredSession {
		v.recordPathFailures(now, request)
		return Message{}, false
	}
	record := v.nodes[request.Session]
	if record != nil && request.SentAt <= record.lastSentAt {
		return Message{}, false
	}
	if record != nil && record.lastSentAt != 0 {
		v.detector.observeGap(v.scaleInterval(record, now-record.heardAt))
	}
	if v.view.IsFenced(request.Session) {
		if record != nil {
			record.lastSentAt = 0 // Only the first gap after a fence is evidence of delay.
		}
		return buildResponse(request, NodeFenced, v.index, 0), true
	}
	if record == nil {
		record = &nodeRecord{}
		v.nodes[request.Session] = record
	}
	if v.isBacklogged(record, record.recordRequest(now, request)) {
		// The grant would come too late. Sending none is cheaper, and so lets an
		// overloaded voter reach the current requests in its socket's queue.
		grantDuration = 0
	}
	v.recordPathFailures(now, request)
	if request.IsHolding || grantDuration <= 0 {
		record.unleasedSince = 0
	} else if record.unleasedSince == 0 {
		record.unleasedSince = now
	}
	if grantDuration <= 0 {
		return Message{}, false
	}
	record.grantExpiry = max(record.grantExpiry, now+AddDriftMargin(grantDuration))
	return buildResponse(request, NodeGrant, v.index, grantDuration), true
}

func (v *nodeVoter) recordPathFailures(now time.Duration, request Message) {
	for _, path := range request.FailedPaths {
		if path.Kind == PathRefused {
			if record := v.nodes[path.Target]; record != nil {
				record.isRefusing = true
			}
			continue
		}
		key := pathFailureKey{request.Session, path}
		failure, exists := v.pathFailures[key]
		if !exists {
			failure.firstAt = now
		}
		failure.lastAt = now
		v.pathFailures[key] = failure
	}
}

// applyView adopts view if it is newer, and starts to monitor its new nodes.
func (v *nodeVoter) applyView(now time.Duration, view View) {
	if view.Version <= v.view.Version {
		return
	}
	v.view = View{Version: view.Version, ActiveIncarnations: view.ActiveIncarnations}
	for _, incarnation := range view.ActiveIncarnations {
		if v.nodes[incarnation] == nil {
			v.nodes[incarnation] = &nodeRecord{heardAt: now + firstRequestLeases*v.leaseDuration}
		}
	}
}

// advanceClock deletes the records that no longer affect any decision.
func (v *nodeVoter) advanceClock(now time.Duration) {
	v.detector.advanceClock(now)
	for incarnation, record := range v.nodes {
		if v.scaleInterval(record, now-record.heardAt) > maxGapLeases*v.leaseDuration && now >= record.grantExpiry && v.view.IsFenced(incarnation) {
			delete(v.nodes, incarnation)
		}
	}
	for key, failure := range v.pathFailures {
		if now-failure.lastAt > pathReportTimeout {
			delete(v.pathFailures, key)
		}
	}
}

func (v *nodeVoter) fillReport(now time.Duration, report *Report) {
	report.ViewVersion = v.view.Version
	report.BootGrantRemaining = max(0, v.bootGrantExpiry-now)
	timeout := v.detector.getTimeout()
	for incarnation, record := range v.nodes {
		if v.view.IsFenced(incarnation) {
			if now < record.grantExpiry {
				report.FencedGrants = append(report.FencedGrants, FencedGrant{Incarnation: incarnation, Remaining: record.grantExpiry - now})
			}
			continue
		}
		silence := v.detector.getSilence(now, record.heardAt)
		if record.unleasedSince != 0 {
			// A holder that is starting or resuming needs a round trip of its own.
			silence = max(silence, v.detector.getSilence(now, record.unleasedSince)-v.leaseDuration)
		}
		if scaledSilence := v.scaleInterval(record, silence); record.isRefusing && float64(scaledSilence) >= refusingShare*float64(timeout) {
			report.Suspicions = append(report.Suspicions, Suspicion{Incarnation: incarnation, IsOverdue: true})
		} else if float64(scaledSilence) >= lateShare*float64(timeout) {
			report.Suspicions = append(report.Suspicions, Suspicion{Incarnation: incarnation, IsOverdue: v.detector.isOverdue(silence, scaledSilence)})
		} else if float64(silence) >= lateShare*float64(timeout) {
			report.SilentIncarnations = append(report.SilentIncarnations, incarnation)
		}
	}
	for key, failure := range v.pathFailures {
		report.PathFailures = append(report.PathFailures, PathFailureReport{Source: key.source, Path: key.path, Duration: failure.lastAt - failure.firstAt})
	}
	slices.SortFunc(report.FencedGrants, func(a, b FencedGrant) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	slices.SortFunc(report.Suspicions, func(a, b Suspicion) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	slices.Sort(report.SilentIncarnations)
	slices.SortFunc(report.PathFailures, func(a, b PathFailureReport) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target))
	})
}
