package gateway

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
)

func TestGatewayDoesNotStartWithoutTLSOutsideLoopback(t *testing.T) {
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	for expectedMessage, options := range map[string]Options{
		"--plain-http requires a loopback address": {ListenAddress: ":0", PlainHTTP: true},
		"expected an https URL":                    {ListenAddress: "127.0.0.1:0", PlainHTTP: true, PublicURL: "http://meet.example"},
		"--public-url is required":                 {ListenAddress: ":0"},
		"load certificate":                         {ListenAddress: "127.0.0.1:0"},
	} {
		_, err := listenPublicly(cluster, &options, func() {})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestServerErrorsAreLoggedWithoutClientAddresses(t *testing.T) {
	var output bytes.Buffer
	server := newPublicServer(nil, slog.New(slog.NewTextHandler(&output, nil)), prometheus.NewCounter(prometheus.CounterOpts{Name: "errors"}))
	server.ErrorLog.Print("http: TLS handshake error from 192.0.2.7:4000: EOF")
	server.ErrorLog.Print("http: panic serving 192.0.2.7:4000 and [2001:db8::7]:4000: cause")
	require.Contains(t, output.String(), "panic serving ADDRESS and ADDRESS: cause")
	require.NotContains(t, output.String(), "handshake")
}

func TestNewMeetingsAreShedBeforeMembersOfRunningOnes(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry())
	for m.BeginJoin(false) {
	}
	require.True(t, m.BeginJoin(true))
	for m.BeginJoin(true) {
	}
	require.EqualValues(t, maxPendingJoinCount, m.pendingJoinCount.Load())
	m.EndJoin()
	require.True(t, m.BeginJoin(true))
}
