package zonecontroller

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	peerRetryInterval  = 200 * time.Millisecond
	peerRequestTimeout = 2 * time.Second
)

// GetFences implements clusterpb.ZoneControllerServer.
func (c *zoneController) GetFences(ctx context.Context, _ *clusterpb.GetFencesRequest) (*clusterpb.GetFencesResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleZoneController, pki.RoleOperator); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.leases.GetPeerState()
	return &clusterpb.GetFencesResponse{
		View: leasewire.EncodeView(state.View), HasNodeFences: state.HasNodeFences, HasZoneFences: state.HasZoneFences,
		Topology: c.topology.EncodeRecord(), Zone: c.environment.Zone, ControllerIndex: int32(c.findOwnIndex(c.topology)),
	}, nil
}

// recoverFromPeers polls the other controllers until this one has recovered its
// fences, from them or from the global leader, or until ctx is canceled.
func (c *zoneController) recoverFromPeers(ctx context.Context) error {
	return node.RunPerTopology(ctx, c.environment, c.listRecoveryAddresses, func(ctx context.Context, addresses []string) error {
		var group errgroup.Group
		for _, address := range addresses {
			group.Go(func() error { return c.pollPeer(ctx, address) })
		}
		return group.Wait()
	})
}

func (c *zoneController) listRecoveryAddresses() (addresses []string) {
	for _, zone := range c.environment.GetTopology().Zones {
		for _, controller := range zone.Controllers {
			if controller != c.self && (zone.Role == config.ZoneRoleHome || zone.Name == c.environment.Zone) {
				addresses = append(addresses, controller.Address)
			}
		}
	}
	return addresses
}

func (c *zoneController) pollPeer(ctx context.Context, address string) error {
	connection, err := c.environment.Network.Dial(address, pki.RoleZoneController)
	if err != nil {
		return fmt.Errorf("dial zone controller %s: %w", address, err)
	}
	defer connection.Close()
	client := clusterpb.NewZoneControllerClient(connection)
	for !c.requestFences(ctx, client) {
		if !clock.Sleep(ctx, peerRetryInterval) {
			return nil
		}
	}
	return nil
}

// requestFences merges the state of peer, if it answers, and reports whether
// this controller has recovered.
func (c *zoneController) requestFences(ctx context.Context, client clusterpb.ZoneControllerClient) bool {
	ctx, cancel := context.WithTimeout(ctx, peerRequestTimeout)
	defer cancel()
	response, err := client.GetFences(ctx, &clusterpb.GetFencesRequest{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	topology, decodeErr := config.DecodeTopology(response.GetTopology())
	if err == nil && decodeErr == nil && c.applyTopology(response.GetTopology(), c.leases.ApplyPeerConfig) == nil {
		peer := lease.ControllerID{Zone: response.GetZone(), Index: int(response.GetControllerIndex())}
		c.leases.ApplyPeerState(clock.ReadBootTime(), peer, lease.PeerState{
			ConfigVersion: topology.VoterVersion,
			View:          leasewire.DecodeView(response.GetView()), HasNodeFences: response.GetHasNodeFences(), HasZoneFences: response.GetHasZoneFences(),
		})
	}
	return c.leases.IsRecovered()
}
