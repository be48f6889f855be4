package directory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestPollReturnsChangesAtOnceAndForgetsSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, version := NewServer(func(context.Context, ...pki.Role) error { return nil }), uint64(0)
		pollForwarders := func() (forwarders []*clusterpb.MediaEndpoint, duration time.Duration) {
			startTime := time.Now()
			response, err := server.PollForwarders(t.Context(), &clusterpb.PollForwardersRequest{Load: &clusterpb.TurnLoad{Name: "turn-1"}, KnownVersion: version})
			require.NoError(t, err)
			version = response.Version
			return response.Forwarders, time.Since(startTime)
		}
		announceForwarder := func() {
			_, _ = server.AnnounceForwarder(t.Context(), &clusterpb.MediaEndpoint{ForwarderName: "forwarder-1"})
		}
		_, duration := pollForwarders()
		require.Zero(t, duration)

		time.AfterFunc(time.Millisecond, announceForwarder)
		forwarders, duration := pollForwarders()
		require.Len(t, forwarders, 1)
		require.Equal(t, time.Millisecond, duration)

		announceForwarder()
		forwarders, duration = pollForwarders()
		require.Empty(t, forwarders, "a repeated announcement is no change")
		require.Equal(t, pollDuration, duration)

		time.Sleep(forwarderTimeout)
		listing, err := server.GetMediaDirectory(t.Context(), nil)
		require.NoError(t, err)
		require.Empty(t, listing.Forwarders)
		require.Empty(t, listing.TurnServers)
	})
}
