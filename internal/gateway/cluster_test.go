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
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/webhook"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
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
	isDown       bool
	events       map[string]events.Event
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	body, _ := io.ReadAll(request.Body)
	timestamp, signature, _ := strings.Cut(strings.TrimPrefix(request.Header.Get(webhook.SignatureHeader), "t="), ",v1=")
	expected := hmac.New(sha256.New, []byte(webhookSecret))
	fmt.Fprintf(expected, "%s.%s", timestamp, body)
	var batch struct{ Events []events.Event }
	if r.requestCount++; r.requestCount == 1 || r.isDown || signature != fmt.Sprintf("%x", expected.Sum(nil)) || json.Unmarshal(body, &batch) != nil {
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	for _, event := range batch.Events {
		r.events[event.ID] = event
	}
}

func (r *webhookReceiver) startServer(t testing.TB) (url, secretPath string) {
	server, secretPath := httptest.NewServer(r), filepath.Join(t.TempDir(), "webhook.secret")
	t.Cleanup(server.Close)
	require.NoError(t, os.WriteFile(secretPath, []byte(webhookSecret+"\n"), 0o600))
	return server.URL, secretPath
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

func (r *webhookReceiver) copyEvents() map[string]events.Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.events)
}

type testCluster struct {
	*localcluster.Cluster
	binary, apiToken string
	httpClient       *http.Client
	receiver         *webhookReceiver
}

func newHTTPClient(cluster *localcluster.Cluster) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.RootCAs}, DisableKeepAlives: true}}
}

func startCluster(t testing.TB, options localcluster.Options) *testCluster {
	c := &testCluster{binary: clustertest.BuildBinary(t)}
	t.Setenv("GALEMEET_TEST_BINARY", c.binary)
	c.Cluster = clustertest.Start(t, options)
	c.httpClient = newHTTPClient(c.Cluster)
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings,fleet"))
	return c
}

// startWebhookCluster starts three gateways that post to the receiver of the result.
func startWebhookCluster(t *testing.T, configure func(*config.Cluster)) *testCluster {
	receiver := &webhookReceiver{events: map[string]events.Event{}}
	c := startCluster(t, localcluster.Options{
		Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 3}},
		Configure: func(cluster *config.Cluster) {
			cluster.Lease.NodeDuration = 1500 * time.Millisecond
			cluster.Gateway.WebhookURL, cluster.Gateway.WebhookSecretFile = receiver.startServer(t)
			configure(cluster)
		},
	})
	c.receiver = receiver
	return c
}

