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
	"github.com/galewood-learning/galemeet/internal/knownbug"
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
	// The detection takes 625 ms and two round trips follow, so the freeze exceeds 2 s on a machine of any speed.
	const roundTripTime = 800 * time.Millisecond
	knownbug.ExpectFailure(t, "turn-freeze-exceeds-2s", `the video froze for \S+`, func(t *testing.T) {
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

		pausedURL := viewer.waitForRelay(t)
		require.NoError(t, c.Select(func(process *localcluster.Process) bool { return process.PublicURL == pausedURL })[0].Pause())
		viewer.waitForRelay(t, pausedURL)
		switchTime := time.Now()
		var freezeDuration time.Duration
		viewer.waitUntil(t, "a picture arrives through the other TURN server", func() bool {
			freezeDuration = viewer.longestGap
			return viewer.lastPictureTime.After(switchTime)
		})
		require.Less(t, freezeDuration, 2*time.Second, "the video froze for %v", freezeDuration)
	})
}

func TestRoomsCloseWithinOneSecondInPartitionedZone(t *testing.T) {
	requireOwnAddresses(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "partition-delays-rooms", `the rooms closed after \S+`, func(t *testing.T) {
		var zones []localcluster.Zone
		for _, name := range []string{"north", "south", "west"} {
			zones = append(zones, localcluster.Zone{Name: name, ForwarderCount: 1, GatewayCount: 1})
		}
		c := startClusterWithOptions(t, localcluster.Options{Zones: zones, PlainHTTP: true})
		teacher := c.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{DisableMedia: true})
		c.joinMeeting(t, "class", signaling.RoleStudent, client.Config{DisableMedia: true})
		require.NoError(t, teacher.Moderate(createStepContext(t), signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: &signaling.RoomPlan{Count: 1, Random: true}}))
		teacher.waitUntil(t, "the owner is known", func() bool { return teacher.servers.ownerGateway != "" })

		ownerZone := c.Find(teacher.getServers().ownerGateway).Zone
		c.Partition(c.SelectZone(ownerZone), c.Select(func(process *localcluster.Process) bool { return process.Zone != ownerZone }), localcluster.DirectionBoth)
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			return teacher.Moderate(ctx, signaling.Moderate{Action: signaling.ActionAllowToSpeak, ParticipantID: "student"}) != nil && ctx.Err() != nil
		}, stepTimeout, 50*time.Millisecond, "the partition stops commits")
		requestTime := time.Now()
		require.NoError(t, teacher.Moderate(createStepContext(t), signaling.Moderate{Action: signaling.ActionCloseRooms}))
		delay := time.Since(requestTime)
		require.Less(t, delay, time.Second, "the rooms closed after %v", delay)
	})
}
