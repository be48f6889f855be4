package store

import (
	"github.com/galewood-learning/galemeet/internal/node"
)

// NewClusterClient returns a client for the members in a node's cluster file.
func NewClusterClient(environment *node.Environment) (*Client, error) {
	options := NewClientOptions(environment)
	for _, controller := range environment.Config.GlobalControllers {
		options.Addresses = append(options.Addresses, controller.StoreClientAddress)
	}
	return NewClient(options)
}

// NewClientOptions returns the options, without Addresses, with which a node reaches any group.
func NewClientOptions(environment *node.Environment) ClientOptions {
	return ClientOptions{TLS: environment.Network.NewTLSConfig(), Dial: environment.Network.DialTCP}
}
