package failovertest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	electionTimeout      = 700 * time.Millisecond
	electionPollInterval = 100 * time.Millisecond
	// firstVersion is revision 1 of generation 1.
	firstVersion = 1<<40 | 1
)

type nodeRecord struct {
	registration  *clusterpb.Node
	requestID     uint64
	fencedVersion uint64
}

// store models the replicated store as one linearizable process that never loses data.
type store struct {
	// group is the global group, and the first of groups.
	*group
	groups  []*group
	cluster *cluster
	// nodes is in ascending order of incarnation.
	nodes       []*nodeRecord
	zoneFences  map[string]uint64
	committees  []failover.Committee
	assignments map[string]*clusterpb.Assignment
	drains      map[core.DrainTarget]bool
	rosters     map[string]roster.State
	// leaderSeenAt is when the leader was last responsive and reachable.
	leaderSeenAt time.Duration
}

func newStore(c *cluster) *store {
	s := &store{
		cluster: c, group: &group{version: firstVersion}, zoneFences: map[string]uint64{}, assignments: map[string]*clusterpb.Assignment{},
		drains: map[core.DrainTarget]bool{}, rosters: map[string]roster.State{},
	}
	s.process = c.newProcess("", func() { s.runPeriodically(electionPollInterval, s.electLeader) })
	s.groups = []*group{s.group}
	return s
}

func (s *store) electLeader() {
	c := s.cluster
	isEligible := func(replica *globalController) bool {
		return replica.isResponsive() && !c.network.isPartitioned(s.process, replica.process)
	}
	if c.leader != nil && isEligible(c.leader) {
		s.leaderSeenAt = c.GetTime()
	} else if candidate := chooseOne(c.random, c.globals); isEligible(candidate) && (c.leader == nil || c.GetTime()-s.leaderSeenAt > electionTimeout) {
		c.leader, s.leaderSeenAt = candidate, c.GetTime()
	}
}

// transferLeadership elects the replica after from, if that one leads.
func (s *store) transferLeadership(from *globalController) {
	if c := s.cluster; c.leader == from {
		c.leader = c.globals[(slices.Index(c.globals, from)+1)%len(c.globals)]
	}
}

// startTerm replaces the leader epoch and returns the state that precedes it.
func (s *store) startTerm() (epoch uint64, state core.State) {
	s.leaderEpoch = s.advanceVersion()
	s.cluster.result.LeaderTermCount++
	for _, record := range s.nodes {
		state.Nodes = append(state.Nodes, record.registration)
	}
	meetings := s.readShard(sharding.GlobalGroup, s.shardCount)
	state.LeaderEpoch, state.ShardCount, state.Assignments, state.Attendance = s.leaderEpoch, s.shardCount, meetings.Assignments, meetings.Attendance
	state.Drains = slices.Collect(maps.Keys(s.drains))
	return s.leaderEpoch, state
}

// registerNode returns the registration of requestID, and whether it is new.
func (s *store) registerNode(description *clusterpb.Node, requestID uint64) (*clusterpb.Node, bool) {
	for _, record := range s.nodes {
		if record.requestID == requestID {
			return record.registration, false
		}
	}
	registration := proto.CloneOf(description)
	registration.Incarnation = s.advanceVersion()
	s.nodes = append(s.nodes, &nodeRecord{registration: registration, requestID: requestID})
	return registration, true
}

func (s *store) commitFence(fence failover.Fence) {
	version := s.advanceVersion()
	for _, record := range s.nodes {
		if record.fencedVersion == 0 && slices.Contains(fence.Incarnations, record.registration.Incarnation) {
			record.fencedVersion = version
			s.cluster.result.NodeFenceCount++
			if !slices.Contains(s.cluster.faultyProcesses, s.cluster.findNode(record.registration).process) {
				s.cluster.result.HealthyFenceCount++
			}
			if record.registration.Role == clusterpb.NodeRole_NODE_ROLE_FORWARDER {
				s.cluster.result.ForwarderFenceCount++
			}
		}
	}
	s.committees = slices.DeleteFunc(slices.Clone(s.committees), func(stored failover.Committee) bool { return slices.Contains(fence.RetiredCommitteeIDs, stored.ID) })
	if added := fence.Committee; added != nil && !slices.ContainsFunc(s.committees, func(stored failover.Committee) bool { return stored.ID == added.ID }) {
		s.committees = append(s.committees, *added)
		s.cluster.result.CommitteeCount++
	}
	if fence.Zone != "" {
		s.zoneFences[fence.Zone] = version
		s.cluster.result.ZoneFenceCount++
	}
}

