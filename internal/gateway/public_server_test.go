package gateway

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestGatewayDoesNotStartWithoutTLSOutsideLoopback(t *testing.T) {
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	for expectedMessage, options := range map[string]Options{
		"--plain-http requires a loopback address": {ListenAddress: ":0", PlainHTTP: true},
		"expected an https URL":                    {ListenAddress: "127.0.0.1:0", PlainHTTP: true, PublicURL: "http://meet.example"},
		"--public-url is required":                 {ListenAddress: ":0"},
		"expected no path":                         {ListenAddress: "127.0.0.1:0", PlainHTTP: true, PublicURL: "https://meet.example/meet"},
		"load certificate":                         {ListenAddress: "127.0.0.1:0"},
	} {
		_, err := listenPublicly(cluster, &options, 1, func() {})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestClientThatIsShedBeforeHandshakeGetsOverloadedWithRetryInterval(t *testing.T) {
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	require.NoError(t, pki.Generate(cluster.ResolvePath(cluster.SecretsDirectory), []string{"127.0.0.1"}))
	for _, isPlainHTTP := range []bool{false, true} {
		options := Options{ListenAddress: "127.0.0.1:0", PlainHTTP: isPlainHTTP}
		listener, err := listenPublicly(cluster, &options, 0, func() {})
		require.NoError(t, err)
		_, err = client.Join(t.Context(), client.Config{GatewayURLs: []string{options.PublicURL}, Token: "token", DisableMedia: true, JoinTimeout: 2 * time.Second}, nil)
		var refusal *signaling.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, signaling.CodeOverloaded, refusal.Code)
		require.Positive(t, refusal.RetryAfterMs)
		require.NoError(t, listener.Close())
	}
}

func TestConnectionLimitsLeaveDescriptorsForRefusals(t *testing.T) {
	require.Equal(t, connectionLimits{50_000, maxWaitingConnectionCount}, computeConnectionLimits(50_000, 1<<20))
	require.Equal(t, connectionLimits{1000, 100}, computeConnectionLimits(50_000, 1200))
}

func TestServerErrorsAreLoggedWithoutClientAddresses(t *testing.T) {
	var output bytes.Buffer
	server := newPublicServer(nil, slog.New(slog.NewTextHandler(&output, nil)), prometheus.NewCounter(prometheus.CounterOpts{Name: "errors"}), 1)
	server.ErrorLog.Print("http: TLS handshake error from 192.0.2.7:4000: EOF")
	server.ErrorLog.Print("http: panic serving 192.0.2.7:4000 and [2001:db8::7]:4000: cause")
	require.Contains(t, output.String(), "panic serving ADDRESS and ADDRESS: cause")
	require.NotContains(t, output.String(), "handshake")
}

func TestNewMeetingsAreShedBeforeMembersOfRunningOnes(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry())
	for m.BeginJoin(0, false) {
	}
	require.True(t, m.BeginJoin(0, true))
	for m.BeginJoin(0, true) {
	}
	require.EqualValues(t, maxPendingJoinCount, m.countPendingJoins())
	m.EndJoin(0)
	require.True(t, m.BeginJoin(0, true))
}

func TestPendingJoinsOfOneShardDisplaceNoOthers(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry())
	for m.BeginJoin(1, true) {
	}
	require.True(t, m.BeginJoin(2, false))
	m.EndJoin(2)
	require.False(t, m.BeginJoin(1, true))
}
