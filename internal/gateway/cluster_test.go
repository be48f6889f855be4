package gateway_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// stepTimeout is far above any expected duration, so that a loaded machine fails no test.
	stepTimeout   = time.Minute
	pollInterval  = 20 * time.Millisecond
	webhookSecret = "a test secret of at least 32 bytes"
)

// webhookReceiver refuses its first request, and keeps the correctly signed events by ID.
type webhookReceiver struct {
	mutex        sync.Mutex
	requestCount int
	events       map[string]eventlog.Event
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	body, _ := io.ReadAll(request.Body)
	timestamp, signature, _ := strings.Cut(strings.TrimPrefix(request.Header.Get(eventlog.SignatureHeader), "t="), ",v1=")
	expected := hmac.New(sha256.New, []byte(webhookSecret))
	fmt.Fprintf(expected, "%s.%s", timestamp, body)
	var batch struct{ Events []eventlog.Event }
	if r.requestCount++; r.requestCount == 1 || signature != fmt.Sprintf("%x", expected.Sum(nil)) || json.Unmarshal(body, &batch) != nil {
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	for _, event := range batch.Events {
		r.events[event.ID] = event
	}
}

func (r *webhookReceiver) listEvents(meetingID string) (lines []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.events)) {
		if event := r.events[id]; event.MeetingID == meetingID {
			lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(event.Kind, event.ParticipantID, event.Action, event.EndReason)), " "))
		}
	}
	return lines
}

type testCluster struct {
	*localcluster.Cluster
	binary, apiToken string
	httpClient       *http.Client
	receiver         *webhookReceiver
}

func startCluster(t testing.TB, options localcluster.Options) *testCluster {
	c := &testCluster{binary: clustertest.BuildBinary(t)}
	t.Setenv("GALEMEET_TEST_BINARY", c.binary)
	c.Cluster = clustertest.Start(t, options)
	c.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.RootCAs}, DisableKeepAlives: true}}
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal"))
	return c
}

func TestServeMeetingsOnRealCluster(t *testing.T) {
	receiver := &webhookReceiver{events: map[string]eventlog.Event{}}
	receiverServer, secretPath := httptest.NewServer(receiver), filepath.Join(t.TempDir(), "webhook.secret")
	t.Cleanup(receiverServer.Close)
	require.NoError(t, os.WriteFile(secretPath, []byte(webhookSecret+"\n"), 0o600))
	c := startCluster(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 3}},
		Configure: func(cluster *config.Cluster) {
			cluster.Lease.NodeDuration = 1500 * time.Millisecond
			cluster.Gateway.WebhookURL, cluster.Gateway.WebhookSecretFile = receiverServer.URL, secretPath
		},
	})
	c.receiver = receiver

	t.Run("ModerateAndExportAttendance", c.testModerateAndExportAttendance)
	t.Run("ScheduleAndDrain", c.testScheduleAndDrain)
	t.Run("KeepRosterThroughOutageOfStoreAndOwners", c.testKeepRosterThroughOutage)
}

func (c *testCluster) runCommand(t testing.TB, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), c.binary, append(arguments, "--config", c.ConfigPath)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// callAPI repeats a request while the answer says that it can be retried.
func (c *testCluster) callAPI(t testing.TB, expectedStatus int, method, path, body string) string {
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(pollInterval) {
		gateway := c.Select(func(p *localcluster.Process) bool { return p.Role == pki.RoleGateway && p.GetPID() != 0 })[0]
		request, err := http.NewRequestWithContext(t.Context(), method, gateway.PublicURL+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.apiToken)
		response, err := c.httpClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			require.Equal(t, expectedStatus, response.StatusCode, "%s %s: %s", method, path, content)
			return string(content)
		}
	}
}

func (c *testCluster) describeMeeting(t *testing.T, meetingID string) (description meeting.Description) {
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/"+meetingID, "")), &description))
	return description
}

// joinMeeting connects to the gateway with gatewayIndex first.
func (c *testCluster) joinMeeting(t *testing.T, gatewayIndex int, timeout time.Duration, tokenRequest string) (*client.Client, error) {
	var issued struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", tokenRequest)), &issued))
	settings := client.Config{GatewayURLs: c.GetGatewayURLs("")[gatewayIndex:], Token: issued.Token, DisableMedia: true, JoinTimeout: timeout}
	member, err := client.Join(t.Context(), settings, c.httpClient)
	if err == nil {
		t.Cleanup(member.Close)
		go func() {
			for err := error(nil); err == nil; _, err = member.ReadEvent(t.Context()) {
			}
		}()
	}
	return member, err
}

func (c *testCluster) addMember(t *testing.T, gatewayIndex int, tokenRequest string) *client.Client {
	member, err := c.joinMeeting(t, gatewayIndex, stepTimeout, tokenRequest)
	require.NoError(t, err)
	return member
}