func (s *store) readSnapshot() failover.Snapshot {
	snapshot := failover.Snapshot{Version: s.version, ZoneFences: maps.Clone(s.zoneFences), Committees: s.committees}
	for _, record := range s.nodes {
		registration := record.registration
		snapshot.Members = append(snapshot.Members, failover.Member{
			Incarnation: registration.Incarnation, Zone: registration.Zone, Name: registration.Name, RelayAddress: registration.RelayAddress,
			IsGateway: registration.Role == clusterpb.NodeRole_NODE_ROLE_GATEWAY, FencedVersion: record.fencedVersion,
		})
	}
	return snapshot
}

// commitChange applies the change of a core.Write and returns its version.
func (s *store) commitChange(target *group, change any) uint64 {
	version := target.advanceVersion()
	switch change := change.(type) {
	case core.AssignmentChange:
		assignment := proto.CloneOf(change.Assignment)
		previous := s.assignments[assignment.MeetingId]
		assignment.Epoch, assignment.OwnerEpoch = version, previous.GetOwnerEpoch()
		if change.IsOwnerChanged {
			assignment.OwnerEpoch = version
		}
		s.cluster.checker.checkMeetingWrite(target, assignment.MeetingId)
		s.assignments[assignment.MeetingId] = assignment
		s.cluster.checker.recordAssignment(previous, assignment)
	case core.NodeDeletion:
		s.nodes = slices.DeleteFunc(s.nodes, func(record *nodeRecord) bool { return record.registration.Incarnation == change.Incarnation })
	case core.DrainChange:
		delete(s.drains, change.Target)
		if change.IsDraining {
			s.drains[change.Target] = true
		}
	default:
		s.cluster.checker.reportViolation("the leader wrote an unexpected %T", change)
	}
	return version
}

// commitRoster applies one attempt, and interprets its guards as package rosterstore does.
func (s *store) commitRoster(target *group, meetingID string, ownerEpoch uint64, commit *roster.Commit) (roster.CommitStatus, uint64) {
	state := s.rosters[meetingID]
	switch {
	case s.assignments[meetingID].GetOwnerEpoch() != ownerEpoch:
		return roster.StatusOwnerChanged, 0
	case state.Version != commit.ExpectedVersion && commit.IsRetry:
		return roster.StatusApplied, state.Version
	case state.Version != commit.ExpectedVersion:
		return roster.StatusOwnerChanged, 0
	case commit.IsReadOnly():
		return roster.StatusApplied, target.version
	}
	state.Version = target.advanceVersion()
	s.cluster.checker.checkMeetingWrite(target, meetingID)
	if commit.Head != nil {
		state.Head = *commit.Head
		state.Head.Version = state.Version
	}
	state.Participants = slices.DeleteFunc(slices.Clone(state.Participants), func(stored *roster.Participant) bool {
		return slices.Contains(commit.DeletedIDs, stored.ID) ||
			slices.ContainsFunc(commit.Participants, func(written *roster.Participant) bool { return written.ID == stored.ID })
	})
	for _, written := range commit.Participants {
		stored := *written
		stored.EndedSessions = slices.Clone(written.EndedSessions)
		stored.SetVersion(state.Version)
		state.Participants = append(state.Participants, &stored)
	}
	slices.SortFunc(state.Participants, func(a, b *roster.Participant) int { return cmp.Compare(a.ID, b.ID) })
	s.rosters[meetingID] = state
	s.cluster.checker.recordRoster(meetingID, state)
	return roster.StatusApplied, state.Version
}
