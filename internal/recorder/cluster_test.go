package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

type testCluster struct {
	*localcluster.Cluster
	t        testing.TB
	binary   string
	keyring  *auth.Keyring
	pictures [][][]byte
	// observeFrame gets the label of each frame before it is published.
	observeFrame func(frameLabel)
	// signalingClient, unless it is nil, connects later publishers to the gateway.
	signalingClient *http.Client
}

func startTestCluster(t testing.TB, forwarderCount, capacity int, changes ...func(*config.Cluster)) *testCluster {
	binary := clustertest.BuildBinary(t)
	cluster := clustertest.Start(t, localcluster.Options{
		Binary: binary,
		Zones:  []localcluster.Zone{{Name: "north", ForwarderCount: forwarderCount, GatewayCount: 1, RecorderCount: 1}}, PlainHTTP: true,
		Configure: func(c *config.Cluster) {
			c.Lease.NodeDuration, c.Lease.ZoneDuration = 2*time.Second, max(c.Lease.ZoneDuration, 4*time.Second)
			for _, applyChange := range changes {
				applyChange(c)
			}
		},
		ExtraArguments: func(process *localcluster.Process) []string {
			return map[pki.Role][]string{pki.RoleRecorder: {"--capacity", fmt.Sprint(capacity)}}[process.Role]
		},
	})
	keyring, err := auth.LoadClusterKeyring(cluster.SecretsDirectory)
	require.NoError(t, err)
	return &testCluster{Cluster: cluster, t: t, binary: binary, keyring: keyring, pictures: loadTestPattern(t), observeFrame: func(frameLabel) {}}
}

func (c *testCluster) waitUntil(description string, isReached func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !isReached(); time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *testCluster) issueAPIToken(meetingIDPrefix string) string {
	token, err := c.keyring.IssueAPIToken(auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}, MeetingIDPrefix: meetingIDPrefix}, time.Now().Add(time.Hour))
	require.NoError(c.t, err)
	return token
}

// sendRequest uses an API token that is restricted to meetingIDPrefix.
func (c *testCluster) sendRequest(meetingIDPrefix, method, path, body string) string {
	return c.sendRequestWithToken(c.issueAPIToken(meetingIDPrefix), method, path, body)
}

func (c *testCluster) sendRequestWithToken(token, method, path, body string) string {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.GetGatewayURLs("")[0]+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(content)
}

// waitForResponse repeats a request until its response contains expectedText.
func (c *testCluster) waitForResponse(method, path, body, expectedText string) (response string) {
	c.waitUntil(fmt.Sprintf("%s %s returns %q", method, path, expectedText), func() bool {
		response = c.sendRequest("north", method, path, body)
		return strings.Contains(response, expectedText)
	})
	return response
}

func (c *testCluster) applyAction(meetingID string, action signaling.Action, expectedText string) {
	c.waitForResponse("POST", "/v1/meetings/"+meetingID+"/moderation", fmt.Sprintf(`{"action":%q}`, action), expectedText)
}

func (c *testCluster) waitForRecordings(count int, state eventdb.RecordingState) []eventdb.Recording {
	var page struct{ Recordings []eventdb.Recording }
	c.waitUntil(fmt.Sprintf("%d recordings are %s", count, state), func() bool {
		require.NoError(c.t, json.Unmarshal([]byte(c.sendRequest("north", "GET", "/v1/recordings?participant_id=teacher", "")), &page))
		return len(page.Recordings) == count && !slices.ContainsFunc(page.Recordings, func(r eventdb.Recording) bool { return r.State != state })
	})
	return page.Recordings
}

// padPictures gives the layers of all later publishers 150, 500 and 1,200 kbps.
func (c *testCluster) padPictures() {
	for _, frames := range c.pictures {
		for layer, frameBytes := range []int{625, 1458, 2917} {
			frames[layer] = append(frames[layer], make([]byte, max(frameBytes-len(frames[layer]), 0))...)
		}
	}
}

func (c *testCluster) joinMember(meetingID, participantID string, role signaling.Role) *client.Client {
	token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: participantID, MeetingID: meetingID, Role: role, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	member, err := client.Join(ctx, client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: token, SlotLayers: []uint32{2, 2, 2}}, nil)
	require.NoError(c.t, err)
	c.t.Cleanup(member.Close)
	return member
}

func (c *testCluster) startTeacher(meetingID string) {
	c.startPublisher(meetingID, signaling.RoleTeacher, signaling.SourceCamera)
}

// startPublisher publishes 30 pictures and 50 audio frames per second, each with a frame label, until the test ends. role is also the participant ID.
func (c *testCluster) startPublisher(meetingID string, role signaling.Role, videoKind signaling.SourceKind) *client.Client {
	token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: string(role), MeetingID: meetingID, Role: role, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(c.t, err)
	sources := signaling.MemberState{Microphone: true, Camera: videoKind == signaling.SourceCamera, Screen: videoKind == signaling.SourceScreen}
	publisher, err := client.Join(c.t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: token, Senders: sources, State: sources}, c.signalingClient)
	require.NoError(c.t, err)
	var publishers sync.WaitGroup
	c.t.Cleanup(publisher.Close)
	c.t.Cleanup(publishers.Wait)
	startTime, pictureIndex, layerCount := time.Now(), 0, 0
	publishPeriodically := func(interval time.Duration, publishFrame func(frameNumber uint32)) {
		publishers.Go(func() {
			for ticks := time.Tick(interval); c.t.Context().Err() == nil; {
				publishFrame(uint32((<-ticks).Sub(startTime).Round(interval) / interval))
			}
		})
	}
	audio := append(slices.Clone(speechPacket), make([]byte, 50)...)
	publishPeriodically(20*time.Millisecond, func(frameNumber uint32) {
		_ = publisher.PublishAudio(client.AudioFrame{Data: c.appendFrameLabel(audio, role, signaling.SourceMicrophone), Timestamp: 960 * frameNumber, Level: 20})
	})
	publishPeriodically(time.Second/30, func(frameNumber uint32) {
		if target := publisher.GetEncoderTarget(videoKind); target.KeyframeRequired || target.KeyframeRequested || target.LayerCount != layerCount {
			pictureIndex, layerCount = 0, target.LayerCount
		}
		picture := makePicture(c.pictures, videoKind, pictureIndex, max(layerCount, 1), 3000*frameNumber).Picture
		picture.Width, picture.Height, pictureIndex = 1280, 720, pictureIndex+1
		picture.Frames = slices.Clone(picture.Frames)
		picture.Frames[0] = c.appendFrameLabel(picture.Frames[0], role, videoKind)
		_ = publisher.PublishPicture(videoKind, &picture)
	})
	return publisher
}

