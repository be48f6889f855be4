package failovertest

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

type requestKey struct {
	sessionID string
	requestID uint64
}

type versionKey struct {
	meetingID string
	version   uint64
}

// checker compares what processes do and see with the store's history.
type checker struct {
	cluster *cluster
	// violation is the first one.
	violation error

	assignments map[versionKey]*clusterpb.Assignment
	rosters     map[versionKey]map[string]signaling.Member
	// fencingEpochs has, by shard number, the highest epoch of a leader that has read the shard.
	fencingEpochs [maxShardCount + 1]uint64
	// appliedVersions has the commit of each applied request.
	appliedVersions map[requestKey]uint64
	refusedRequests map[requestKey]bool
	// expiredIncarnations holds those that any leader has declared expired.
	expiredIncarnations map[uint64]bool
}

func newChecker(c *cluster) *checker {
	return &checker{
		cluster: c, assignments: map[versionKey]*clusterpb.Assignment{}, rosters: map[versionKey]map[string]signaling.Member{},
		appliedVersions: map[requestKey]uint64{}, refusedRequests: map[requestKey]bool{}, expiredIncarnations: map[uint64]bool{},
	}
}

func (k *checker) reportViolation(format string, arguments ...any) {
	if k.violation == nil {
		k.violation = fmt.Errorf(format, arguments...)
	}
}

// checkNode must follow every event that can validate a lease or make a node stale.
func (k *checker) checkNode(member *node) {
	if !member.holdsLease() {
		return
	}
	incarnation := member.session.incarnation
	if k.expiredIncarnations[incarnation] {
		k.reportViolation("%s holds the lease of incarnation %d, which a leader declared expired", member.description.Name, incarnation)
	}
	for meetingID := range member.session.assignments {
		if member.session.isForwarding(meetingID) && findForwarder(k.cluster.store.assignments[meetingID], incarnation) == nil {
			k.reportViolation("stale forwarder %s can deliver packets of a meeting whose assignment omits it", member.description.Name)
		}
	}
}

func (k *checker) checkAllNodes() {
	for _, member := range k.cluster.nodes {
		k.checkNode(member)
	}
}

func (k *checker) recordExpired(incarnations []uint64) {
	for _, incarnation := range incarnations {
		k.expiredIncarnations[incarnation] = true
	}
	k.checkAllNodes()
}

func (k *checker) recordFence(target *group, leaderEpoch uint64) {
	k.fencingEpochs[target.number] = max(k.fencingEpochs[target.number], leaderEpoch)
}

func (k *checker) checkWriter(target *group, leaderEpoch uint64) {
	if highest := k.fencingEpochs[target.number]; leaderEpoch < highest {
		k.reportViolation("the leader of epoch %d wrote to shard %d after that of epoch %d had read it", leaderEpoch, target.number, highest)
	}
}

// checkMeetingWrite precedes the change of the meeting's records at the current version of target.
func (k *checker) checkMeetingWrite(target *group, meetingID string) {
	s := k.cluster.store
	if expected := sharding.SelectShard(meetingID, k.cluster.result.ShardCount); target.number != expected {
		k.reportViolation("shard %d wrote %s, which shard %d has", target.number, meetingID, expected)
	}
	if previous := max(s.assignments[meetingID].GetEpoch(), s.rosters[meetingID].Version); target.version <= previous {
		k.reportViolation("%s got version %d after %d", meetingID, target.version, previous)
	}
}

func (k *checker) recordAssignment(previous, assignment *clusterpb.Assignment) {
	k.assignments[versionKey{assignment.MeetingId, assignment.Epoch}] = assignment
	if owner := previous.GetOwner(); owner != nil && owner.Incarnation != assignment.Owner.GetIncarnation() {
		if gateway := k.cluster.findNode(owner); gateway.hasCrashed(owner.Incarnation) {
			k.cluster.result.TakeoverTimes = append(k.cluster.result.TakeoverTimes, k.cluster.GetTime()-gateway.crashedAt)
		}
	}
	for _, entry := range previous.GetForwarders() {
		forwarder, next, result := k.cluster.findNode(entry.Node), findForwarder(assignment, entry.Node.Incarnation), &k.cluster.result
		isAbandoned := next.GetAbandoned() && !entry.Abandoned
		if isAbandoned {
			result.AbandonmentCount++
		}
		if !forwarder.hasCrashed(entry.Node.Incarnation) {
			continue
		}
		elapsed := k.cluster.GetTime() - forwarder.crashedAt
		if next == nil {
			result.FailoverTimes = append(result.FailoverTimes, elapsed)
		}
		if isAbandoned || next == nil && !entry.Abandoned {
			result.ReplacementTimes = append(result.ReplacementTimes, elapsed)
		}
	}
	k.checkAllNodes()
}

