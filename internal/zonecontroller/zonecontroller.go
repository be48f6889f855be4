// Package zonecontroller runs one of a zone's three controllers. It votes on
// leases, detects failed nodes, confirms fences and passes load reports on to
// the global leader. It has no disk and serves no clients.
package zonecontroller

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/providerexchange"
)

// tickInterval bounds the delay of a grant and of a suspicion.
const tickInterval = 10 * time.Millisecond

// Options configures Run. The topology holds all settings of this role.
type Options struct{}

type zoneController struct {
	clusterpb.UnimplementedZoneControllerServer
	environment *node.Environment
	self        config.ZoneController
	receiver    *leasewire.Receiver
	sender      *leasewire.Sender
	metrics     *metrics

	// mutex guards the fields below. The clock is read while it is held, so that
	// the state machine never sees time decrease.
	mutex  sync.Mutex
	leases *lease.Controller
	// topology is the one under which leases votes. It can be older than the environment's.
	topology    *config.StoredTopology
	loads       *loadQueue
	supervisors map[*supervisor]bool
}

// Run serves as the zone controller that environment names, until ctx is canceled.
func Run(ctx context.Context, environment *node.Environment, _ Options) error {
	self, zone := environment.Config.FindZoneController(environment.Name)
	if zone == nil {
		return fmt.Errorf("the cluster file has no zone controller with the name %q", environment.Name)
	}
	id, address := lease.ControllerID{Zone: zone.Name, Index: slices.Index(zone.Controllers, *self)}, config.ParseAddress(self.Address)
	// Binding comes before the boot time is read: it proves that the previous boot has ended.
	socket, err := environment.Network.ListenPolled(address.Port())
	if err != nil {
		return fmt.Errorf("listen for leases at %s: %w", address, err)
	}
	defer socket.Close()
	listener, err := environment.Network.Listen(address.String())
	if err != nil {
		return fmt.Errorf("listen for gRPC at %s: %w", address, err)
	}
	controller := &zoneController{
		environment: environment,
		self:        *self,
		topology:    &config.StoredTopology{Topology: environment.Config.Topology},
		receiver:    leasewire.NewReceiver(environment, socket),
		sender:      leasewire.NewSender(environment, socket),
		metrics:     newMetrics(environment.Metrics),
		leases:      lease.NewController(clock.ReadBootTime(), environment.Config.GetLeaseConfig(), id, generateBootID()),
		loads:       newLoadQueue(),
		supervisors: map[*supervisor]bool{},
	}
	server := environment.Network.NewServer(pki.RoleGlobalController, pki.RoleZoneController, pki.RoleForwarder, pki.RoleOperator, pki.RoleGateway)
	clusterpb.RegisterZoneControllerServer(server, controller)
	environment.RegisterTopologySource(server)
	providers := providerexchange.NewServer(environment)
	clusterpb.RegisterProviderGroupsServer(server, providers)

	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { return controller.recoverFromPeers(groupContext) })
	group.Go(func() error { return controller.detectRemoval(groupContext) })
	group.Go(func() error { providers.Run(groupContext); return nil })
	controller.runClock(groupContext)
	server.Stop()
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// generateBootID returns a random nonzero number.
func generateBootID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	return binary.BigEndian.Uint64(random[:]) | 1
}

// runClock answers datagrams, renews the zone lease, and publishes suspicions, loads and the
// node's status, until ctx is canceled.
func (c *zoneController) runClock(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var previous lease.Report
	var previousStatus node.Status
	for {
		c.answerDatagrams()
		c.mutex.Lock()
		now := clock.ReadBootTime()
		request, isDue := c.leases.AdvanceClock(now)
		report := c.leases.BuildReport(now)
		reason := c.findUnreadyReason(now, report)
		var zoneVoters []netip.AddrPort
		if isDue {
			zoneVoters = c.listZoneVoterAddresses()
		}
		c.notifySupervisors(report.HasOtherVotes(previous), c.loads.takeDue(now, c.environment.Network.Emulation.GetLoadReportDelay()))
		c.metrics.observeReport(report, c.leases.GetSuspicionTimeout())
		c.mutex.Unlock()

		if isDue {
			c.sender.SendMessage(request, zoneVoters...)
		}
		if report.CanGrant != previous.CanGrant {
			c.environment.Logger.Info("voting state changed", "can_grant", report.CanGrant, "is_recovered", report.IsRecovered)
		}
		if status := (node.Status{Ready: reason == "", Reason: reason}); status != previousStatus {
			c.environment.Logger.Info("readiness changed", "is_ready", status.Ready, "reason", reason)
			c.environment.SetStatus(status)
			previousStatus = status
		}
		previous = report
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
