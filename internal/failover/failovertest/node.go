package failovertest

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	registrationInterval = 300 * time.Millisecond
	loadReportInterval   = 500 * time.Millisecond
)

// node is a forwarder or gateway process. It holds its lease as package membership does.
type node struct {
	*process
	cluster     *cluster
	description *clusterpb.Node
	// requestID identifies the registration in progress.
	requestID uint64
	// session is nil while the node is not registered.
	session *session
	// witness belongs to one boot of a forwarder.
	witness *lease.Witness
	// bootVersion is the store's version at the start of this boot.
	bootVersion uint64
}

// session is the state of one incarnation.
type session struct {
	// shardCount is the one that a gateway knows.
	shardCount  int
	node        *node
	incarnation uint64
	holder      *lease.WitnessedHolder
	// assignments has the newest assignment that the node has seen of each meeting.
	assignments map[string]*clusterpb.Assignment
	// ownedMeetings and paths are used by gateways.
	paths         pathMonitor
	ownedMeetings []*ownedMeeting
}

func newNode(c *cluster, description *clusterpb.Node) *node {
	n := &node{cluster: c, description: description}
	n.process = c.newProcess(description.Zone, func() {
		n.endSession()
		n.witness, n.bootVersion = lease.NewWitness(n.readClock(), description.Name), c.store.version
		n.runPeriodically(registrationInterval, n.registerIfNeeded)
		n.runPeriodically(c.leaseConfig.GetNodeRenewalInterval(), n.renewLease)
		n.runPeriodically(loadReportInterval, n.reportLoad)
		if n.isGateway() {
			n.runPeriodically(gatewayTickInterval, n.advanceGateway)
		}
	})
	return n
}

func (n *node) isGateway() bool { return n.description.Role == clusterpb.NodeRole_NODE_ROLE_GATEWAY }

func (n *node) getLeaseDuration() time.Duration {
	if n.isGateway() {
		return n.cluster.leaseConfig.GetMaxNodeLeaseDuration()
	}
	return n.cluster.leaseConfig.NodeLeaseDuration
}

func (n *node) endSession() { n.session, n.requestID = nil, n.cluster.random.Uint64() }

// holdsLease is true also for a paused node, which may resume at any moment.
func (n *node) holdsLease() bool {
	return n.isRunning && n.session != nil && n.session.holder.HoldsLease(n.readClock())
}

// hasCrashed reports whether the process is down, or has restarted since it registered incarnation.
func (n *node) hasCrashed(incarnation uint64) bool {
	return !n.isRunning || incarnation <= n.bootVersion
}

func (n *node) registerIfNeeded() {
	if n.session != nil {
		return
	}
	requestID := n.requestID
	n.cluster.callLeader(n.process, func(current *term, reply replyFunc) {
		current.registerNode(n.description, requestID, func(incarnation uint64) {
			reply(func() {
				if n.session == nil && n.requestID == requestID {
					n.session = &session{
						node: n, incarnation: incarnation, holder: &lease.WitnessedHolder{Holder: lease.NewNodeHolder(n.zone, incarnation, n.getLeaseDuration())},
						assignments: map[string]*clusterpb.Assignment{}, paths: newPathMonitor(n.readClock()),
					}
					n.session.pollWitnesses()
				}
			})
		})
	})
}

func (n *node) renewLease() {
	if n.session == nil {
		return
	}
	request := n.session.holder.BuildRequest(n.readClock())
	if n.isGateway() {
		request.FailedPaths = n.session.listFailedPaths(request.SentAt)
	}
	for _, voter := range lease.ListControllers(n.zone) {
		n.cluster.requestLease(n.process, voter, request, n.handleLeaseResponse)
	}
	n.requestWitnessGrants(request.SentAt)
}

// reportLoad tells the leader, through one zone controller, that the node holds a lease. The model has no load figures.
func (n *node) reportLoad() {
	if !n.holdsLease() {
		return
	}
	c, incarnation := n.cluster, n.session.incarnation
	controller := c.controllers[chooseOne(c.random, lease.ListControllers(n.zone))]
	c.network.sendDatagram(n.process, controller.process, func() {
		for _, leader := range controller.supervisors {
			current := leader.term
			leader.reply(func() { current.update(func(time.Duration) { current.leader.ConfirmLease(incarnation) }) })
		}
	})
}

func (n *node) handleLeaseResponse(response lease.Message) {
	if n.session == nil {
		return
	}
	wasHolding := n.holdsLease()
	if n.session.holder.HandleResponse(response); n.session.holder.IsFenced() {
		n.endSession()
	} else if !wasHolding {
		n.cluster.checker.checkNode(n)
		n.reportLoad()
	}
}

// acceptAssignment stores assignment and returns true, unless the session has seen a newer one.
func (s *session) acceptAssignment(assignment *clusterpb.Assignment) bool {
	s.node.cluster.checker.checkObservedAssignment(assignment)
	if s.node.session != s || assignment.Epoch < s.assignments[assignment.MeetingId].GetEpoch() {
		return false
	}
	s.assignments[assignment.MeetingId] = assignment
	return true
}

// isForwarding reports whether a forwarder would send a meeting's packets while
// its lease is valid. A leaving forwarder stops as soon as it learns of the move.
func (s *session) isForwarding(meetingID string) bool {
	entry := findForwarder(s.assignments[meetingID], s.incarnation)
	return entry != nil && !entry.Leaving
}

func findForwarder(assignment *clusterpb.Assignment, incarnation uint64) *clusterpb.AssignedForwarder {
	for _, forwarder := range assignment.GetForwarders() {
		if forwarder.Node.Incarnation == incarnation {
			return forwarder
		}
	}
	return nil
}
