package store

import (
	"context"

	"github.com/galewood-learning/galemeet/internal/node"
)

// NewClusterClient returns a client that follows the global controllers of a node's topology.
func NewClusterClient(environment *node.Environment) (*Client, error) {
	listAddresses := func() (addresses []string) {
		for _, controller := range environment.ListGlobalControllers() {
			addresses = append(addresses, controller.StoreClientAddress)
		}
		return addresses
	}
	options := NewClientOptions(environment)
	options.Addresses = listAddresses()
	client, err := NewClient(options)
	if err != nil {
		return nil, err
	}
	client.prober.Go(func() {
		_ = node.RunPerTopology(client.lifetime, environment, listAddresses, func(ctx context.Context, addresses []string) error {
			options.Addresses = addresses
			if err := client.setMembers(options); err != nil {
				environment.Logger.Error("store client does not follow the topology", "error", err)
			}
			<-ctx.Done()
			return nil
		})
	})
	return client, nil
}

// NewClientOptions returns the options, without Addresses, with which a node reaches any group.
func NewClientOptions(environment *node.Environment) ClientOptions {
	return ClientOptions{TLS: environment.Network.NewTLSConfig(), Dial: environment.Network.DialTCP}
}
