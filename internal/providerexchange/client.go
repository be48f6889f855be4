package providerexchange

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/node"
)

// fleetTotalsLifetime is how long the zone controller's last answer is used.
const fleetTotalsLifetime = 700 * time.Millisecond

// Client is a forwarder's end of the exchange. Its methods are safe for concurrent use.
type Client struct {
	networks *providergroup.Networks
	source   string
	// controllers are the zone's. They are used in order, so that one of them has all forwarders.
	controllers []*peer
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
	return &Client{networks: networks, source: rand.Text(), controllers: listZoneControllers(environment), activity: newActivity()}, nil
}

func loadNetworks(environment *node.Environment) (*providergroup.Networks, error) {
	path := environment.Config.Forwarder.ProviderNetworksFile
	if path == "" {
		return &providergroup.Networks{}, nil
	}
	file, err := os.Open(environment.Config.ResolvePath(path))
	if err != nil {
		return nil, fmt.Errorf("forwarder.provider_networks_file: %w", err)
	}
	defer file.Close()
	networks, err := providergroup.ParseNetworks(file)
	if err != nil {
		return nil, fmt.Errorf("forwarder.provider_networks_file %s: %w", path, err)
	}
	return networks, nil
}

func listZoneControllers(environment *node.Environment) []*peer {
	var controllers []*peer
	if zone := environment.Config.FindZone(environment.Zone); zone != nil {
		for index := range zone.Controllers {
			address := environment.Config.GetControllerAddress(lease.ControllerID{Zone: zone.Name, Index: index})
			controllers = append(controllers, &peer{network: environment.Network, address: address.String()})
		}
	}
	return controllers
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
	if len(c.controllers) == 0 {
		return
	}
	defer closePeers(c.controllers)
	controllerIndex := 0
	c.activity.runWhileSignaled(ctx, func() {
		c.mutex.Lock()
		local := c.loops.SumTotals(clock.ReadBootTime())
		c.mutex.Unlock()
		summaries, err := c.controllers[controllerIndex].exchangeSummaries(ctx, c.source, local)
		if err != nil {
			controllerIndex = (controllerIndex + 1) % len(c.controllers)
			return
		}
		totals := providergroup.Totals{}
		totals.Add(summaries)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.fleetTotals, c.fleetExpiry = totals, clock.ReadBootTime()+fleetTotalsLifetime
	})
}