func (k *checker) checkObservedAssignment(observed *clusterpb.Assignment) {
	if committed := k.assignments[versionKey{observed.MeetingId, observed.Epoch}]; !proto.Equal(committed, observed) {
		k.reportViolation("a node saw the assignment %v, and the store committed %v at that epoch", observed, committed)
	}
}

func listMembers(state roster.State) map[string]signaling.Member {
	members := map[string]signaling.Member{}
	for _, participant := range state.Participants {
		if participant.IsMember() {
			members[participant.ID] = participant.Member
		}
	}
	return members
}

// recordRoster finds the requests that the commit of state applied.
func (k *checker) recordRoster(meetingID string, state roster.State) {
	k.rosters[versionKey{meetingID, state.Version}] = listMembers(state)
	for _, participant := range state.Participants {
		for _, session := range append([]roster.Session{participant.Session}, participant.EndedSessions...) {
			if session.ID != "" && session.JoinVersion == state.Version {
				k.recordApplied(requestKey{session.ID, joinRequestID}, state.Version)
			}
			if session.LastRequestID > joinRequestID && session.LastRequestVersion == state.Version {
				k.recordApplied(requestKey{session.ID, session.LastRequestID}, state.Version)
			}
		}
	}
}

func (k *checker) recordApplied(key requestKey, version uint64) {
	if previous, exists := k.appliedVersions[key]; exists {
		k.reportViolation("request %v was applied at versions %d and %d", key, previous, version)
	}
	k.appliedVersions[key] = version
	k.checkRefusal(key)
}

func (k *checker) recordRefusal(request *roster.Request) {
	key := requestKey{request.SessionID, request.ID}
	k.refusedRequests[key] = true
	k.checkRefusal(key)
}

func (k *checker) checkRefusal(key requestKey) {
	if version, isApplied := k.appliedVersions[key]; isApplied && k.refusedRequests[key] {
		k.reportViolation("request %v was refused, and applied at version %d", key, version)
	}
}

func (k *checker) checkAcknowledgement(outcome roster.Outcome) {
	key := requestKey{outcome.Request.SessionID, outcome.Request.ID}
	if version := k.appliedVersions[key]; version != outcome.Version {
		k.reportViolation("request %v was acknowledged with version %d, and the store has it at version %d", key, outcome.Version, version)
	}
}

func (k *checker) checkRosterView(viewer *client) {
	if committed, exists := k.rosters[versionKey{viewer.meetingID, viewer.rosterVersion}]; !exists || !maps.Equal(committed, viewer.members) {
		k.reportViolation("%s sees %v at version %d, and the store committed %v", viewer.origin.ParticipantID, viewer.members, viewer.rosterVersion, committed)
	}
}

// checkRecovery returns what has not recovered, long after the last fault.
func (k *checker) checkRecovery() []error {
	c := k.cluster
	var errs []error
	for _, member := range c.nodes {
		if !member.holdsLease() {
			errs = append(errs, fmt.Errorf("%s holds no lease", member.description.Name))
		}
	}
	if len(c.store.nodes) != len(c.nodes) {
		errs = append(errs, fmt.Errorf("the store has %d registrations for %d nodes", len(c.store.nodes), len(c.nodes)))
	}
	for _, participant := range c.clients {
		if participant.request != nil {
			errs = append(errs, fmt.Errorf("request %d of %s is unanswered", participant.request.ID, participant.origin.SessionID))
		}
		if version := c.store.rosters[participant.meetingID].Version; participant.rosterVersion != version {
			errs = append(errs, fmt.Errorf("%s has roster version %d; expected %d", participant.origin.ParticipantID, participant.rosterVersion, version))
		}
		assignment := c.store.assignments[participant.meetingID]
		if !slices.ContainsFunc(assignment.GetForwarders(), func(entry *clusterpb.AssignedForwarder) bool {
			forwarder := c.findNode(entry.Node)
			return forwarder.holdsLease() && forwarder.session.isForwarding(participant.meetingID)
		}) {
			errs = append(errs, fmt.Errorf("no forwarder serves %s, whose assignment is %v", participant.meetingID, assignment))
		}
	}
	return errs
}
