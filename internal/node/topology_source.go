package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// probeTimeout includes the handshake with a controller in another zone.
const probeTimeout = 2 * time.Second

// RegisterTopologySource makes a controller's server tell its readiness and topology to every caller that it accepts.
func (e *Environment) RegisterTopologySource(server *grpc.Server) {
	clusterpb.RegisterTopologySourceServer(server, topologySource{environment: e})
}

type topologySource struct {
	clusterpb.UnimplementedTopologySourceServer
	environment *Environment
}

func (s topologySource) GetControllerStatus(context.Context, *clusterpb.GetControllerStatusRequest) (*clusterpb.ControllerStatus, error) {
	response := &clusterpb.ControllerStatus{Name: s.environment.Name, Topology: s.environment.GetTopology().EncodeRecord()}
	if err := s.environment.checkReadiness(); err != nil {
		response.UnreadyReason = err.Error()
	}
	return response, nil
}

func (s topologySource) WaitForTopology(ctx context.Context, request *clusterpb.WaitForTopologyRequest) (*clusterpb.TopologyRecord, error) {
	for {
		topology, replaced := s.environment.WatchTopology()
		if topology.Version > request.GetKnownVersion() {
			return topology.EncodeRecord(), nil
		}
		select {
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		case <-replaced:
		}
	}
}

// ControllerStatuses has, by address, the status of each controller that answered.
type ControllerStatuses map[string]*clusterpb.ControllerStatus

// ProbeControllers asks every global controller and zone controller of topology for its status.
func (e *Environment) ProbeControllers(ctx context.Context, topology *config.Topology) ControllerStatuses {
	rolesByAddress := map[string]pki.Role{}
	for _, controller := range topology.GlobalControllers {
		rolesByAddress[controller.Address] = pki.RoleGlobalController
	}
	for _, controller := range topology.ListZoneControllers() {
		rolesByAddress[controller.Address] = pki.RoleZoneController
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	statuses := ControllerStatuses{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for address, role := range rolesByAddress {
		probes.Go(func() {
			connection, err := e.Network.Dial(address, role)
			if err != nil {
				return
			}
			defer connection.Close()
			if response, err := clusterpb.NewTopologySourceClient(connection).GetControllerStatus(ctx, &clusterpb.GetControllerStatusRequest{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[address] = response
			}
		})
	}
	probes.Wait()
	return statuses
}

// CheckResponsive returns an error unless the process at address answered with name.
func (s ControllerStatuses) CheckResponsive(name, address string) error {
	switch response := s[address]; {
	case response == nil:
		return fmt.Errorf("%s at %s does not answer", name, address)
	case response.Name != name:
		return fmt.Errorf("the controller at %s is %s; expected %s", address, response.Name, name)
	}
	return nil
}

// CheckReady is CheckResponsive for a controller that must also be ready.
func (s ControllerStatuses) CheckReady(name, address string) error {
	if err := s.CheckResponsive(name, address); err != nil || s[address].UnreadyReason == "" {
		return err
	}
	return errors.New(name + ": " + s[address].UnreadyReason)
}

// findNewestTopology returns nil if no controller has a stored topology.
func (s ControllerStatuses) findNewestTopology() (newest *clusterpb.TopologyRecord) {
	for _, response := range s {
		if response.GetTopology().GetVersion() > newest.GetVersion() {
			newest = response.GetTopology()
		}
	}
	return newest
}

// CheckStopped returns an error if one of controllers answers. The absence of an answer proves nothing.
func (e *Environment) CheckStopped(ctx context.Context, controllers []config.ZoneController) error {
	statuses := e.ProbeControllers(ctx, &config.Topology{Zones: []config.Zone{{Controllers: controllers}}})
	for _, controller := range controllers {
		if statuses.CheckResponsive(controller.Name, controller.Address) == nil {
			return fmt.Errorf("zone controller %v is running, and cannot be declared lost", controller)
		}
	}
	return nil
}

// FindZoneControllerTopology returns the newest topology of the zone controllers in the cluster file, or nil.
// It leads to the global controllers if the file has none of the running ones.
func (e *Environment) FindZoneControllerTopology(ctx context.Context) *clusterpb.TopologyRecord {
	return e.ProbeControllers(ctx, &config.Topology{Zones: e.Config.Zones}).findNewestTopology()
}

// DiscoverTopology adopts the result of FindZoneControllerTopology. A connection to a global controller
// is no reason to omit it, because a removed one accepts connections too.
func (e *Environment) DiscoverTopology(ctx context.Context) error {
	return e.AdoptTopology(e.FindZoneControllerTopology(ctx))
}