func (c *testCluster) testModerateAndExportAttendance(t *testing.T) {
	c.callAPI(t, http.StatusNotFound, http.MethodGet, "/v1/meetings/art", "")
	c.addMember(t, 0, `{"meeting_id":"art","participant_id":"teacher","role":"teacher"}`)
	const student = `{"meeting_id":"art","participant_id":"student","name":"=1+1"}`
	c.addMember(t, 1, student)
	require.Len(t, c.describeMeeting(t, "art").Roster.Members, 2)
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings", ""), `"id":"art"`)
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/art/participants/student", ""), `"forwarder":"north-forwarder-1"`)
	require.Regexp(t, `student +=1\+1 +student`, c.runCommand(t, "meeting", "show", "art"))

	c.callAPI(t, http.StatusBadRequest, http.MethodPost, "/v1/meetings/art/moderation", `{"action":"ban"}`)
	c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/art/moderation", `{"action":"ban","participant_id":"student"}`)
	c.callAPI(t, http.StatusNotFound, http.MethodGet, "/v1/meetings/art/participants/student", "")
	_, err := c.joinMeeting(t, 2, stepTimeout, student)
	require.ErrorContains(t, err, string(signaling.CodeBanned))
	c.runCommand(t, "meeting", "moderate", "art", "lock")

	attendance := c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings/art/attendance.csv", "")
	require.Regexp(t, `^participant_id,.*\nteacher,,teacher,[^,]+,,,\r\nstudent,'=1\+1,student,[^,]+,[^,]+,\d+,banned\r\n$`, attendance)
	require.Equal(t, attendance, c.runCommand(t, "meeting", "attendance", "art"))
	require.Regexp(t, `api/portal +ban +student\n.*api/operator +lock`, c.runCommand(t, "meeting", "audit", "art"))

	expectedEvents := []string{"joined teacher", "joined student", "moderated student ban", "left student banned", "moderated lock"}
	require.Eventually(t, func() bool { return len(c.receiver.listEvents("art")) >= len(expectedEvents) }, stepTimeout, pollInterval)
	require.Equal(t, expectedEvents, c.receiver.listEvents("art"))
}

func (c *testCluster) testScheduleAndDrain(t *testing.T) {
	startTime := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	c.callAPI(t, http.StatusBadRequest, http.MethodPut, "/v1/schedules/assembly", `{"start_time":"`+startTime+`","declared_size":900,"zone":"moon"}`)
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/assembly", `{"start_time":"`+startTime+`","declared_size":900,"zone":"north"}`)
	require.Regexp(t, "assembly +"+startTime+" +900 +north", c.runCommand(t, "meeting", "schedules"))
	c.runCommand(t, "meeting", "schedule", "play", "--start", startTime, "--size", "40", "--zone", "north")
	c.callAPI(t, http.StatusOK, http.MethodDelete, "/v1/schedules/assembly", "")
	require.JSONEq(t, `{"schedules":[{"meeting_id":"play","start_time":"`+startTime+`","declared_size":40,"zone":"north"}]}`,
		c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))

	c.addMember(t, 0, `{"meeting_id":"music","participant_id":"a"}`)
	firstOwner := c.describeMeeting(t, "music").OwnerGateway
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/drains/nodes/"+firstOwner, "")
	c.waitForNewOwner(t, "music", firstOwner)
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/status", ""), `"draining"`)
	c.callAPI(t, http.StatusOK, http.MethodDelete, "/v1/drains/nodes/"+firstOwner, "")
}

func (c *testCluster) waitForNewOwner(t *testing.T, meetingID, previousOwner string) {
	for deadline := time.Now().Add(stepTimeout); c.describeMeeting(t, meetingID).OwnerGateway == previousOwner; time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "%s still owns %s", previousOwner, meetingID)
	}
}

func (c *testCluster) testKeepRosterThroughOutage(t *testing.T) {
	var members []*client.Client
	for index := range 3 {
		members = append(members, c.addMember(t, index, fmt.Sprintf(`{"meeting_id":"math","participant_id":"p%d"}`, index)))
	}
	controllers := c.SelectRole(pki.RoleGlobalController)
	localcluster.KillAll(controllers)
	var refusal *signaling.Error
	for timeout := 3 * time.Second; refusal == nil; timeout *= 2 {
		require.Less(t, timeout, stepTimeout, "no join got an explicit error")
		_, err := c.joinMeeting(t, 0, timeout, `{"meeting_id":"new","participant_id":"a"}`)
		require.Error(t, err)
		errors.As(err, &refusal)
	}
	require.Equal(t, signaling.CodeUnavailable, refusal.Code)
	require.Positive(t, refusal.RetryAfterMs)
	for _, controller := range controllers {
		require.NoError(t, controller.Start())
	}

	ctx, cancel := context.WithTimeout(t.Context(), 3*stepTimeout)
	defer cancel()
	for index, stopOwner := range []func(*localcluster.Process){
		func(owner *localcluster.Process) { require.True(t, owner.Terminate(stepTimeout)) },
		func(owner *localcluster.Process) { require.NoError(t, owner.Pause()) },
	} {
		stopOwner(c.Find(c.describeMeeting(t, "math").OwnerGateway))
		require.NoError(t, members[index].Change(ctx, signaling.Change{Hand: new(true)}))
	}
	require.NoError(t, members[2].Leave(ctx))
	for _, member := range members[:2] {
		require.Eventually(t, func() bool { return len(member.GetRoster().Members) == 2 }, stepTimeout, pollInterval)
	}
	roster := members[0].GetRoster()
	require.Equal(t, roster, members[1].GetRoster())
	require.Equal(t, []uint32{1, 2}, []uint32{roster.Members[0].HandOrder, roster.Members[1].HandOrder})
}
