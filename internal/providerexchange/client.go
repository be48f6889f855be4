package providerexchange

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

// fleetTotalsLifetime is how long the zone controller's last answer is used.
const fleetTotalsLifetime = 700 * time.Millisecond

// Client is a forwarder's end of the exchange. Its methods are safe for concurrent use.
type Client struct {
	networks    *providergroup.Networks
	source      string
	environment *node.Environment
	activity    activity

	mutex       sync.Mutex
	loops       providergroup.Table
	fleetTotals providergroup.Totals
	fleetExpiry time.Duration
}

// NewClient reads the configured network table and returns the client of the forwarder environment.
func NewClient(environment *node.Environment) (*Client, error) {
	networks, err := loadNetworks(environment)
	if err != nil {
		return nil, err
	}
	return &Client{networks: networks, source: rand.Text(), environment: environment, activity: newActivity()}, nil
}

func loadNetworks(environment *node.Environment) (*providergroup.Networks, error) {
	path := environment.Config.Forwarder.ProviderNetworksFile
	if path == "" {
		return &providergroup.Networks{}, nil
	}
	content, err := textfile.Read(environment.Config.ResolvePath(path))
	if err != nil {
		return nil, fmt.Errorf("forwarder.provider_networks_file: %w", err)
	}
	networks, err := providergroup.ParseNetworks(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("forwarder.provider_networks_file %s: %w", path, err)
	}
	return networks, nil
}

func newPeers(environment *node.Environment, controllers []config.ZoneController) (peers []*peer) {
	for _, controller := range controllers {
		peers = append(peers, &peer{network: environment.Network, address: controller.Address})
	}
	return peers
}

// runWithPeers calls run again whenever the result of listControllers changes, until ctx ends.
func runWithPeers(ctx context.Context, environment *node.Environment, listControllers func() []config.ZoneController, run func(context.Context, []*peer)) {
	_ = node.RunPerTopology(ctx, environment, listControllers, func(ctx context.Context, controllers []config.ZoneController) error {
		if peers := newPeers(environment, controllers); len(peers) > 0 {
			defer closePeers(peers)
			run(ctx, peers)
		}
		<-ctx.Done()
		return nil
	})
}

func listZoneControllers(environment *node.Environment) []config.ZoneController {
	return environment.GetTopology().ListControllersOfZone(environment.Zone)
}

// FindKey returns the provider group of a client address.
func (c *Client) FindKey(address netip.Addr) providergroup.Key { return c.networks.FindKey(address) }

// ExchangeSummaries publishes the summaries of one event loop and returns the latest totals, which
// the caller must not modify. It does not wait for the network.
func (c *Client) ExchangeSummaries(loopIndex int, summaries []providergroup.Summary) providergroup.Totals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.ReadBootTime()
	c.loops.Replace(now, strconv.Itoa(loopIndex), summaries)
	if len(summaries) == 0 {
		return nil
	}
	c.activity.signal()
	if now < c.fleetExpiry {
		return c.fleetTotals
	}
	return c.loops.SumTotals(now)
}

// Run exchanges the loops' summaries with a zone controller until ctx ends.
func (c *Client) Run(ctx context.Context) {
	runWithPeers(ctx, c.environment, func() []config.ZoneController { return listZoneControllers(c.environment) }, c.exchangeWithControllers)
}

// exchangeWithControllers uses controllers in order, so that one of them has all forwarders.
func (c *Client) exchangeWithControllers(ctx context.Context, controllers []*peer) {
	controllerIndex := 0
	c.activity.runWhileSignaled(ctx, func() {
		c.mutex.Lock()
		local := c.loops.SumTotals(clock.ReadBootTime())
		c.mutex.Unlock()
		summaries, err := controllers[controllerIndex].exchangeSummaries(ctx, c.source, local)
		if err != nil {
			controllerIndex = (controllerIndex + 1) % len(controllers)
			return
		}
		totals := providergroup.Totals{}
		totals.Add(summaries)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.fleetTotals, c.fleetExpiry = totals, clock.ReadBootTime()+fleetTotalsLifetime
	})
}
