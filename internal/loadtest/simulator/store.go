package simulator

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

// commitLatency is the time from a write's request to its answer, without the store's own work.
const commitLatency = 25 * time.Millisecond

var errStoreUnavailable = errors.New("the store has no leader")

// store is a linearizable model of the store. Without shards, it is unavailable while the global leader is.
// All groups share one sequence of versions.
type store struct {
	cluster *cluster
	version uint64
	// threads is indexed by shard number.
	threads     []serialThread
	nodes       map[uint64]*clusterpb.Node
	assignments map[string]*clusterpb.Assignment
	rosters     map[string]*rostertest.Store
	attendance  map[string]placement.Attendance
	overflow    map[string]provision.State
	// recordedMeetings has the meetings whose commits go to the history.
	recordedMeetings map[string]*scenario.Meeting
	// diskFaults has the slow_disk faults that have begun.
	diskFaults []scenario.Fault
}

func newStore(c *cluster) *store {
	return &store{
		cluster: c, threads: make([]serialThread, c.options.Scenario.Cluster.ShardCount+1),
		nodes: map[uint64]*clusterpb.Node{}, assignments: map[string]*clusterpb.Assignment{}, rosters: map[string]*rostertest.Store{},
		attendance: map[string]placement.Attendance{}, overflow: map[string]provision.State{}, recordedMeetings: map[string]*scenario.Meeting{},
	}
}

// getCommitLatency returns commitLatency plus the delay of slow disks, where a write waits for the fsync in progress
// and then for its own. The delay ends with its fault, so writes keep their order.
func (s *store) getCommitLatency() time.Duration {
	var delay time.Duration
	for _, fault := range s.diskFaults {
		delay = max(delay, min(2*fault.Delay, fault.At+fault.Duration-s.cluster.GetTime()))
	}
	return commitLatency + delay
}

func (s *store) advanceVersion() uint64 {
	s.version++
	return s.version
}

// applyChange performs a write of the leader at the current version.
func (s *store) applyChange(change any) {
	switch change := change.(type) {
	case core.AssignmentChange:
		s.storeAssignment(proto.CloneOf(change.Assignment), change.IsOwnerChanged)
	case core.MeetingDeletion:
		deletion := &clusterpb.Assignment{MeetingId: change.MeetingID, Epoch: s.version}
		s.checkAssignment(deletion)
		s.recordAssignment(deletion, false)
		s.writeRecord(change.MeetingID, &history.StoredRoster{At: s.cluster.GetTime(), Version: s.version, IsDeleted: true})
		delete(s.assignments, change.MeetingID)
		delete(s.rosters, change.MeetingID)
		delete(s.attendance, change.MeetingID)
	case core.NodeDeletion:
		delete(s.nodes, change.Incarnation)
		s.cluster.control.forgetNode(change.Incarnation)
	case provision.Transition:
		s.overflow[change.Zone] = change.State
	}
}

func (s *store) storeAssignment(stored *clusterpb.Assignment, isOwnerChanged bool) {
	id := stored.MeetingId
	stored.Epoch, stored.OwnerEpoch = s.version, s.assignments[id].GetOwnerEpoch()
	if isOwnerChanged {
		if s.rosters[id] == nil {
			s.rosters[id] = rostertest.NewStore()
		}
		s.rosters[id].SetVersion(s.version)
		stored.OwnerEpoch = s.rosters[id].AdvanceEpoch(true)
	}
	s.checkAssignment(stored)
	s.recordAssignment(stored, false)
	s.assignments[id] = stored
}

// checkAssignment verifies, at its commit, that next may replace the stored assignment.
func (s *store) checkAssignment(next *clusterpb.Assignment) {
	c, previous := s.cluster, s.assignments[next.MeetingId]
	if next.Epoch <= previous.GetEpoch() {
		c.addViolation("meeting %s has two assignments at epoch %d", next.MeetingId, next.Epoch)
	}
	if previous != nil && next.Owner != nil && next.Owner.Incarnation != previous.Owner.GetIncarnation() && next.OwnerEpoch == previous.OwnerEpoch {
		c.addViolation("meeting %s changed its owner but kept owner epoch %d", next.MeetingId, next.OwnerEpoch)
	}
	for _, assigned := range previous.GetForwarders() {
		if n := c.nodes[assigned.Node.Incarnation]; n != nil && n.HoldsLease() && !hasForwarder(next, assigned.Node.Incarnation) {
			if memberCount := n.forwarder.CountTransports(next.MeetingId); memberCount > 0 {
				c.addViolation("meeting %s dropped %s, which still serves %d members", next.MeetingId, n.name, memberCount)
			}
		}
	}
}

func hasForwarder(assignment *clusterpb.Assignment, incarnation uint64) bool {
	for _, assigned := range assignment.GetForwarders() {
		if assigned.Node.Incarnation == incarnation {
			return true
		}
	}
	return false
}

