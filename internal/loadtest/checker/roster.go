package checker

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// minDisconnection is less than any member expiry timeout. A client that was connected this long
// before its removal did not expire, whatever it noticed afterwards.
const minDisconnection = time.Second

// request is one roster request with all its attempts.
type request struct {
	session   *history.Session
	operation history.Operation
	id        uint64
	state     signaling.MemberState
	start     time.Duration
	// mayApply is false if every attempt was refused.
	mayApply bool
	// acknowledgement is nil if no attempt was acknowledged.
	acknowledgement *history.Attempt
}

// listRequests groups a session's roster attempts by request, in the order of sending.
func listRequests(session *history.Session) []*request {
	var requests []*request
	for index, attempt := range session.Attempts {
		if attempt.Operation > history.OperationChange {
			continue
		}
		position := slices.IndexFunc(requests, func(r *request) bool { return r.id == attempt.RequestID && r.operation == attempt.Operation })
		if position < 0 {
			position = len(requests)
			requests = append(requests, &request{session: session, operation: attempt.Operation, id: attempt.RequestID, state: attempt.State, start: attempt.Start})
		}
		r := requests[position]
		r.mayApply = r.mayApply || score.MayApply(attempt)
		if attempt.Outcome == history.OutcomeAcknowledged && r.acknowledgement == nil {
			r.acknowledgement = &session.Attempts[index]
		}
	}
	return requests
}

// checkRosters runs checks 1 to 3. The store's versions give a total order of the writes, so
// linearizability needs no search: every stored change must be the effect of exactly one request,
// every acknowledged request must have its effect, and the order must respect real time.
func (c *Checker) checkRosters(meeting *history.Meeting, tally *score.Tally) {
	log, sightings := c.replayRosters(meeting), listSightings(meeting)
	hasLog := !c.scorer.Manifest.IsExternalCluster
	for _, member := range meeting.Members {
		var requests []*request
		for _, session := range member.Sessions {
			requests = append(requests, listRequests(meeting.FindSession(session.ID))...)
		}
		c.countObservations(CheckAcknowledgement, len(requests))
		if !hasLog {
			c.checkAcknowledgedOrder(requests, sightings)
			continue
		}
		c.checkAcknowledgedEffects(member.GetIdentity(), requests, log)
		c.explainChanges(meeting, requests, log.changes[member.GetIdentity()], sightings)
		delete(log.changes, member.GetIdentity())
	}
	for id, changes := range log.changes {
		if c.scorer.Manifest.BrowserCount > 0 && strings.HasPrefix(id, history.BrowserIDPrefix) {
			continue
		}
		c.reportViolation(CheckAcknowledgement, changes[0].at, describeMeeting(meeting), "roster version %d has member %q, which never asked to join", changes[0].version, id)
	}
	c.checkViews(meeting, log, hasLog)
	c.checkConvergence(meeting, listWrites(meeting, log, sightings), tally)
}

// checkAcknowledgedEffects checks that the store holds each acknowledged request at its version.
func (c *Checker) checkAcknowledgedEffects(id string, requests []*request, log *rosterLog) {
	var memberIndex uint32
	for _, r := range requests {
		if r.acknowledgement == nil {
			continue
		}
		version, subject, name := r.acknowledgement.RosterVersion, describeSession(r.session.ID), r.operation
		if r.operation == history.OperationJoin {
			memberIndex = r.acknowledgement.MemberIndex
		}
		if version > log.getLatestVersion() {
			c.reportViolation(CheckDurability, r.acknowledgement.End, subject, "the %s was acknowledged at roster version %d, but the store's last version is %d", name, version, log.getLatestVersion())
			continue
		}
		if len(log.versions) > 0 {
			if _, _, isKnown := log.findDigest(version); !isKnown {
				continue
			}
		}
		member := log.findMember(id, version)
		isPresent := member.ID != "" && member.Index == memberIndex
		if isPresent == (r.operation == history.OperationLeave) || isPresent && member.MemberState != r.state {
			c.reportViolation(CheckAcknowledgement, r.acknowledgement.End, subject, "the %s was acknowledged at roster version %d, at which the store has the entry %+v", name, version, member)
		}
	}
}

// explainChanges matches each stored change of one participant with a request. A request explains
// one change at most, and only after the requests that were sent before it.
func (c *Checker) explainChanges(meeting *history.Meeting, requests []*request, changes []memberChange, sightings sightingList) {
	// owner is the session that the participant's entry belongs to.
	var owner *history.Session
	remaining := requests
	for _, change := range changes {
		operation := history.OperationChange
		if change.after.ID == "" {
			operation = history.OperationLeave
		} else if change.after.Index != change.before.Index {
			operation = history.OperationJoin
		}
		isCandidate := func(r *request) bool {
			return r.operation == operation && r.start <= change.at+c.tolerance && r.canCause(change, owner)
		}
		if index := findCause(remaining, isCandidate); index >= 0 {
			r := remaining[index]
			owner, remaining = r.session, remaining[index+1:]
			if seen := sightings.findHighestBefore(r.start - c.tolerance); seen >= change.version {
				c.reportViolation(CheckAcknowledgement, r.start, describeSession(r.session.ID), "not linearizable: the %s took effect at roster version %d, but version %d was seen before it was sent", operation, change.version, seen)
			}
		} else if operation == history.OperationLeave {
			c.checkExpiry(owner, change)
		} else if !change.followsGap {
			c.reportViolation(CheckAcknowledgement, change.at, describeMeeting(meeting), "roster version %d applies a %s of member %s %s", change.version, operation, change.after.ID, describeMissingCause(requests, isCandidate))
		}
	}
}

