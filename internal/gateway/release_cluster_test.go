package gateway_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	witnessCount  = 3
	bannedStudent = `{"meeting_id":"math","participant_id":"banned"}`
)

// releaseState is what the commands and the webhook show of a release's school day.
type releaseState struct {
	Rosters    map[string]*signaling.RosterSnapshot
	Attendance map[string][]admin.Attendance
	Audit      string
	Schedules  []admin.Schedule
	Events     map[string]events.Event
	// ChatText is empty if the release stores no chat.
	ChatText string
	// StoresWaits is true if the release stores who waits in a lobby.
	StoresWaits bool
}

// releaseCluster has a webhook whose receiver records the events in refused and fails, until isReceiverUp.
type releaseCluster struct {
	*testCluster
	refused      *webhookReceiver
	isReceiverUp atomic.Bool
}

func startReleaseCluster(t *testing.T, binary string, isFirstRelease bool) *releaseCluster {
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
	leaseSettings := map[string]any{"node_duration": "1500ms"}
	if !isFirstRelease {
		leaseSettings["outage_duration"] = "6s"
	}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Binary: binary, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: witnessCount, GatewayCount: 1}},
		WriteClusterFile: func(cluster *config.Cluster, path string) error {
			content, err := yaml.Marshal(map[string]any{
				"global_controllers": cluster.GlobalControllers, "zones": cluster.Zones, "lease": leaseSettings,
				"gateway": map[string]any{"member_timeout": "10m", "webhook_url": receiverServer.URL, "webhook_secret_file": secretPath},
			})
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	})
	c.httpClient = newHTTPClient(c.Cluster)
	return c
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

func (c *releaseCluster) issueMeetingsToken(t *testing.T) {
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
}

// readState omits the events and the chat, and the roster versions and lesson IDs, which an upgrade changes.
func (c *releaseCluster) readState(t *testing.T) releaseState {
	state := releaseState{Rosters: map[string]*signaling.RosterSnapshot{}, Attendance: map[string][]admin.Attendance{}, Audit: c.runCommand(t, "meeting", "audit", "math", "--json")}
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", "")), &state))
	for index := range state.Schedules {
		state.Schedules[index].LessonID = 0
	}
	for _, meetingID := range []string{"math", "tutoring"} {
		state.Rosters[meetingID] = c.describeMeeting(t, meetingID).Roster
		state.Rosters[meetingID].Version = 0
	}
	for _, meetingID := range []string{"math", "tutoring", endedMeetingID, archivedMeetingID} {
		var sessions []admin.Attendance
		require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, "meeting", "attendance", meetingID, "--json")), &sessions))
		for _, session := range sessions {
			session.LessonID = 0
			state.Attendance[meetingID] = append(state.Attendance[meetingID], session)
		}
	}
	return state
}

// requireState starts the stopped cluster, and checks expected, the ban and the lobby.
func (c *releaseCluster) requireState(t *testing.T, expected releaseState) {
	c.isReceiverUp.Store(true)
	c.startAll(t)
	c.issueMeetingsToken(t)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Len(t, c.receiver.copyEvents(), schoolDayEventCount) }, stepTimeout, pollInterval)
	actual := c.readState(t)
	actual.Events, actual.ChatText, actual.StoresWaits = c.receiver.copyEvents(), expected.ChatText, expected.StoresWaits
	// A release shrinks a refused batch, so the receiver has seen only a part of the backlog.
	maps.DeleteFunc(actual.Events, func(id string, _ events.Event) bool { _, isExpected := expected.Events[id]; return !isExpected })
	require.Equal(t, expected, actual)

	_, err := c.joinMeeting(t, 0, stepTimeout, bannedStudent)
	require.ErrorContains(t, err, string(signaling.CodeBanned))
	// Only its stored admission lets this student pass the lobby.
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	member, err := client.Join(ctx, c.newClientConfig(t, admittedStudent), c.httpClient)
	require.NoError(t, err)
	defer member.Close()
	for chatText := ""; chatText != expected.ChatText; {
		event, err := member.ReadEvent(ctx)
		require.NoError(t, err)
		if chat, isChat := event.(client.ChatEvent); isChat {
			chatText = chat.Text
		}
	}

	joinResult := c.enterLobby(ctx, t, "waiting")
	c.runCommand(t, "meeting", "moderate", "math", "admit_all")
	require.NoError(t, <-joinResult)
	if expected.StoresWaits {
		// Only its stored wait makes admit_all apply to this student.
		require.NoError(t, <-c.startJoin(ctx, t, "disconnected"))
	}
	c.requireEditableSchedules(t)
}

