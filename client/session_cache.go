package client

import (
	"cmp"
	"crypto/tls"
	"net/http"
)

// sessionTicketCount exceeds the number of gateways that a member is told of.
const sessionTicketCount = 8

// AddSessionCache returns a copy of config, which may be nil, that keeps each gateway's last TLS session ticket, as a browser
// does. An overloaded gateway recognizes a member's reconnection by it. A Host needs one copy for each Engine.
func AddSessionCache(config *tls.Config) *tls.Config {
	config = cmp.Or(config.Clone(), &tls.Config{})
	config.ClientSessionCache = tls.NewLRUClientSessionCache(sessionTicketCount)
	return config
}

// cloneWithSessionCache applies AddSessionCache to httpClient, which may be nil, if its transport is an http.Transport.
func cloneWithSessionCache(httpClient *http.Client) *http.Client {
	clone := *cmp.Or(httpClient, http.DefaultClient)
	if clone.Transport == nil {
		clone.Transport = http.DefaultTransport
	}
	if transport, isStandard := clone.Transport.(*http.Transport); isStandard {
		transport = transport.Clone()
		transport.TLSClientConfig, clone.Transport = AddSessionCache(transport.TLSClientConfig), transport
	}
	return &clone
}
