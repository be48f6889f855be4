package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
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

// startControlViewer receives teacher's camera without a delay, through any TURN server but the one at excludedURL.
// Its gaps measure the stalls of the test machine.
func (c testCluster) startControlViewer(t *testing.T, teacher *testMember, participantID, excludedURL string) *testMember {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.RootCAs}}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasSuffix(strings.Split(excludedURL, "?")[0], ":"+address) {
			return nil, fmt.Errorf("the control viewer does not use the TURN server at %s", address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	t.Cleanup(transport.CloseIdleConnections)
	c.httpClient = &http.Client{Transport: transport}
	token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: participantID, MeetingID: "class", Role: signaling.RoleViewer, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	control := c.joinMeeting(t, "class", signaling.RoleViewer, client.Config{Token: token, SlotLayers: []uint32{0}, AudioSlotCount: 1, RequireTURN: true})
	require.NoError(t, control.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)}}))
	control.waitForMedia(t, 1)
	control.waitForRelay(t, excludedURL)
	return control
}

func (m *testMember) getStallDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.stallDuration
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
	// The controls join first. The pause must follow the viewer's first pictures, while its estimate permits few packets in flight.
	controlsByExcludedURL := map[string]*testMember{}
	for index, url := range teacher.GetJoined().TURN.URLs {
		controlsByExcludedURL[url] = c.startControlViewer(t, teacher, fmt.Sprint("control-", index), url)
	}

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
	control := controlsByExcludedURL[pausedURL]
	initialStallDuration := control.getStallDuration()
	require.NoError(t, c.Select(func(process *localcluster.Process) bool { return process.PublicURL == pausedURL })[0].Pause())
	viewer.waitForRelay(t, pausedURL)
	switchTime := time.Now()
	var freezeDuration time.Duration
	// The first pictures are repetitions, so a second freeze could follow them.
	viewer.waitUntil(t, "pictures arrive through the other TURN server for two round trips", func() bool {
		freezeDuration = viewer.longestGap
		return viewer.lastPictureTime.After(switchTime.Add(3 * roundTripTime))
	})
	endTime := time.Now()
	control.waitUntil(t, "the control has measured the same interval", func() bool { return control.lastPictureTime.After(endTime) })
	stallDuration := control.getStallDuration() - initialStallDuration
	t.Logf("the video froze for %v, and the machine stalled for %v", freezeDuration, stallDuration)
	require.Less(t, freezeDuration-stallDuration, 2*time.Second)
}
