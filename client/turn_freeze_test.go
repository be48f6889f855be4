package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// delayedConn delivers each write after delay, without blocking the writer.
type delayedConn struct {
	net.Conn
	delay time.Duration
	// previousWriteDone is closed once the previous write has been delivered. TLS serializes the calls of Write.
	previousWriteDone chan struct{}
}

func (c *delayedConn) Write(content []byte) (int, error) {
	content, previousDone, done := bytes.Clone(content), c.previousWriteDone, make(chan struct{})
	c.previousWriteDone = done
	time.AfterFunc(c.delay, func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		_, _ = c.Conn.Write(content)
	})
	return len(content), nil
}

func TestSilentTURNServerFreezesDistantViewerForUnderTwoSeconds(t *testing.T) {
	// The detection takes 625 ms, so only one round trip may follow.
	const roundTripTime = 800 * time.Millisecond
	c := startTURNCluster(t, 2, func(*config.Cluster) {})
	sources := signaling.MemberState{Camera: true, Microphone: true}
	directTransport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.RootCAs}}
	t.Cleanup(directTransport.CloseIdleConnections)
	c.httpClient = &http.Client{Transport: directTransport}
	teacher := c.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{Senders: sources, State: sources})
	teacher.startPublishing(t)

	delayedTransport := directTransport.Clone()
	delayedTransport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(roundTripTime) // The TCP handshake.
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &delayedConn{Conn: connection, delay: roundTripTime}, nil
	}
	t.Cleanup(delayedTransport.CloseIdleConnections)
	c.httpClient = &http.Client{Transport: delayedTransport}
	viewer := c.joinMeeting(t, "class", signaling.RoleViewer, client.Config{SlotLayers: []uint32{2}, AudioSlotCount: 1, RequireTURN: true})
	require.NoError(t, viewer.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)}}))
	viewer.waitForMedia(t, 1)

	viewer.waitUntil(t, "both allocations are open", func() bool { return viewer.CountOpenAllocations() == 2 })
	pausedURL := viewer.waitForRelay(t)
	require.NoError(t, c.Select(func(process *localcluster.Process) bool { return process.PublicURL == pausedURL })[0].Pause())
	viewer.waitForRelay(t, pausedURL)
	switchTime := time.Now()
	var freezeDuration time.Duration
	// The first pictures are repetitions, so a second freeze could follow them.
	viewer.waitUntil(t, "pictures arrive through the other TURN server for two round trips", func() bool {
		freezeDuration = viewer.longestGap
		return viewer.lastPictureTime.After(switchTime.Add(3 * roundTripTime))
	})
	t.Logf("the video froze for %v", freezeDuration)
	require.Less(t, freezeDuration, 2*time.Second)
}
