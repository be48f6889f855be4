package main

import (
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpproxy"
)

func TestStorePeersBypassProxyAndChildProcessesKeepIt(t *testing.T) {
	const proxyURL = "http://proxy.example:3128"
	if os.Getenv("HTTPS_PROXY") != proxyURL {
		// http.ProxyFromEnvironment may already have read this process's environment.
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), "HTTPS_PROXY="+proxyURL, "NO_PROXY=", "no_proxy=portal.example")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	require.NoError(t, disableOwnProxy())
	for host, isProxiedInChild := range map[string]bool{"192.0.2.1:7002": true, "[2001:db8::1]:7002": true, "portal.example": false} {
		target := &url.URL{Scheme: "https", Host: host}
		ownProxy, err := http.ProxyFromEnvironment(&http.Request{URL: target})
		require.NoError(t, err)
		require.Nil(t, ownProxy, host)
		childProxy, err := httpproxy.FromEnvironment().ProxyFunc()(target)
		require.NoError(t, err)
		require.Equal(t, isProxiedInChild, childProxy != nil, host)
	}
}
