package zonecontroller

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// maxPendingLoadCount bounds the memory for a leader that has stopped reading.
// It holds several seconds of a full zone's reports; the oldest are dropped.
const maxPendingLoadCount = 4096

// supervisor is the stream of one global controller that believes it leads.
// A deposed leader is harmless: it can send only committed views.
type supervisor struct {
	// wakeup signals that needsReport or loads has changed.
	wakeup chan struct{}
	// zoneController.mutex guards the fields below.
	round       uint64
	needsReport bool
	loads       []*clusterpb.NodeLoad
}

func (s *supervisor) wakeSender() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// Supervise implements clusterpb.ZoneControllerServer.
func (c *zoneController) Supervise(stream clusterpb.ZoneController_SuperviseServer) error {
	if err := clusternet.RequireCallerRole(stream.Context(), pki.RoleGlobalController); err != nil {
		return err
	}
	firstQuery, err := stream.Recv()
	if err != nil {
		return err
	}
	if name := firstQuery.GetControllerName(); name != c.self.Name {
		return status.Errorf(codes.FailedPrecondition, "controller_name is %q; expected %q", name, c.self.Name)
	}
	leader := &supervisor{wakeup: make(chan struct{}, 1)}
	c.mutex.Lock()
	c.supervisors[leader] = true
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.supervisors, leader)
	}()
	// The receiver ends when this handler returns, which cancels the stream.
	receiveErrors := make(chan error, 1)
	go func() { receiveErrors <- c.receiveQueries(stream, leader, firstQuery) }()
	for {
		select {
		case err := <-receiveErrors:
			return err
		case <-leader.wakeup:
			if err := stream.Send(c.buildResponse(leader)); err != nil {
				return err
			}
		}
	}
}

func (c *zoneController) receiveQueries(stream clusterpb.ZoneController_SuperviseServer, leader *supervisor, request *clusterpb.SuperviseRequest) (err error) {
	for ; err == nil; request, err = stream.Recv() {
		c.mutex.Lock()
		if err := c.applyTopology(request.GetTopology(), c.leases.ApplyConfig); err != nil {
			c.mutex.Unlock()
			return err
		}
		if request.GetView() != nil {
			c.leases.ApplyView(clock.ReadBootTime(), leasewire.DecodeView(request.GetView()), request.GetRecoveredBootId())
		}
		c.leases.RecordLeaderQuery(clock.ReadBootTime())
		leader.round, leader.needsReport = request.GetRound(), true
		c.mutex.Unlock()
		leader.wakeSender()
	}
	return err
}

func (c *zoneController) buildResponse(leader *supervisor) *clusterpb.SuperviseResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &clusterpb.SuperviseResponse{Round: leader.round, Loads: leader.loads}
	if leader.needsReport {
		response.Report = leasewire.EncodeReport(c.leases.BuildReport(clock.ReadBootTime()))
	}
	leader.loads, leader.needsReport = nil, false
	return response
}

// notifySupervisors requires that c.mutex is held.
func (c *zoneController) notifySupervisors(hasNewVotes bool, loads []*clusterpb.NodeLoad) {
	if !hasNewVotes && len(loads) == 0 {
		return
	}
	for leader := range c.supervisors {
		leader.needsReport = leader.needsReport || hasNewVotes
		leader.loads = append(leader.loads, loads...)
		leader.loads = leader.loads[max(0, len(leader.loads)-maxPendingLoadCount):]
		leader.wakeSender()
	}
}