// startJoin returns the result of a student's join of the meeting math.
func (c *releaseCluster) startJoin(ctx context.Context, t *testing.T, participantID string) <-chan error {
	settings, joinResult := c.newClientConfig(t, `{"meeting_id":"math","participant_id":"`+participantID+`"}`), make(chan error, 1)
	go func() {
		member, err := client.Join(ctx, settings, c.httpClient)
		if err == nil {
			member.Close()
		}
		joinResult <- err
	}()
	return joinResult
}

// enterLobby is startJoin that returns once the lobby lists the student.
func (c *releaseCluster) enterLobby(ctx context.Context, t *testing.T, participantID string) <-chan error {
	joinResult := c.startJoin(ctx, t, participantID)
	require.Eventually(t, func() bool {
		lobby := c.describeMeeting(t, "math").Lobby
		return lobby != nil && slices.ContainsFunc(lobby.Participants, func(waiting signaling.LobbyParticipant) bool { return waiting.ID == participantID })
	}, stepTimeout, pollInterval)
	return joinResult
}

// requireEditableSchedules restarts the store, so that the list shows whether the edits have reached the migrated keys.
func (c *releaseCluster) requireEditableSchedules(t *testing.T) {
	expected := slices.DeleteFunc(c.readState(t).Schedules, func(schedule admin.Schedule) bool { return schedule.MeetingID == "play" })
	edited := &expected[slices.IndexFunc(expected, func(schedule admin.Schedule) bool { return schedule.MeetingID == "assembly" })]
	edited.DeclaredSize = 91
	c.runCommand(t, "meeting", "unschedule", "play")
	c.runCommand(t, "meeting", "schedule", "assembly", "--start", edited.StartTime.Format(time.RFC3339), "--size", "91")
	localcluster.KillAll(c.SelectRole(pki.RoleGlobalController))
	c.startAll(t)
	require.Equal(t, expected, c.readState(t).Schedules)
}

// requireFailover kills the forwarder and then the gateway of the meeting tutoring.
func (c *releaseCluster) requireFailover(t *testing.T) {
	getForwarderName := func() string {
		if assignment := c.describeMeeting(t, "tutoring").Assignment; assignment != nil && len(assignment.Forwarders) > 0 {
			return assignment.Forwarders[0].Name
		}
		return ""
	}
	c.addMember(t, 0, `{"meeting_id":"tutoring","participant_id":"before-failover"}`)
	require.Eventually(t, func() bool { return getForwarderName() != "" }, stepTimeout, pollInterval)
	killedName := getForwarderName()
	localcluster.KillAll(c.Select(func(process *localcluster.Process) bool { return process.Name == killedName }))
	require.Eventually(t, func() bool { return cmp.Or(getForwarderName(), killedName) != killedName }, stepTimeout, pollInterval)
	localcluster.KillAll(c.SelectRole(pki.RoleGateway))
	c.startAll(t)
	c.addMember(t, 0, `{"meeting_id":"tutoring","participant_id":"after-failover"}`)
}

func (c *releaseCluster) newClientConfig(t *testing.T, tokenRequest string) client.Config {
	var issued struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", tokenRequest)), &issued))
	return client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: issued.Token, DisableMedia: true, JoinTimeout: stepTimeout}
}

// restoreBackup stops the cluster, and returns the output of the restore.
func (c *releaseCluster) restoreBackup(t *testing.T, path string, flags ...string) string {
	localcluster.KillAll(c.Processes)
	target := c.SelectRole(pki.RoleGlobalController)[0]
	return c.runCommand(t, append([]string{"restore", path, "--name", target.Name, "--data-directory", target.DataDirectory}, flags...)...)
}