func TestAPIControlsSharesAndDeletesRecording(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	c.startTeacher("north.math")
	c.startTeacher("north.art")
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	path := "/v1/recordings/" + c.waitForRecordings(1, eventdb.RecordingCapturing)[0].ID
	c.applyAction("north.art", signaling.ActionStartRecording, "no recorder has capacity")
	c.applyAction("north.art", signaling.ActionStopRecording, "roster_version")
	c.applyAction("north.math", signaling.ActionPauseRecording, "roster_version")
	c.waitForResponse("GET", path, "", `"state":"pending"`)
	c.waitForResponse("DELETE", path, "", "stop_recording")
	var shared struct {
		Link    string
		TokenID string `json:"token_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(c.waitForResponse("POST", path+"/links", "", "#token=")), &shared))
	manifestPath := "/playback/" + strings.Split(shared.Link, "#token=")[1] + "/manifest.json"
	c.waitForResponse("GET", manifestPath, "", "not ready yet")
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	c.waitForResponse("GET", manifestPath, "", `"audio-1"`)

	require.Contains(t, c.sendRequest("south", "DELETE", path, ""), "not_found")
	c.waitForResponse("POST", path+"/links", `{"lifetime_s":0}`, "invalid_request")
	expiredToken, err := c.keyring.IssuePlaybackToken(strings.TrimPrefix(path, "/v1/recordings/"), "north.math", "", time.Now().Add(-time.Minute))
	require.NoError(t, err)
	c.waitForResponse("GET", "/playback/"+expiredToken+"/audio-1.webm", "", "has expired")
	c.waitForResponse("PATCH", path, `{"published":false}`, `"published":false`)
	c.waitForResponse("GET", manifestPath, "", "not available")
	c.waitForResponse("PATCH", path, `{"published":true,"metadata":{"title":"Fractions"}}`, "Fractions")
	c.waitForResponse("GET", manifestPath, "", "Fractions")
	c.waitForResponse("PUT", "/v1/meetings/north.math/revocations/"+shared.TokenID, "", shared.TokenID)
	c.waitForResponse("GET", manifestPath, "", "no longer valid")
	c.waitForResponse("DELETE", path, "", "not_found")

	schedule := fmt.Sprintf(`{"start_time":%q,"declared_size":2,"zone":"north","policy":{"record":"teachers"}}`, time.Now().Format(time.RFC3339))
	c.waitForResponse("PUT", "/v1/schedules/north.music", schedule, "lesson_id")
	token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: "student", MeetingID: "north.music", Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	c.waitForResponse("POST", "/check-token", token, `"record":"teachers"`)
}

func (c *testCluster) recordLesson(meetingID string) (recordingID string) {
	c.startTeacher(meetingID)
	c.applyAction(meetingID, signaling.ActionStartRecording, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	c.applyAction(meetingID, signaling.ActionStopRecording, "roster_version")
	return c.waitForRecordings(1, eventdb.RecordingReady)[0].ID
}

func TestCachedIndexOfADeletedRecordingIsNotServed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	recordingID := c.recordLesson("north.math")
	token, err := c.keyring.IssuePlaybackToken(recordingID, "north.math", "", time.Now().Add(time.Hour))
	require.NoError(t, err)
	c.waitForResponse("GET", "/playback/"+token+"/captions.vtt", "", "WEBVTT")
	// A database from before the deletion still lists the recording.
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", recordingID)))
	for _, name := range []string{"captions.vtt", "manifest.json"} {
		require.Contains(t, c.sendRequest("north", "GET", "/playback/"+token+"/"+name, ""), "cannot be loaded")
	}
}

func TestStallOfTheRecorderProcessBecomesAGap(t *testing.T) {
	const stallDuration = signaling.RecorderTimeout + 2*time.Second
	t.Parallel()
	c := startTestCluster(t, 1, 2)
	c.startTeacher("north.math")
	startTime := time.Now()
	c.applyAction("north.math", signaling.ActionStartRecording, "roster_version")
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	process := c.SelectRole(pki.RoleRecorder)[0]
	require.NoError(t, process.Pause())
	time.Sleep(stallDuration)
	require.NoError(t, process.Resume())
	c.waitForNewStoredFrame(signaling.SourceMicrophone)
	c.applyAction("north.math", signaling.ActionPauseRecording, "roster_version")
	c.waitForRecordings(1, eventdb.RecordingPending)
	maxDuration := time.Since(startTime) - stallDuration + time.Second
	c.applyAction("north.math", signaling.ActionStopRecording, "roster_version")
	finished := c.waitForRecordings(1, eventdb.RecordingReady)[0]
	require.Less(t, finished.DurationMs, maxDuration.Milliseconds())
	require.Positive(t, finished.GapCount)
}