func TestServeMeetingsOnRealCluster(t *testing.T) {
	c := startWebhookCluster(t, func(*config.Cluster) {})
	t.Run("ModerateAndExportAttendance", c.testModerateAndExportAttendance)
	t.Run("ExportAndReplayEvents", c.testExportAndReplayEvents)
	t.Run("ScheduleInBulkAndReadPages", c.testScheduleInBulkAndReadPages)
	t.Run("StartLessonWithScheduledPolicy", c.testStartLessonWithScheduledPolicy)
	t.Run("ApplyBeacons", c.testApplyBeacons)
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
	c.callAPI(t, http.StatusNotFound, http.MethodGet, "/v1/meetings/art/attendance", "")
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
	require.Regexp(t, `^\x{FEFF}participant_id,.*\nteacher,,teacher,[^,]+,,,,\d+\r\nstudent,'=1\+1,student,[^,]+,[^,]+,\d+,banned,\d+\r\n$`, attendance)
	require.Equal(t, attendance, c.runCommand(t, "meeting", "attendance", "art"))
	operatorFile, operator := *c.Config, exec.CommandContext(t.Context(), c.binary, "meeting", "attendance", "art", "--config", c.ConfigPath+".operator")
	operatorFile.Gateway.EventRetention = new("0s")
	require.NoError(t, operatorFile.Write(c.ConfigPath+".operator"))
	output, err := operator.Output()
	require.NoError(t, err)
	require.Equal(t, attendance, string(output), "the retention in the operator's own file has no effect")
	require.Regexp(t, `api/portal +issue_teacher_token +teacher +\w{16}\n.*api/portal +ban +student +-\n.*api/operator +lock`, c.runCommand(t, "meeting", "audit", "art"))

	expectedEvents := []string{"joined teacher", "joined student", "moderated student ban", "left student banned", "moderated lock"}
	require.Eventually(t, func() bool { return len(c.receiver.listEvents("art")) >= len(expectedEvents) }, stepTimeout, pollInterval)
	require.Equal(t, expectedEvents, c.receiver.listEvents("art"))

	lessonID := c.describeMeeting(t, "art").LessonID
	require.Equal(t, attendance, c.callAPI(t, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/meetings/art/attendance.csv?lesson_id=", lessonID), ""))
	c.callAPI(t, http.StatusNotFound, http.MethodGet, fmt.Sprint("/v1/meetings/art/attendance?lesson_id=", lessonID+1), "")
	c.runCommand(t, "meeting", "moderate", "art", "end")
	require.Eventually(t, func() bool { return strings.Contains(c.runCommand(t, "status"), " 0 meetings") }, stepTimeout, pollInterval)
	require.JSONEq(t, `{"meetings":[]}`, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings", ""))
}

func (c *testCluster) testExportAndReplayEvents(t *testing.T) {
	require.Eventually(t, func() bool { return len(c.receiver.listEvents("art")) == 7 }, stepTimeout, pollInterval)
	require.Eventually(t, func() bool { return c.runCommand(t, "webhook", "export") == "" }, stepTimeout, pollInterval)
	delivered := c.receiver.copyEvents()
	c.receiver.mutex.Lock()
	c.receiver.isDown, c.receiver.events = true, map[string]events.Event{}
	c.receiver.mutex.Unlock()

	require.Contains(t, c.runCommand(t, "webhook", "replay", "--since", time.Now().Add(-time.Hour).Format(time.RFC3339)), "7 events await")
	require.Equal(t, 7, strings.Count(c.runCommand(t, "webhook", "export"), `"meeting_id":"art"`))
	require.Regexp(t, `"backlog_count":7,"events":\[\{[^{]*\}\],"next_page_token":"1"`, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/webhook/backlog?limit=1", ""))
	require.Contains(t, c.runCommand(t, "prune", "--keep", "1d"), "Deleted 0 records")
	c.receiver.mutex.Lock()
	c.receiver.isDown = false
	c.receiver.mutex.Unlock()
	require.Eventually(t, func() bool { return len(c.receiver.listEvents("art")) == 7 }, stepTimeout, pollInterval)
	require.Equal(t, delivered, c.receiver.copyEvents())
}

func (c *testCluster) testScheduleInBulkAndReadPages(t *testing.T) {
	const scheduleCount = admin.MaxPageSize + 200
	startTime, schedules := time.Now().Add(24*time.Hour).UTC().Truncate(time.Second), make([]admin.Schedule, scheduleCount)
	for index := range schedules {
		schedules[index] = admin.Schedule{MeetingID: "daily", StartTime: startTime.Add(time.Duration(index) * time.Hour), DeclaredSize: 30, Zone: "north"}
		schedules[index].LessonID = schedules[index].StartTime.UnixMilli()
	}
	schedules[0].Policy = signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true}, BannedIDs: []string{"s1"}}
	post := func(expectedStatus int, batch []admin.Schedule) {
		body, err := json.Marshal(map[string]any{"schedules": batch})
		require.NoError(t, err)
		c.callAPI(t, expectedStatus, http.MethodPost, "/v1/schedules", string(body))
	}
	post(http.StatusBadRequest, schedules)
	post(http.StatusOK, schedules[:admin.MaxPageSize])
	post(http.StatusOK, schedules[admin.MaxPageSize:])
	for _, query := range []string{"?page_token=", "?limit=600&page_token="} {
		var listed []admin.Schedule
		for token := ""; len(listed) == 0 || token != ""; {
			var page struct {
				Schedules []admin.Schedule
				NextToken string `json:"next_page_token"`
			}
			require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules"+query+token, "")), &page))
			require.NotEmpty(t, page.Schedules)
			listed, token = append(listed, page.Schedules...), page.NextToken
		}
		require.Equal(t, schedules, listed)
	}
	c.callAPI(t, http.StatusOK, http.MethodDelete, "/v1/schedules/daily?start_time="+startTime.In(time.FixedZone("", 7200)).Format(time.RFC3339), "")
	require.Equal(t, scheduleCount-1, strings.Count(c.runCommand(t, "meeting", "schedules"), "daily"))

	other := *c
	other.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "school", "--meeting-prefix", "school-"))
	require.JSONEq(t, `{"schedules":[]}`, other.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))
	c.runCommand(t, "token", "revoke", other.apiToken)
	c.runCommand(t, "meeting", "unschedule", "daily")
	other.callAPI(t, http.StatusUnauthorized, http.MethodGet, "/v1/schedules", "")

	_, err := c.joinMeeting(t, 0, stepTimeout, `{"meeting_id":"daily","participant_id":"a","not_before":"`+startTime.Format(time.RFC3339)+`"}`)
	require.ErrorContains(t, err, string(signaling.CodeTokenNotYetValid))
}

