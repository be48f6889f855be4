package providerexchange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/node"
)

// GroupStatus describes one congested or limited provider group, summed over the fleet.
type GroupStatus struct {
	// Name comes from the network table, or is an address prefix.
	Name                 string `json:"name"`
	CongestedViewerCount uint32 `json:"congested_viewer_count"`
	LimitedViewerCount   uint32 `json:"limited_viewer_count"`
	// FairShareKbps is the mean share of a limited viewer.
	FairShareKbps uint64 `json:"fair_share_kbps"`
}

// Monitor reads the fleet's totals for an operator. It is safe for concurrent use.
type Monitor struct {
	networks    *providergroup.Networks
	environment *node.Environment

	mutex sync.Mutex
	// controllers has every address that the monitor has used.
	controllers []*peer
}

// NewMonitor returns the monitor of the gateway environment. Without the network table, which only
// forwarders require, its groups are named by their keys.
func NewMonitor(environment *node.Environment) *Monitor {
	networks, err := loadNetworks(environment)
	if err != nil {
		environment.Logger.Warn("provider groups have no names", "error", err)
		networks = &providergroup.Networks{}
	}
	return &Monitor{networks: networks, environment: environment}
}

// ListGroups asks the zone's controllers in turn, and returns the largest group first.
func (m *Monitor) ListGroups(ctx context.Context) ([]GroupStatus, error) {
	var failure error
	for _, controller := range listZoneControllers(m.environment) {
		totals, err := m.readTotals(ctx, controller.Address)
		if err != nil {
			failure = errors.Join(failure, err)
			continue
		}
		groups := make([]GroupStatus, len(totals))
		for index, total := range totals {
			groups[index] = GroupStatus{m.networks.DescribeKey(total.Key), total.CongestedCount, total.LimitedCount, total.ShareSumKbps / uint64(max(1, total.LimitedCount))}
		}
		slices.SortFunc(groups, func(a, b GroupStatus) int {
			return cmp.Or(cmp.Compare(b.CongestedViewerCount+b.LimitedViewerCount, a.CongestedViewerCount+a.LimitedViewerCount), cmp.Compare(a.Name, b.Name))
		})
		return groups, nil
	}
	return nil, fmt.Errorf("no zone controller answered: %w", failure)
}

func (m *Monitor) readTotals(ctx context.Context, address string) ([]providergroup.Summary, error) {
	m.mutex.Lock()
	index := slices.IndexFunc(m.controllers, func(known *peer) bool { return known.address == address })
	if index < 0 {
		index, m.controllers = len(m.controllers), append(m.controllers, &peer{network: m.environment.Network, address: address})
	}
	client, err := m.controllers[index].connect()
	m.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := client.GetTotals(ctx, &clusterpb.GetTotalsRequest{})
	return decodeSummaries(response.GetTotals()), err
}

// Close closes the connections to the zone controllers.
func (m *Monitor) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	closePeers(m.controllers)
}
