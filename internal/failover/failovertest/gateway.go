package failovertest

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const gatewayTickInterval = 250 * time.Millisecond

// ownedMeeting is a meeting under one owner epoch of one gateway.
type ownedMeeting struct {
	session    *session
	id         string
	ownerEpoch uint64
	// roster is nil until the stored roster has been read, and after isDeposed is set.
	roster    *roster.Roster
	isDeposed bool
	// connections has the last poll of each connected client.
	connections map[roster.Origin]time.Duration
}

// advanceGateway repeats everything that a lost message may have left undone.
func (n *node) advanceGateway() {
	s := n.session
	if s == nil {
		return
	}
	s.probePeers()
	n.cluster.callLeader(n.process, func(current *term, reply replyFunc) {
		assignments, probeTargets := current.leader.ListOwnedAssignments(s.incarnation), current.probeTargets
		reply(func() {
			s.paths.leaderAnsweredAt, s.paths.probeTargets = n.readClock(), probeTargets
			for _, assignment := range assignments {
				s.applyAssignment(assignment)
			}
		})
	})
	for _, meeting := range s.ownedMeetings {
		meeting.commandForwarders()
		if meeting.roster == nil {
			meeting.loadRoster()
			continue
		}
		for origin, polledAt := range meeting.connections {
			if n.readClock()-polledAt > clientTimeout {
				delete(meeting.connections, origin)
				meeting.roster.Disconnect(n.readClock(), origin)
			}
		}
		answerRequests(meeting.roster.Tick(n.readClock(), 0))
		meeting.commitRoster()
	}
}

func (s *session) findOwnedMeeting(meetingID string) *ownedMeeting {
	if index := slices.IndexFunc(s.ownedMeetings, func(meeting *ownedMeeting) bool { return meeting.id == meetingID }); index >= 0 {
		return s.ownedMeetings[index]
	}
	return nil
}

// applyAssignment starts or ends a gateway's ownership.
func (s *session) applyAssignment(assignment *clusterpb.Assignment) {
	previousOwnerEpoch := s.assignments[assignment.MeetingId].GetOwnerEpoch()
	if !s.acceptAssignment(assignment) || assignment.OwnerEpoch == previousOwnerEpoch {
		return
	}
	if previous := s.findOwnedMeeting(assignment.MeetingId); previous != nil {
		previous.endOwnership()
	}
	if assignment.Owner.Incarnation == s.incarnation {
		meeting := &ownedMeeting{session: s, id: assignment.MeetingId, ownerEpoch: assignment.OwnerEpoch, connections: map[roster.Origin]time.Duration{}}
		s.ownedMeetings = append(s.ownedMeetings, meeting)
		meeting.loadRoster()
	}
}

func (m *ownedMeeting) endOwnership() {
	m.isDeposed, m.roster = true, nil
	m.session.ownedMeetings = slices.DeleteFunc(slices.Clone(m.session.ownedMeetings), func(other *ownedMeeting) bool { return other == m })
}

// commandForwarders sends the assignment to its forwarders, and confirms those that have stopped.
func (m *ownedMeeting) commandForwarders() {
	gateway, assignment := m.session.node, m.session.assignments[m.id]
	c := gateway.cluster
	for _, entry := range assignment.Forwarders {
		m.session.callForwarder(lease.PathControl, entry.Node, func(forwarder *node, reply replyFunc) {
			if forwarder.session == nil || forwarder.session.incarnation != entry.Node.Incarnation || !forwarder.session.acceptAssignment(assignment) {
				return
			}
			c.checker.checkNode(forwarder)
			if entry.Leaving {
				reply(func() { m.confirmStopped(entry.Node.Incarnation, assignment.Epoch) })
			}
		})
	}
}

