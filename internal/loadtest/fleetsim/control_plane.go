package fleetsim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
)

// controlPlane is the real leader on a model of the store.
type controlPlane struct {
	// leader is nil during an election.
	leader *core.Leader
	// version is the store's last version.
	version     uint64
	nodes       map[uint64]*clusterpb.Node
	assignments map[string]*clusterpb.Assignment
	attendance  map[string]placement.Attendance
	overflow    map[string]provision.State

	// unavailable and expired are the failure detector's findings, which a new leader learns again.
	unavailable map[uint64]bool
	expired     []uint64
	// openCalls are repeated by their callers if the term ends before the reply.
	openCalls  map[uint64]func()
	lastCallID uint64
}

func (s *simulation) startControlPlane() {
	s.control = controlPlane{
		nodes: map[uint64]*clusterpb.Node{}, assignments: map[string]*clusterpb.Assignment{}, attendance: map[string]placement.Attendance{},
		overflow: map[string]provision.State{}, unavailable: map[uint64]bool{}, openCalls: map[uint64]func(){},
	}
	s.electLeader()
}

func (s *simulation) electLeader() {
	control := &s.control
	startTime := time.Now()
	control.leader = core.NewLeader(s.now, s.cluster, rand.New(rand.NewPCG(s.random.Uint64(), 0)), core.State{
		Nodes: slices.Collect(maps.Values(control.nodes)), Assignments: slices.Collect(maps.Values(control.assignments)),
		Attendance: control.attendance, Overflow: maps.Clone(control.overflow),
	})
	s.tally.longestTakeover = max(s.tally.longestTakeover, time.Since(startTime))
	s.callLeader(func(leader *core.Leader) {
		leader.SetUnavailable(maps.Clone(control.unavailable))
		leader.ExpireNodes(s.now, control.expired)
	})
	for _, id := range slices.Sorted(maps.Keys(control.assignments)) {
		s.applyAssignment(control.assignments[id]) // The first message of each new stream.
	}
	for _, reporter := range s.fleet.forwarders {
		s.markChanged(reporter)
	}
	for _, id := range slices.Sorted(maps.Keys(control.openCalls)) {
		s.schedule(callLatency, control.openCalls[id])
	}
}

// crashLeader ends the term. Its writes in flight are lost.
func (s *simulation) crashLeader(downtime time.Duration) {
	if s.control.leader != nil {
		s.control.leader = nil
		s.schedule(downtime, s.electLeader)
	}
}

// callLeader runs call if there is a leader, and performs the effects.
func (s *simulation) callLeader(call func(*core.Leader)) {
	leader := s.control.leader
	if leader == nil {
		return
	}
	startTime := time.Now()
	call(leader)
	effects := leader.TakeEffects()
	s.tally.addLeaderTime(s.now, time.Since(startTime))
	if len(effects.Writes) > 0 {
		s.schedule(commitLatency, func() { s.commitWrites(leader, effects.Writes) })
	}
	if len(effects.Notifications) > 0 {
		s.schedule(callLatency, func() {
			for _, notification := range effects.Notifications {
				s.applyAssignment(notification.Assignment)
			}
		})
	}
	for _, action := range effects.ZoneActions {
		s.runZoneAction(leader, action)
	}
}

// sendRequest makes a gateway's call, repeating it across elections, and passes on the reply.
func (s *simulation) sendRequest(call func(*core.Leader, core.Reply), handleReply core.Reply) {
	control := &s.control
	control.lastCallID++
	id := control.lastCallID
	var attemptedLeader *core.Leader
	control.openCalls[id] = func() {
		if control.openCalls[id] == nil || control.leader == attemptedLeader {
			return
		}
		attemptedLeader = control.leader
		s.callLeader(func(leader *core.Leader) {
			call(leader, func(response *clusterpb.AssignmentResponse, err error) {
				delete(control.openCalls, id)
				s.schedule(callLatency, func() { handleReply(response, err) })
			})
		})
	}
	s.schedule(callLatency, control.openCalls[id])
}

func (s *simulation) commitWrites(leader *core.Leader, writes []core.Write) {
	if leader != s.control.leader {
		return
	}
	s.control.version++
	s.tally.writeCount += len(writes)
	for _, write := range writes {
		s.applyChange(write.Change)
	}
	s.callLeader(func(leader *core.Leader) {
		for _, write := range writes {
			leader.CompleteWrite(s.now, write, s.control.version)
		}
	})
}

func (s *simulation) applyChange(change any) {
	control := &s.control
	switch change := change.(type) {
	case core.AssignmentChange:
		stored := proto.CloneOf(change.Assignment)
		previous := control.assignments[stored.MeetingId]
		stored.Epoch, stored.OwnerEpoch = control.version, previous.GetOwnerEpoch()
		if change.IsOwnerChanged {
			stored.OwnerEpoch = control.version
		}
		s.checkAssignment(previous, stored)
		control.assignments[stored.MeetingId] = stored
	case core.MeetingDeletion:
		s.checkAssignment(control.assignments[change.MeetingID], &clusterpb.Assignment{MeetingId: change.MeetingID, Epoch: control.version})
		delete(control.assignments, change.MeetingID)
		delete(control.attendance, change.MeetingID)
	case core.NodeDeletion:
		delete(control.nodes, change.Incarnation)
		delete(control.unavailable, change.Incarnation)
		control.expired = slices.DeleteFunc(control.expired, func(incarnation uint64) bool { return incarnation == change.Incarnation })
	case provision.Transition:
		control.overflow[change.Zone] = change.State
	}
}

// storeMemberCount commits a roster's size and passes it to the leader.
func (s *simulation) storeMemberCount(target *meeting) {
	memberCount := len(target.members)
	s.schedule(commitLatency, func() {
		attendance, isKnown := s.control.attendance[target.id]
		if !isKnown {
			attendance.CreatedAt = s.now
		}
		attendance.SetMemberCount(s.now, memberCount)
		s.control.attendance[target.id] = attendance
		s.callLeader(func(leader *core.Leader) { leader.SetMemberCount(s.now, target.id, memberCount) })
	})
}

func (s *simulation) registerNode(registration *clusterpb.Node) {
	s.control.version++
	registration.Incarnation = s.control.version
	s.control.nodes[registration.Incarnation] = registration
	s.callLeader(func(leader *core.Leader) { leader.AddNode(registration) })
}

// detectFailures reports dead incarnations as unavailable, and as expired after expiryTime.
func (s *simulation) detectFailures(incarnations []uint64, expiryTime time.Duration) {
	s.schedule(suspicionTime, func() {
		for _, incarnation := range incarnations {
			s.control.unavailable[incarnation] = true
		}
		s.callLeader(func(leader *core.Leader) { leader.SetUnavailable(maps.Clone(s.control.unavailable)) })
	})
	s.schedule(expiryTime, func() {
		s.control.expired = append(s.control.expired, incarnations...)
		s.callLeader(func(leader *core.Leader) { leader.ExpireNodes(s.now, incarnations) })
	})
}
