package client_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

// stepTimeout is far above any expected duration, so that a loaded machine fails no test.
const stepTimeout = 40 * time.Second

// testCluster issues tokens for a cluster of real processes.
type testCluster struct {
	*localcluster.Cluster
	keyring *auth.Keyring
	// httpClient, unless nil, replaces the result of newHTTPClient.
	httpClient *http.Client
}

func startTestCluster(t *testing.T, forwarderCount int) testCluster {
	return startClusterWithOptions(t, localcluster.Options{
		Zones:          []localcluster.Zone{{Name: "north", ForwarderCount: forwarderCount, GatewayCount: 2}},
		PlainHTTP:      true,
		ExtraArguments: func(*localcluster.Process) []string { return []string{"--log-level", "debug"} },
		Configure:      func(c *config.Cluster) { c.Lease.NodeDuration = 1500 * time.Millisecond },
	})
}

func startClusterWithOptions(t testing.TB, options localcluster.Options) testCluster {
	cluster := clustertest.Start(t, options)
	keyring, err := auth.LoadClusterKeyring(cluster.SecretsDirectory)
	require.NoError(t, err)
	return testCluster{Cluster: cluster, keyring: keyring}
}

// issueToken uses the role as the participant's ID.
func (c testCluster) issueToken(t *testing.T, meetingID string, role signaling.Role, lifetime time.Duration) string {
	token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: string(role), MeetingID: meetingID, Role: role, ExpiresAt: time.Now().Add(lifetime)})
	require.NoError(t, err)
	return token
}

func TestUseRealCluster(t *testing.T) {
	cluster := startTestCluster(t, 3)
	t.Run("ModerateAndChat", cluster.testModerateAndChat)
	t.Run("DeliverMediaAcrossFaults", cluster.testDeliverMediaAcrossFaults)
}

func (c testCluster) testModerateAndChat(t *testing.T) {
	ctx := createStepContext(t)
	teacher := c.joinMeeting(t, "moderated", signaling.RoleTeacher, client.Config{DisableMedia: true})
	student := c.joinMeeting(t, "moderated", signaling.RoleStudent, client.Config{DisableMedia: true})
	muteAll := signaling.Moderate{Action: signaling.ActionMuteAll}
	requireErrorCode(t, signaling.CodeForbidden, student.Moderate(ctx, muteAll))
	require.NoError(t, teacher.Moderate(ctx, muteAll))
	require.NoError(t, student.Change(ctx, signaling.Change{Hand: new(true)}))
	require.NoError(t, student.SendChat(ctx, "question"))
	teacher.waitUntil(t, "the hand and the chat arrive", func() bool {
		roster := teacher.GetRoster()
		return len(teacher.chat) == 1 && len(roster.Members) == 2 && roster.Members[1].HandOrder > 0
	})
	require.Equal(t, teacher.GetRoster(), student.GetRoster())
	require.True(t, student.GetRoster().Settings.MuteAll)

	spotlight := signaling.Moderate{Action: signaling.ActionSpotlight, ParticipantID: "student"}
	requireErrorCode(t, signaling.CodeForbidden, student.Moderate(ctx, spotlight))
	requireErrorCode(t, signaling.CodeInvalidRequest, teacher.Moderate(ctx, signaling.Moderate{Action: signaling.ActionSpotlight, ParticipantID: "absent"}))
	require.NoError(t, teacher.Moderate(ctx, spotlight))
	student.waitUntil(t, "the spotlight arrives", func() bool { return student.GetRoster().Members[1].Spotlighted })

	require.NoError(t, teacher.Moderate(ctx, signaling.Moderate{Action: signaling.ActionRemove, ParticipantID: "student"}))
	student.waitUntil(t, "the session ends", func() bool { return student.readError != nil })
	requireErrorCode(t, signaling.CodeRemoved, student.readError)
	require.NoError(t, teacher.Leave(ctx))
}