func (s *store) getShardCount() int { return len(s.threads) - 1 }

func (s *store) selectShard(meetingID string) int {
	return sharding.SelectShard(meetingID, s.getShardCount())
}

// isAvailable reports whether the groups that have meetings take commits.
func (s *store) isAvailable() bool { return s.getShardCount() > 0 || s.cluster.control.leader != nil }

// readShards returns the state of each group, by shard number.
func (s *store) readShards() []core.ShardState {
	states := make([]core.ShardState, len(s.threads))
	for meetingID, assignment := range ordered.Entries(s.assignments) {
		state := &states[s.selectShard(meetingID)]
		state.Assignments, state.Attendance = append(state.Assignments, assignment), s.attendance
	}
	return states
}

func (s *store) loadRoster(meetingID string, ownerEpoch uint64) (roster.State, error) {
	if s.assignments[meetingID].GetOwnerEpoch() != ownerEpoch {
		return roster.State{}, rosterstore.ErrOwnerChanged
	}
	state, _ := s.rosters[meetingID].ReadState()
	return state, nil
}

func (s *store) commitRoster(meetingID string, ownerEpoch uint64, commit *roster.Commit) (roster.CommitStatus, uint64) {
	stored := s.rosters[meetingID]
	if stored == nil {
		return roster.StatusOwnerChanged, 0
	}
	stored.SetVersion(s.advanceVersion())
	status, version := stored.Apply(ownerEpoch, commit)
	if version == s.version {
		s.recordCommit(meetingID, commit)
		s.storeMemberCount(meetingID, commit.MemberCount)
	}
	return status, version
}

// recordCommit records commit, which has the current version.
func (s *store) recordCommit(meetingID string, commit *roster.Commit) {
	if s.recordedMeetings[meetingID] == nil {
		return
	}
	s.recordRoster(meetingID, history.StoredRoster{Version: s.version}, commit.Participants)
	if commit.Chat != nil {
		s.writeRecord(meetingID, history.NewStoredChat(s.cluster.GetTime(), s.version, commit.Chat.Messages))
	}
}

// hasRequest reports whether the store has applied request, the latest of its kind from participantID, by version.
func (s *store) hasRequest(meetingID, participantID string, request *signaling.ClientMessage, version uint64) bool {
	stored := s.rosters[meetingID]
	switch {
	case stored == nil:
		return false
	case request.Chat != nil:
		return stored.CountChatMessages(participantID, request.Chat.Text, version) == 1
	}
	sender := stored.FindParticipant(participantID)
	return sender != nil && sender.Session.LastRequestID == request.RequestID && sender.Session.LastRequestVersion == version
}

func (s *store) storeMemberCount(meetingID string, memberCount int) {
	now := s.cluster.ReadClock()
	attendance, isKnown := s.attendance[meetingID]
	if !isKnown {
		attendance.CreatedAt = now
	}
	attendance.SetMemberCount(now, memberCount)
	s.attendance[meetingID] = attendance
	s.cluster.control.updateLeader(func(now time.Duration, leader *core.Leader) { leader.SetMemberCount(now, meetingID, memberCount) })
}

// recordSnapshot records the final read of the store.
func (s *store) recordSnapshot() {
	for meetingID, assignment := range ordered.Entries(s.assignments) {
		s.recordAssignment(assignment, true)
		if state, _ := s.rosters[meetingID].ReadState(); state.Version != 0 {
			s.recordRoster(meetingID, history.StoredRoster{Version: state.Version, IsSnapshot: true}, state.Participants)
		}
	}
}

func (s *store) recordAssignment(assignment *clusterpb.Assignment, isSnapshot bool) {
	record := &history.StoredAssignment{At: s.cluster.GetTime(), Epoch: assignment.Epoch, Zone: assignment.Zone, OwnerGateway: assignment.Owner.GetName(), IsSnapshot: isSnapshot}
	for _, assigned := range assignment.Forwarders {
		record.Forwarders = append(record.Forwarders, history.Forwarder{Incarnation: assigned.Node.Incarnation, Name: assigned.Node.Name, Zone: assigned.Node.Zone})
	}
	s.writeRecord(assignment.MeetingId, record)
}

func (s *store) recordRoster(meetingID string, record history.StoredRoster, participants []*roster.Participant) {
	record.At = s.cluster.GetTime()
	for _, participant := range participants {
		if participant.IsMember() {
			record.Updated = append(record.Updated, participant.Member)
		} else if !record.IsSnapshot {
			record.Removed = append(record.Removed, participant.ID)
		}
	}
	s.writeRecord(meetingID, &record)
}

func (s *store) writeRecord(meetingID string, record history.MeetingRecord) {
	if planned := s.recordedMeetings[meetingID]; planned != nil {
		s.cluster.writer.WriteMeeting(planned, record)
	}
}
