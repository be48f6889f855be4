package failovertest

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/lease"
)

const (
	controllerTickInterval = 20 * time.Millisecond
	peerRecoveryInterval   = 200 * time.Millisecond
)

// zoneController runs a lease.Controller as package zonecontroller does.
type zoneController struct {
	*process
	cluster *cluster
	id      lease.ControllerID
	leases  *lease.Controller
	// previousReport is that of the last tick.
	previousReport lease.Report
	// supervisors has one entry for each global controller that has sent a query.
	supervisors []*supervisor
}

type supervisor struct {
	term  *term
	round uint64
	reply replyFunc
}

func newZoneController(c *cluster, id lease.ControllerID) *zoneController {
	controller := &zoneController{cluster: c, id: id}
	controller.process = c.newProcess(id.Zone, func() {
		controller.leases = lease.NewController(controller.readClock(), c.leaseConfig, id, c.random.Uint64()|1)
		controller.previousReport, controller.supervisors = lease.Report{}, nil
		controller.runPeriodically(controllerTickInterval, controller.advanceClock)
		controller.runPeriodically(peerRecoveryInterval, controller.recoverFromPeers)
	})
	return controller
}

func (z *zoneController) advanceClock() {
	if request, isDue := z.leases.AdvanceClock(z.readClock()); isDue {
		for _, voter := range z.cluster.leaseConfig.ListZoneVoters() {
			z.cluster.requestLease(z.process, voter, request, func(response lease.Message) { z.leases.HandleMessage(z.readClock(), response) })
		}
	}
	report := z.leases.BuildReport(z.readClock())
	if report.HasOtherVotes(z.previousReport) {
		for _, leader := range z.supervisors {
			z.sendReport(leader, report)
		}
	}
	z.previousReport = report
}

// requestLease exchanges datagrams with a voter. handleResponse may run in a later boot of source.
func (c *cluster) requestLease(source *process, voterID lease.ControllerID, request lease.Message, handleResponse func(lease.Message)) {
	voter := c.controllers[voterID]
	c.network.sendDatagram(source, voter.process, func() {
		if response, hasResponse := voter.leases.HandleMessage(voter.readClock(), request); hasResponse {
			c.network.sendDatagram(voter.process, source, func() { handleResponse(response) })
		}
	})
}

func (z *zoneController) recoverFromPeers() {
	if z.leases.IsRecovered() {
		return
	}
	for _, peerID := range z.leases.ListRecoveryPeers() {
		peer := z.cluster.controllers[peerID]
		z.cluster.network.call(z.process, peer.process, func(reply replyFunc) {
			state := peer.leases.GetPeerState()
			reply(func() { z.leases.ApplyPeerState(z.readClock(), peerID, state) })
		})
	}
}

func (z *zoneController) handleQuery(source *term, query failover.Query, reply replyFunc) {
	if query.View != nil {
		z.leases.ApplyView(z.readClock(), *query.View, query.RecoveredBootID)
	}
	z.leases.RecordLeaderQuery(z.readClock())
	leader := z.findSupervisor(source.replica)
	if leader.term != source || query.Round > leader.round {
		*leader = supervisor{term: source, round: query.Round, reply: reply}
	}
	z.sendReport(leader, z.leases.BuildReport(z.readClock()))
}

func (z *zoneController) findSupervisor(replica *globalController) *supervisor {
	for _, leader := range z.supervisors {
		if leader.term.replica == replica {
			return leader
		}
	}
	z.supervisors = append(z.supervisors, &supervisor{})
	return z.supervisors[len(z.supervisors)-1]
}

func (z *zoneController) sendReport(leader *supervisor, report lease.Report) {
	destination, round := leader.term, leader.round
	leader.reply(func() {
		destination.update(func(now time.Duration) { destination.failover.HandleReport(now, z.id, round, report) })
	})
}