func (c testCluster) testDeliverMediaAcrossFaults(t *testing.T) {
	sources := signaling.MemberState{Camera: true, Microphone: true}
	teacher := c.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{Senders: sources, State: sources})
	student := c.joinMeeting(t, "class", signaling.RoleStudent, client.Config{SlotLayers: []uint32{2}, AudioSlotCount: 1})
	teacher.startPublishing(t)
	camera := signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)
	for _, layer := range []uint8{2, 0, 1} {
		require.NoError(t, student.Subscribe([]client.Subscription{{SourceID: camera, MaxLayer: layer}}))
		student.waitForMedia(t, int(layer)+1)
	}
	student.waitUntil(t, "the teacher is the speaker", func() bool { return student.GetSpeaker().Current == teacher.GetMemberIndex() })

	replaceForwarder := func(stopProcess func(*localcluster.Process)) {
		stopped := student.getServers().forwarder
		stopProcess(c.Find(stopped))
		student.waitUntil(t, "another forwarder is connected", func() bool { return student.servers.forwarder != stopped })
		student.waitForMedia(t, 2)
	}
	replaceForwarder((*localcluster.Process).Kill)
	replaceForwarder(func(process *localcluster.Process) {
		require.True(t, process.Terminate(stepTimeout), "the forwarder drains")
	})

	c.Find(student.getServers().ownerGateway).Kill()
	ctx := createStepContext(t)
	require.NoError(t, student.Change(ctx, signaling.Change{Hand: new(true)}))
	student.waitForMedia(t, 2)
	c.requireNoFileHasKey(t, student.GetDownlinkKey())
	require.NoError(t, teacher.Leave(ctx))
	student.waitUntil(t, "the teacher has left", func() bool { return len(student.GetRoster().Members) == 1 })
}

func createStepContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireErrorCode(t *testing.T, expected signaling.ErrorCode, err error) {
	t.Helper()
	var refusal *signaling.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code)
}

// testMember reads a client's events and checks every picture.
type testMember struct {
	*client.Client
	goroutines sync.WaitGroup

	mutex          sync.Mutex
	forwarderNames map[uint64]string
	assigned       []signaling.Forwarder
	servers        serverNames
	chat           []signaling.ChatMessage
	// pictureCount and audioCount restart when the test waits for media, and pictureCount when layerCount changes.
	pictureCount, audioCount int
	layerCount               int
	lastPictureNumber        uint32
	lastPictureTime          time.Time
	// longestGap is the longest time between two pictures since waitForMedia last returned.
	longestGap            time.Duration
	readError, mediaError error
}

type serverNames struct{ forwarder, ownerGateway string }

// startClass returns once the student receives the base layer of the teacher's camera.
func (c testCluster) startClass(t *testing.T) (teacher, student *testMember) {
	sources := signaling.MemberState{Camera: true, Microphone: true}
	teacher = c.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{Senders: sources, State: sources})
	student = c.joinMeeting(t, "class", signaling.RoleStudent, client.Config{SlotLayers: []uint32{0}, AudioSlotCount: 1})
	teacher.startPublishing(t)
	require.NoError(t, student.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)}}))
	student.waitForMedia(t, 1)
	return teacher, student
}

// joinMeeting joins with the role as the participant's ID.
func (c testCluster) joinMeeting(t *testing.T, meetingID string, role signaling.Role, sessionConfig client.Config) *testMember {
	sessionConfig.GatewayURLs, sessionConfig.Token = c.GetGatewayURLs(""), c.issueToken(t, meetingID, role, time.Hour)
	session, err := client.Join(createStepContext(t), sessionConfig, cmp.Or(c.httpClient, newHTTPClient()))
	require.NoError(t, err)
	member := &testMember{Client: session, forwarderNames: map[uint64]string{}}
	member.goroutines.Go(member.readEvents)
	t.Cleanup(func() {
		member.Close()
		member.goroutines.Wait()
		require.NoError(t, member.mediaError)
	})
	return member
}

