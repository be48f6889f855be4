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

// checkRosters runs checks 1 to 3. The store's versions give a total order of the writes, so
// linearizability needs no search: every stored change must be the effect of its own requests,
// every acknowledged request must have its effect, and the order must respect real time.
func (c *Checker) checkRosters(meeting *history.Meeting, tally *score.Tally) {
	log, sightings := c.replayRosters(meeting), listSightings(meeting)
	hasLog := !c.scorer.Manifest.IsExternalCluster
	grouped := groupRequests(meeting)
	c.countObservations(CheckAcknowledgement, len(grouped.all))
	c.checkAcknowledgedOrder(grouped.all, sightings)
	for _, member := range meeting.Members {
		if !hasLog {
			break
		}
		id := member.GetIdentity()
		requests := grouped.byParticipant[id]
		c.explainChanges(meeting, requests, log.changes[id], sightings)
		c.checkAcknowledgedEffects(id, requests, log)
		c.checkAcknowledgedModerations(id, requests, log)
		delete(log.changes, id)
	}
	for id, changes := range log.changes {
		if c.scorer.Manifest.BrowserCount > 0 && strings.HasPrefix(id, history.BrowserIDPrefix) {
			continue
		}
		c.reportViolation(CheckAcknowledgement, changes[0].at, describeMeeting(meeting), "roster version %d has member %q, which never asked to join", changes[0].version, id)
	}
	c.checkViews(meeting, log, hasLog)
	c.checkConvergence(meeting, listWrites(meeting, log, sightings), tally)
	c.checkChat(meeting, grouped.chat, sightings, hasLog)
	c.measureWrites(meeting, grouped.all, tally)
}

// checkAcknowledgedEffects checks that the store holds each acknowledged request of the participant with id at its version.
func (c *Checker) checkAcknowledgedEffects(id string, requests participantRequests, log *rosterLog) {
	var memberIndex uint32
	for _, r := range requests.own {
		if r.Operation == history.OperationJoin && r.acknowledgement != nil {
			memberIndex = r.acknowledgement.MemberIndex
		}
		entry, isKnown := c.findAcknowledgedEntry(id, r, log)
		isPresent := entry.ID != "" && entry.Index == memberIndex
		if isKnown && (isPresent == (r.Operation == history.OperationLeave) || isPresent && !c.hasEffect(r, entry, requests.moderations)) {
			c.reportMissingEffect(r, entry)
		}
	}
}

// findAcknowledgedEntry returns the entry of id at the version of r's acknowledgement, which the store must have reached.
// isKnown is false without an acknowledgement, and if the log lacks that version.
func (c *Checker) findAcknowledgedEntry(id string, r *request, log *rosterLog) (entry signaling.Member, isKnown bool) {
	if r.acknowledgement == nil {
		return entry, false
	}
	version := r.acknowledgement.RosterVersion
	if version > log.getLatestVersion() {
		c.reportViolation(CheckDurability, r.acknowledgement.End, describeSession(r.session.ID), "the %s was acknowledged at roster version %d, but the store's last version is %d", r.Operation, version, log.getLatestVersion())
		return entry, false
	}
	if isKnown = len(log.versions) == 0; !isKnown {
		_, _, isKnown = log.findDigest(version)
	}
	if !isKnown {
		c.unverifiedRequestCount++
	}
	return log.findMember(id, version), isKnown
}

func (c *Checker) reportMissingEffect(r *request, entry signaling.Member) {
	c.reportViolation(CheckAcknowledgement, r.acknowledgement.End, describeSession(r.session.ID), "the %s was acknowledged at roster version %d, at which the store has the entry %+v", r.Operation, r.acknowledgement.RosterVersion, entry)
}