func (c *testCluster) testScheduleAndDrain(t *testing.T) {
	startTime := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	c.callAPI(t, http.StatusBadRequest, http.MethodPut, "/v1/schedules/assembly", `{"start_time":"`+startTime+`","declared_size":900,"zone":"moon"}`)
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/schedules/assembly", `{"start_time":"`+startTime+`","declared_size":900,"zone":"north"}`)
	require.Regexp(t, "assembly +"+startTime+" +900 +north", c.runCommand(t, "meeting", "schedules"))
	c.runCommand(t, "meeting", "schedule", "play", "--start", startTime, "--size", "40", "--zone", "north")
	c.callAPI(t, http.StatusOK, http.MethodDelete, "/v1/schedules/assembly", "")
	require.JSONEq(t, `{"schedules":[{"meeting_id":"play","lesson_id":`+formatUnixMs(t, startTime)+`,"start_time":"`+startTime+`","declared_size":40,"zone":"north"}]}`,
		c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))

	c.addMember(t, 0, `{"meeting_id":"music","participant_id":"a"}`)
	firstOwner := c.describeMeeting(t, "music").OwnerGateway
	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/drains/nodes/"+firstOwner, "")
	c.waitForNewOwner(t, "music", firstOwner)
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/status", ""), `"draining"`)
	c.callAPI(t, http.StatusOK, http.MethodDelete, "/v1/drains/nodes/"+firstOwner, "")
	c.runCommand(t, "drain", "--zone", "north", "--undo")
	require.Regexp(t, `api/portal +drain_node:`+firstOwner+`.*\n.*api/portal +undrain_node.*\n.*api/operator +undrain_zone:north`, c.runCommand(t, "audit"))

	c.callAPI(t, http.StatusOK, http.MethodPut, "/v1/drains/zones/north", "")
	c.requireFailure(t, "north still has", "drain", "--zone", "north", "--timeout", "0s")
	require.Equal(t, firstOwner+" takes no meetings while its zone north is draining\n", c.runCommand(t, "drain", "--node", firstOwner, "--undo"))
	c.runCommand(t, "drain", "--zone", "north", "--undo")
	require.Equal(t, firstOwner+" takes meetings again\n", c.runCommand(t, "drain", "--node", firstOwner, "--undo"))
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
	token := strings.TrimSpace(c.runCommand(t, "token", "--meeting", "new", "--participant", "a"))
	localcluster.KillAll(controllers)
	var refusal *signaling.Error
	for timeout := 3 * time.Second; refusal == nil; timeout *= 2 {
		require.Less(t, timeout, stepTimeout, "no join got an explicit error")
		_, err := client.Join(t.Context(), client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: token, DisableMedia: true, JoinTimeout: timeout}, c.httpClient)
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
