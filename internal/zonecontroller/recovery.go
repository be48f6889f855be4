package zonecontroller

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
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
	}, nil
}

// recoverFromPeers polls the other controllers until this one has recovered its
// fences, from them or from the global leader, or until ctx is canceled.
func (c *zoneController) recoverFromPeers(ctx context.Context) error {
	c.mutex.Lock()
	peers := c.leases.ListRecoveryPeers()
	c.mutex.Unlock()
	var group errgroup.Group
	for _, peer := range peers {
		group.Go(func() error { return c.pollPeer(ctx, peer) })
	}
	return group.Wait()
}

func (c *zoneController) pollPeer(ctx context.Context, peer lease.ControllerID) error {
	address := c.environment.Config.GetControllerAddress(peer).String()
	connection, err := c.environment.Network.Dial(address, pki.RoleZoneController)
	if err != nil {
		return fmt.Errorf("dial zone controller %s: %w", address, err)
	}
	defer connection.Close()
	client := clusterpb.NewZoneControllerClient(connection)
	for !c.requestFences(ctx, peer, client) {
		if !clock.Sleep(ctx, peerRetryInterval) {
			return nil
		}
	}
	return nil
}

// requestFences merges the state of peer, if it answers, and reports whether
// this controller has recovered.
func (c *zoneController) requestFences(ctx context.Context, peer lease.ControllerID, client clusterpb.ZoneControllerClient) bool {
	ctx, cancel := context.WithTimeout(ctx, peerRequestTimeout)
	defer cancel()
	response, err := client.GetFences(ctx, &clusterpb.GetFencesRequest{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.leases.ApplyPeerState(clock.ReadBootTime(), peer, lease.PeerState{
			View: leasewire.DecodeView(response.GetView()), HasNodeFences: response.GetHasNodeFences(), HasZoneFences: response.GetHasZoneFences(),
		})
	}
	return c.leases.IsRecovered()
}