// explainChanges matches each stored change of one participant with its requests. A request explains
// one change at most, and only after the requests that its sender sent before it.
func (c *Checker) explainChanges(meeting *history.Meeting, requests participantRequests, changes []memberChange, sightings sightingList) {
	// owner is the session that the participant's entry belongs to.
	var owner *history.Session
	remaining := requests
	for _, change := range changes {
		if change.after.Microphone && change.after.Permission == signaling.PermissionMuted {
			c.reportViolation(CheckAcknowledgement, change.at, describeMeeting(meeting), "roster version %d has the microphone of the muted member %s on", change.version, change.after.ID)
		}
		operation := change.getOperation()
		isCandidate := func(r *request) bool { return r.Start <= change.at+c.tolerance && r.canCause(change, owner) }
		var own, moderation *request
		if operation == history.OperationChange {
			own, moderation = explainUpdate(change, remaining, owner, change.at+c.tolerance)
		} else if index := findCause(remaining.own, isCandidate); index >= 0 {
			own, owner = remaining.own[index], remaining.own[index].session
		}
		switch {
		case own != nil || moderation != nil:
			remaining = participantRequests{listSuccessors(remaining.own, own), listSuccessors(remaining.moderations, moderation)}
			own.assignVersion(change.version)
			moderation.assignVersion(change.version)
			c.checkRealTimeOrder(own, change.version, sightings)
			c.checkRealTimeOrder(moderation, change.version, sightings)
		case operation == history.OperationLeave:
			c.checkExpiry(owner, change)
		case !change.followsGap:
			cause := describeMissingCause(slices.Concat(requests.own, requests.moderations), isCandidate)
			c.reportViolation(CheckAcknowledgement, change.at, describeMeeting(meeting), "roster version %d applies a %s of member %s %s", change.version, operation, change.after.ID, cause)
		}
	}
}

// checkRealTimeOrder checks that nobody saw version, at which r took effect, before r was sent. r may be nil.
func (c *Checker) checkRealTimeOrder(r *request, version uint64, sightings sightingList) {
	if r == nil {
		return
	}
	if seen := sightings.findHighestBefore(r.Start - c.tolerance); seen >= version {
		c.reportViolation(CheckAcknowledgement, r.Start, describeSession(r.session.ID), "not linearizable: the %s took effect at roster version %d, but version %d was seen before it was sent", r.Operation, version, seen)
	}
}

// findCause returns the index of the request that explains a change. An acknowledged candidate
// takes precedence, because it is known to have been applied.
func findCause(requests []*request, isCandidate func(*request) bool) int {
	if index := slices.IndexFunc(requests, func(r *request) bool {
		return r.Operation == history.OperationJoin && r.acknowledgement != nil && isCandidate(r)
	}); index >= 0 {
		return index
	}
	return slices.IndexFunc(requests, func(r *request) bool { return r.mayApply && isCandidate(r) })
}

// canCause reports whether the request has the content of change, and no acknowledgement against it.
func (r *request) canCause(change memberChange, owner *history.Session) bool {
	operation := change.getOperation()
	if operation == history.OperationJoin {
		// A meeting that is deleted and created again reuses its member indexes.
		isSameCommit := r.appliedVersion == change.version || change.followsGap && r.appliedVersion < change.version
		return r.Operation == operation && (r.acknowledgement == nil || isSameCommit && r.acknowledgement.MemberIndex == change.after.Index)
	}
	isInTime := r.acknowledgement == nil || r.acknowledgement.RosterVersion >= change.version || change.followsGap
	if operation == history.OperationLeave {
		return isInTime && r.Operation == operation && r.session == owner
	}
	return isInTime && r.canUpdateEntryOf(owner) && change.isResultOf(r, nil)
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
	var isAcknowledged, isRecentlyAdmitted bool
	for _, attempt := range owner.Attempts {
		switch {
		case attempt.Operation != history.OperationJoin || attempt.Outcome != history.OutcomeAcknowledged:
		case attempt.RosterVersion > change.version && !isAcknowledged:
			// The connections belong to a later entry, even if a late watch makes change.at follow them.
			return
		case attempt.MemberIndex == change.before.Index:
			isAcknowledged = true
			isRecentlyAdmitted = isRecentlyAdmitted || change.at-attempt.End < minDisconnection
		}
	}
	if isConnected || isRecentlyAdmitted {
		c.reportViolation(CheckDurability, change.at, describeSession(owner.ID), "roster version %d removes the member, which was connected and had not left", change.version)
	}
}

// checkAcknowledgedOrder checks that no request is acknowledged at a version below one that was seen before it
// was sent. A join always changes the roster, so its version must be higher. It does not need the store's log.
func (c *Checker) checkAcknowledgedOrder(requests []*request, sightings sightingList) {
	for _, r := range requests {
		if r.acknowledgement == nil {
			continue
		}
		if seen := sightings.findHighestBefore(r.Start - c.tolerance); seen > r.appliedVersion || seen == r.appliedVersion && r.Operation == history.OperationJoin {
			c.reportViolation(CheckAcknowledgement, r.Start, describeSession(r.session.ID), "not linearizable: the %s was acknowledged at roster version %d, but version %d was seen before it was sent", r.Operation, r.appliedVersion, seen)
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