// findCause returns the index of the request that explains a change. An acknowledged candidate
// takes precedence, because it is known to have been applied.
func findCause(requests []*request, isCandidate func(*request) bool) int {
	if index := slices.IndexFunc(requests, func(r *request) bool {
		return r.operation == history.OperationJoin && r.acknowledgement != nil && isCandidate(r)
	}); index >= 0 {
		return index
	}
	return slices.IndexFunc(requests, func(r *request) bool { return r.mayApply && isCandidate(r) })
}

// canCause reports whether the request has the content of change, and no acknowledgement against it.
func (r *request) canCause(change memberChange, owner *history.Session) bool {
	if r.operation == history.OperationJoin {
		return r.acknowledgement == nil || r.acknowledgement.MemberIndex == change.after.Index
	}
	isInTime := r.acknowledgement == nil || r.acknowledgement.RosterVersion >= change.version || change.followsGap
	return r.session == owner && isInTime && (r.operation == history.OperationLeave || r.state == change.after.MemberState)
}

func describeMissingCause(requests []*request, isCandidate func(*request) bool) string {
	switch index := slices.IndexFunc(requests, isCandidate); {
	case index < 0:
		return "that no pending request asked for"
	case requests[index].mayApply:
		return "a second time, or after a newer request"
	default:
		return "that was refused"
	}
}

// checkExpiry checks that a member that was removed without a leave was disconnected.
func (c *Checker) checkExpiry(owner *history.Session, change memberChange) {
	if owner == nil || change.at+c.tolerance >= owner.End {
		return
	}
	isConnected := false
	for _, connection := range owner.Connections {
		if connection.At <= change.at-minDisconnection {
			isConnected = connection.IsOpen
		}
	}
	// A later admission of another roster entry says nothing about one whose join had an unknown outcome.
	isRecentlyAdmitted := slices.ContainsFunc(owner.Attempts, func(attempt history.Attempt) bool {
		return attempt.Operation == history.OperationJoin && attempt.Outcome == history.OutcomeAcknowledged &&
			attempt.MemberIndex == change.before.Index && change.at-attempt.End < minDisconnection
	})
	if isConnected || isRecentlyAdmitted {
		c.reportViolation(CheckDurability, change.at, describeSession(owner.ID), "roster version %d removes the member, which was connected and had not left", change.version)
	}
}

// checkAcknowledgedOrder is the real-time check for a history without the store's log. A join
// always changes the roster, so its version must exceed every version seen before it was sent.
func (c *Checker) checkAcknowledgedOrder(requests []*request, sightings sightingList) {
	for _, r := range requests {
		if seen := sightings.findHighestBefore(r.start - c.tolerance); r.operation == history.OperationJoin && r.acknowledgement != nil && seen >= r.acknowledgement.RosterVersion {
			c.reportViolation(CheckAcknowledgement, r.start, describeSession(r.session.ID), "not linearizable: the join was acknowledged at roster version %d, but version %d was seen before it was sent", r.acknowledgement.RosterVersion, seen)
		}
	}
}

// sighting says that a roster version existed at a time.
type sighting struct {
	at      time.Duration
	version uint64
}

// sightingList has the first sighting of each new highest version. Both fields ascend.
type sightingList []sighting

func listSightings(meeting *history.Meeting) sightingList {
	firstTimes := map[uint64]time.Duration{}
	add := func(at time.Duration, version uint64) {
		if first, isPresent := firstTimes[version]; !isPresent || at < first {
			firstTimes[version] = at
		}
	}
	for _, record := range meeting.Rosters {
		add(record.At, record.Version)
	}
	for _, session := range meeting.Sessions {
		for _, view := range session.RosterViews {
			add(view.At, view.Version)
		}
		for _, attempt := range session.Attempts {
			if attempt.Outcome == history.OutcomeAcknowledged {
				add(attempt.End, attempt.RosterVersion)
			}
		}
	}
	var all, rising sightingList
	for version, at := range firstTimes {
		all = append(all, sighting{at, version})
	}
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.version, b.version)) })
	for _, current := range all {
		if len(rising) == 0 || current.version > rising[len(rising)-1].version {
			rising = append(rising, current)
		}
	}
	return rising
}

// findHighestBefore returns the highest version that was seen before at, or 0.
func (l sightingList) findHighestBefore(at time.Duration) uint64 {
	if next := sort.Search(len(l), func(index int) bool { return l[index].at >= at }); next > 0 {
		return l[next-1].version
	}
	return 0
}
