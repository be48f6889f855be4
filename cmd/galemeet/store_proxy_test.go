package main

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpproxy"

	"github.com/galewood-learning/galemeet/internal/config"
)

func TestOnlyStorePeersAndConfiguredHostsBypassProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.example:3128")
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "portal.example")
	cluster := &config.Cluster{GlobalControllers: []config.GlobalController{{StorePeerAddress: "192.0.2.1:7002"}, {StorePeerAddress: "[2001:db8::1]:7002"}}}
	require.NoError(t, exemptStorePeersFromProxy(cluster))
	for host, usesProxy := range map[string]bool{"192.0.2.1:7002": false, "[2001:db8::1]:7002": false, "portal.example": false, "192.0.2.1:443": true} {
		proxyURL, err := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: host})
		require.NoError(t, err)
		require.Equal(t, usesProxy, proxyURL != nil, host)
	}
}
