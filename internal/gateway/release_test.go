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
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/eventlog"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// The first release runs a school day while its webhook's receiver is down, and then every process is killed.
func TestOpenStoreOfFirstRelease(t *testing.T) {
	var isReceiverUp atomic.Bool
	receiver := &webhookReceiver{events: map[string]eventlog.Event{}}
	refused := &webhookReceiver{events: map[string]eventlog.Event{}}
	receiverServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isReceiverUp.Load() {
			receiver.ServeHTTP(writer, request)
			return
		}
		refused.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(receiverServer.Close)
	secretPath := filepath.Join(t.TempDir(), "webhook.secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(webhookSecret), 0o600))
	presentBinary, releasedBinary := clustertest.BuildBinary(t), clustertest.BuildFirstRelease(t)
	c := &testCluster{binary: releasedBinary}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Binary: releasedBinary, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}},
		WriteClusterFile: func(cluster *config.Cluster, path string) error {
			content, err := yaml.Marshal(map[string]any{
				"global_controllers": cluster.GlobalControllers, "zones": cluster.Zones, "lease": map[string]any{"node_duration": "1500ms"},
				"gateway": map[string]any{"member_timeout": "10m", "webhook_url": receiverServer.URL, "webhook_secret_file": secretPath},
			})
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	})
	c.httpClient = newHTTPClient(c.Cluster)
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal"))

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
	require.Eventually(t, func() bool { return len(refused.listEvents("math")) == 8 }, 2*stepTimeout, pollInterval)

	type storedState struct {
		Roster     *signaling.RosterSnapshot
		Attendance []admin.Attendance
		Audit      string
		Schedules  string
	}
	readState := func() storedState {
		state := storedState{Roster: c.describeMeeting(t, "math").Roster, Audit: c.runCommand(t, "meeting", "audit", "math", "--json"), Schedules: c.runCommand(t, "meeting", "schedules", "--json")}
		for _, meetingID := range []string{"math", "art"} {
			var sessions []admin.Attendance
			require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, "meeting", "attendance", meetingID, "--json")), &sessions))
			for _, session := range sessions {
				session.LessonID = 0
				state.Attendance = append(state.Attendance, session)
			}
		}
		return state
	}
	expected := readState()
	require.Len(t, expected.Attendance, 5)

	restartAll := func() {
		ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
		defer cancel()
		for _, process := range c.Processes {
			process.SetBinary(presentBinary)
			require.NoError(t, process.Start())
		}
		for _, process := range c.Processes {
			require.NoError(t, process.WaitUntilReady(ctx))
		}
	}
	localcluster.KillAll(c.Processes)
	c.binary = presentBinary
	isReceiverUp.Store(true)
	restartAll()
	require.Equal(t, expected, readState())
	require.Eventually(t, func() bool { return len(receiver.listEvents("math")) >= 8 }, stepTimeout, pollInterval)
	require.Equal(t, refused.copyEvents(), receiver.copyEvents(), "the undelivered events arrive with their IDs")

	const bannedStudent = `{"meeting_id":"math","participant_id":"banned"}`
	c.callAPI(t, http.StatusForbidden, http.MethodPost, "/v1/tokens", bannedStudent)
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
	_, err := c.joinMeeting(t, 0, stepTimeout, bannedStudent)
	require.ErrorContains(t, err, string(signaling.CodeBanned))

	// A new leader reads the schedules again, which shows that the right keys were written.
	c.runCommand(t, "meeting", "unschedule", "play")
	c.runCommand(t, "meeting", "schedule", "assembly", "--start", startTime, "--size", "91", "--zone", "north")
	localcluster.KillAll(c.SelectRole(pki.RoleGlobalController))
	restartAll()
	require.JSONEq(t, `{"schedules":[{"meeting_id":"assembly","start_time":"`+startTime+`","declared_size":91,"zone":"north"}]}`,
		c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""))
}
