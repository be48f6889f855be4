package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// releaseState is what the commands and the webhook show of the first release's school day.
type releaseState struct {
	Roster     *signaling.RosterSnapshot
	Attendance []admin.Attendance
	Audit      string
	Schedules  string
	Events     map[string]events.Event
}

// releaseCluster has a webhook whose receiver records the events in refused and fails, until isReceiverUp.
type releaseCluster struct {
	*testCluster
	refused      *webhookReceiver
	isReceiverUp atomic.Bool
}

func startReleaseCluster(t *testing.T, binary string, forwarderCount int, leaseSettings map[string]any) *releaseCluster {
	c := &releaseCluster{
		testCluster: &testCluster{binary: binary, receiver: &webhookReceiver{events: map[string]events.Event{}}},
		refused:     &webhookReceiver{events: map[string]events.Event{}},
	}
	receiverServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c.isReceiverUp.Load() {
			c.receiver.ServeHTTP(writer, request)
			return
		}
		c.refused.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(receiverServer.Close)
	secretPath := filepath.Join(t.TempDir(), "webhook.secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(webhookSecret), 0o600))
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Binary: binary, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: forwarderCount, GatewayCount: 1}},
		WriteClusterFile: func(cluster *config.Cluster, path string) error {
			content, err := yaml.Marshal(map[string]any{
				"global_controllers": cluster.GlobalControllers, "zones": cluster.Zones, "lease": leaseSettings,
				"gateway": map[string]any{"member_timeout": "10m", "webhook_url": receiverServer.URL, "webhook_secret_file": secretPath},
			})
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	})
	c.httpClient = newHTTPClient(c.Cluster)
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal"))
	return c
}

// readState omits the roster's version and the lesson IDs, which an upgrade changes.
func (c *releaseCluster) readState(t *testing.T, receiver *webhookReceiver) releaseState {
	require.Eventually(t, func() bool { return len(receiver.copyEvents()) >= 10 }, 2*stepTimeout, pollInterval)
	state := releaseState{
		Roster: c.describeMeeting(t, "math").Roster, Events: receiver.copyEvents(),
		Audit: c.runCommand(t, "meeting", "audit", "math", "--json"), Schedules: c.runCommand(t, "meeting", "schedules", "--json"),
	}
	state.Roster.Version = 0
	for _, meetingID := range []string{"math", "art"} {
		var sessions []admin.Attendance
		require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, "meeting", "attendance", meetingID, "--json")), &sessions))
		for _, session := range sessions {
			session.LessonID = 0
			state.Attendance = append(state.Attendance, session)
		}
	}
	require.Len(t, state.Attendance, 5)
	return state
}

func (c *releaseCluster) startAll(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	for _, process := range c.Processes {
		process.SetBinary(c.binary)
		require.NoError(t, process.Start())
	}
	for _, process := range c.Processes {
		require.NoError(t, process.WaitUntilReady(ctx))
	}
}

const bannedStudent = `{"meeting_id":"math","participant_id":"banned"}`

// The first release runs a school day while its webhook's receiver is down, and then every process is killed.
func TestOpenStoreOfFirstRelease(t *testing.T) {
	c := startReleaseCluster(t, clustertest.BuildFirstRelease(t), 1, map[string]any{"node_duration": "1500ms"})
	c.addMember(t, 0, `{"meeting_id":"math","participant_id":"teacher","role":"teacher","name":"Müller"}`)
	require.NoError(t, c.addMember(t, 0, `{"meeting_id":"math","participant_id":"stays"}`).Change(t.Context(), signaling.Change{Hand: new(true)}))
	require.NoError(t, c.addMember(t, 0, `{"meeting_id":"math","participant_id":"leaves"}`).Leave(t.Context()))
	require.NoError(t, c.addMember(t, 0, `{"meeting_id":"art","participant_id":"alone"}`).Leave(t.Context()))
	c.addMember(t, 0, `{"meeting_id":"math","participant_id":"banned"}`)
	c.runCommand(t, "meeting", "moderate", "math", "ban", "banned")
	c.runCommand(t, "meeting", "moderate", "math", "disable_chat")
	startTime := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	for _, meetingID := range []string{"assembly", "play"} {
		c.runCommand(t, "meeting", "schedule", meetingID, "--start", startTime, "--size", "90", "--zone", "north")
	}
	expected := c.readState(t, c.refused)
	if *updatesFixture {
		c.writeFixture(t, fixturePath, expected)
	}

	localcluster.KillAll(c.Processes)
	c.binary = clustertest.BuildBinary(t)
	c.isReceiverUp.Store(true)
	c.startAll(t)
	require.Equal(t, expected, c.readState(t, c.receiver))

	c.callAPI(t, http.StatusForbidden, http.MethodPost, "/v1/tokens", bannedStudent)
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
	_, err := c.joinMeeting(t, 0, stepTimeout, bannedStudent)
	require.ErrorContains(t, err, string(signaling.CodeBanned))

	// A new leader reads the schedules again, which shows that the right keys were written.
	c.runCommand(t, "meeting", "unschedule", "play")
	c.runCommand(t, "meeting", "schedule", "assembly", "--start", startTime, "--size", "91", "--zone", "north")
	localcluster.KillAll(c.SelectRole(pki.RoleGlobalController))
	c.startAll(t)
	require.JSONEq(t, `{"schedules":[{"meeting_id":"assembly","lesson_id":`+formatUnixMs(t, startTime)+`,"start_time":"`+startTime+`","declared_size":91,"zone":"north"}]}`,
		c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))
}
