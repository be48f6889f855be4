package forwarder

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
)

const (
	drainPollInterval = 100 * time.Millisecond
	// unleasedDrainTimeout ends a drain that cannot finish: without a lease no media flows, and failover takes over.
	unleasedDrainTimeout = 2 * time.Second
)

func (f *forwarder) createMembership(sockets *ports) {
	controlAddress, relayAddress := sockets.control.Addr().String(), sockets.relay.GetAddress().String()
	f.relief = make(reliefRequester, 1)
	f.Membership = membership.New(f.environment, membership.Options{
		Registration: &clusterpb.RegisterNodeRequest{Node: f.BuildRegistration(f.environment.Name, f.environment.Zone, controlAddress, relayAddress)},
		HasProgress:  f.HasProgress,
		CollectLoad:  f.collectLoad,
		OnEvent:      f.handleMembershipEvent,
		RelaySocket:  sockets.relay,
	})
}

func (f *forwarder) collectLoad() *clusterpb.LoadReport {
	load := f.CollectLoad()
	f.relief.offerLoad(load)
	return &clusterpb.LoadReport{Forwarder: load}
}

func (f *forwarder) handleOverload() {
	f.RequestLoadReport()
	f.collections.requestDeferral()
}

func (f *forwarder) handleMembershipEvent(event membership.Event) {
	switch event.Kind {
	case membership.Registered:
		f.StartIncarnation(event.Incarnation)
	case membership.Fenced:
		f.registry.endIncarnation()
	case membership.Acquired, membership.Expired:
		f.environment.SetStatus(node.Status{Ready: event.Kind == membership.Acquired, Reason: "neither the zone controllers nor the witnesses grant a lease"})
	}
}

// drainMeetings asks the global controller to move every meeting away, and waits until it has.
func (f *forwarder) drainMeetings(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	f.StartDraining()
	f.RequestLoadReport()
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()

	isRequested, lastLeasedTime := false, time.Now()
	for {
		if incarnation := f.GetIncarnation(); !isRequested && incarnation != 0 {
			isRequested = f.requestDrain(ctx, incarnation) == nil
		}
		if f.HoldsLease() {
			lastLeasedTime = time.Now()
		}
		meetingCount := f.CountMeetings()
		if meetingCount == 0 {
			return
		}
		if ctx.Err() != nil || time.Since(lastLeasedTime) > unleasedDrainTimeout {
			f.environment.Logger.Warn("stopping before every meeting has moved", "meeting_count", meetingCount)
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (f *forwarder) requestDrain(ctx context.Context, incarnation uint64) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	controller := clusterpb.NewGlobalControllerClient(f.environment.GlobalLeader)
	_, err := controller.DrainIncarnation(ctx, &clusterpb.DrainIncarnationRequest{Incarnation: incarnation})
	return err
}

// ignoreServerStopped hides the error of a gRPC server that was stopped before it began to serve.
func ignoreServerStopped(err error) error {
	if errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}
