// Package providerexchange carries the summaries of provider groups between the event loops of a
// forwarder, its zone controllers and the other zones. The exchange is advisory: when it fails,
// each forwarder controls its groups from its own viewers.
package providerexchange

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// callTimeout fits a TLS handshake between zones.
const callTimeout = 500 * time.Millisecond

// activity wakes a goroutine that sleeps while no group has a summary.
type activity chan struct{}

func newActivity() activity { return make(activity, 1) }

func (a activity) signal() {
	select {
	case a <- struct{}{}:
	default:
	}
}

// runWhileSignaled calls exchange after each signal, at most once per ExchangeInterval, until ctx ends.
func (a activity) runWhileSignaled(ctx context.Context, exchange func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a:
		}
		pause := time.After(providergroup.ExchangeInterval)
		exchange()
		select {
		case <-ctx.Done():
			return
		case <-pause:
		}
	}
}

// peer is a zone controller. It is connected on first use.
type peer struct {
	network    *clusternet.Network
	address    string
	connection *grpc.ClientConn
}

func (p *peer) connect() (clusterpb.ProviderGroupsClient, error) {
	if p.connection == nil {
		connection, err := p.network.Dial(p.address, pki.RoleZoneController)
		if err != nil {
			return nil, err
		}
		p.connection = connection
	}
	return clusterpb.NewProviderGroupsClient(p.connection), nil
}

func (p *peer) exchangeSummaries(ctx context.Context, source string, totals providergroup.Totals) ([]providergroup.Summary, error) {
	client, err := p.connect()
	if err != nil {
		return nil, err
	}
	request := &clusterpb.ExchangeSummariesRequest{Source: source}
	for _, summary := range totals {
		request.Summaries = append(request.Summaries, encodeSummary(summary))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := client.ExchangeSummaries(ctx, request)
	return decodeSummaries(response.GetTotals()), err
}

func closePeers(peers []*peer) {
	for _, p := range peers {
		if p.connection != nil {
			_ = p.connection.Close()
		}
	}
}

func encodeSummary(s providergroup.Summary) *clusterpb.ProviderSummary {
	return &clusterpb.ProviderSummary{
		Key: uint64(s.Key), CongestedCount: s.CongestedCount, LimitedCount: s.LimitedCount, ShareSumKbps: s.ShareSumKbps,
		FollowerCount: s.FollowerCount, AvailableKbps: s.AvailableKbps,
	}
}

func decodeSummaries(messages []*clusterpb.ProviderSummary) []providergroup.Summary {
	summaries := make([]providergroup.Summary, len(messages))
	for index, m := range messages {
		summaries[index] = providergroup.Summary{
			Key: providergroup.Key(m.Key), CongestedCount: m.CongestedCount, LimitedCount: m.LimitedCount, ShareSumKbps: m.ShareSumKbps,
			FollowerCount: m.FollowerCount, AvailableKbps: m.AvailableKbps,
		}
	}
	return summaries
}