func (m *testMember) readEvents() {
	for m.readError == nil {
		event, err := m.ReadEvent(context.Background())
		m.mutex.Lock()
		m.readError = err
		switch event := event.(type) {
		case client.JoinedEvent:
			m.servers.ownerGateway = event.OwnerGateway
		case client.AssignmentEvent:
			m.assigned = event.Forwarders
			for _, forwarder := range event.Forwarders {
				m.forwarderNames[forwarder.Incarnation] = forwarder.Name
			}
		case client.TransportEvent:
			if event.State == client.TransportConnected {
				m.servers.forwarder = m.forwarderNames[event.Forwarder]
			}
		case client.ChatEvent:
			m.chat = append(m.chat, event.ChatMessage)
		case client.AudioEvent:
			m.audioCount++
		case client.PictureEvent:
			m.longestGap, m.lastPictureTime = max(m.longestGap, time.Since(cmp.Or(m.lastPictureTime, time.Now()))), time.Now()
			m.mediaError = errors.Join(m.mediaError, m.checkPicture(event.Picture))
		}
		m.mutex.Unlock()
	}
}

// buildFrame returns a frame whose content follows from the picture's number and the layer.
func buildFrame(number uint32, layer int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, number), []int{150, 350, 700}[layer])
}

func (m *testMember) checkPicture(picture client.Picture) error {
	number, previousNumber, previousLayerCount := binary.BigEndian.Uint32(picture.Frames[0]), m.lastPictureNumber, m.layerCount
	m.lastPictureNumber, m.layerCount = number, len(picture.Frames)
	if m.pictureCount++; m.layerCount != previousLayerCount {
		m.pictureCount = 1
	}
	if number <= previousNumber || !picture.Keyframe && (number != previousNumber+1 || m.layerCount != previousLayerCount) {
		return fmt.Errorf("picture %d with %d layers follows picture %d with %d", number, m.layerCount, previousNumber, previousLayerCount)
	}
	for layer, frame := range picture.Frames {
		if !bytes.Equal(frame, buildFrame(number, layer)) {
			return fmt.Errorf("layer %d of picture %d differs from what was published", layer, number)
		}
	}
	return nil
}

func (m *testMember) startPublishing(t *testing.T) {
	m.goroutines.Go(func() {
		ticker := time.NewTicker(time.Second / 30)
		defer ticker.Stop()
		layerCount := 0
		for number := uint32(1); t.Context().Err() == nil; <-ticker.C {
			target := m.GetEncoderTarget(signaling.SourceCamera)
			picture := client.Picture{Timestamp: 3000 * number, Width: 1280, Height: 720}
			picture.Keyframe = target.KeyframeRequired || target.KeyframeRequested || target.LayerCount != layerCount
			for layer := range target.LayerCount {
				picture.Frames = append(picture.Frames, buildFrame(number, layer))
			}
			if m.PublishPicture(signaling.SourceCamera, &picture) == nil {
				number, layerCount = number+1, target.LayerCount
			}
			_ = m.PublishAudio(client.AudioFrame{Data: []byte("speech"), Timestamp: 1600 * number, Level: 20})
		}
	})
}

func (m *testMember) getServers() serverNames {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.servers
}

// waitUntil evaluates condition with the mutex held.
func (m *testMember) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	startTime := time.Now()
	require.Eventually(t, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return condition()
	}, stepTimeout, 10*time.Millisecond, description)
	t.Logf("%s: after %v", description, time.Since(startTime).Round(time.Millisecond))
}

func (m *testMember) waitForMedia(t *testing.T, layerCount int) {
	t.Helper()
	m.mutex.Lock()
	m.pictureCount, m.audioCount = 0, 0
	m.mutex.Unlock()
	m.waitUntil(t, fmt.Sprintf("audio and 10 pictures with %d layers arrive", layerCount), func() bool {
		return m.layerCount == layerCount && m.pictureCount >= 10 && m.audioCount > 0
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	t.Logf("longest gap between pictures: %v", m.longestGap.Round(time.Millisecond))
	m.longestGap = 0
}