func (m *ownedMeeting) confirmStopped(incarnation, epoch uint64) {
	gateway := m.session.node
	request := &clusterpb.ConfirmStoppedRequest{MeetingId: m.id, Epoch: epoch, OwnerEpoch: m.ownerEpoch, ForwarderIncarnation: incarnation}
	gateway.cluster.callLeader(gateway.process, func(current *term, _ replyFunc) {
		current.leader.ConfirmStopped(current.replica.readClock(), request, func(*clusterpb.AssignmentResponse, error) {})
	})
}

func (m *ownedMeeting) loadRoster() {
	gateway := m.session.node
	store := gateway.cluster.store
	m.session.callShard(m.id, func(_ *group, reply replyFunc) {
		state := store.rosters[m.id]
		reply(func() {
			if m.roster == nil && !m.isDeposed {
				m.roster = roster.New(state, roster.Options{}, gateway.readClock())
			}
		})
	})
}

// commitRoster starts the next commit. A timed-out attempt may still apply later.
func (m *ownedMeeting) commitRoster() {
	gateway := m.session.node
	commit := m.roster.BeginCommit(time.UnixMilli(gateway.readClock().Milliseconds()))
	if commit == nil {
		return
	}
	isResolved := false
	resolve := func(status roster.CommitStatus, version uint64) {
		if isResolved || m.isDeposed {
			return
		}
		isResolved = true
		answerRequests(m.roster.FinishCommit(gateway.readClock(), status, version).Outcomes)
		if status == roster.StatusOwnerChanged {
			m.endOwnership()
		} else {
			m.commitRoster()
		}
	}
	m.session.callShard(m.id, func(target *group, reply replyFunc) {
		status, version := gateway.cluster.store.commitRoster(target, m.id, m.ownerEpoch, commit)
		reply(func() { resolve(status, version) })
	})
	gateway.runAfter(storeTimeout, func() { resolve(roster.StatusUnknown, 0) })
}

// answerRequests passes each outcome to the function in its request's Tag.
func answerRequests(outcomes []roster.Outcome) {
	for _, outcome := range outcomes {
		outcome.Request.Tag.(func(roster.Outcome))(outcome)
	}
}

// findServedMeeting returns a meeting for which the gateway serves clients, or nil.
func (n *node) findServedMeeting(meetingID string) *ownedMeeting {
	if n.holdsLease() {
		if meeting := n.session.findOwnedMeeting(meetingID); meeting != nil && meeting.roster != nil {
			return meeting
		}
	}
	return nil
}

// resolveOwner asks the global leader for a meeting's owner, which creates the meeting if necessary.
func (n *node) resolveOwner(meetingID string, respond func(owner *node)) {
	if !n.holdsLease() {
		return
	}
	request := &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, GatewayIncarnation: n.session.incarnation, SlotLayers: []uint32{2}}
	// Half of the reconnecting clients report silence, whether or not their forwarder works.
	if forwarders := n.cluster.store.assignments[meetingID].GetForwarders(); len(forwarders) > 0 && n.cluster.random.IntN(2) == 0 {
		request.SilentForwarder = chooseOne(n.cluster.random, forwarders).Node.Incarnation
	}
	n.cluster.callLeader(n.process, func(current *term, reply replyFunc) {
		current.leader.ResolveMeeting(current.replica.readClock(), request, func(response *clusterpb.AssignmentResponse, _ error) {
			if assignment := response.GetAssignment(); assignment != nil {
				n.cluster.checker.checkObservedAssignment(assignment)
				reply(func() { respond(n.cluster.findNode(assignment.Owner)) })
			}
		})
	})
}

func (m *ownedMeeting) submitRequest(request roster.Request, respond func(roster.Outcome)) {
	request.Tag = respond
	if request.Join != nil {
		request.Join = &roster.Join{Member: request.Join.Member}
		request.Join.Member.Index = m.roster.ReserveIndex()
	}
	if err := m.roster.Submit(m.session.node.readClock(), &request); err != nil {
		respond(roster.Outcome{Request: &request, Err: err})
	}
	m.commitRoster()
}
