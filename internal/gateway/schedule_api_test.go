package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestManageLessonsOnRealCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}},
		Configure: func(cluster *config.Cluster) { cluster.Lease.NodeDuration = 1500 * time.Millisecond },
	})
	t.Run("EditAndFilter", c.testEditAndFilterLessons)
	t.Run("IssueClassTokens", c.testIssueClassTokens)
	t.Run("SelectRunningLesson", c.testSelectRunningLesson)
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func (c *testCluster) addLesson(t *testing.T, meetingID string, timeUntilStart time.Duration, flags ...string) admin.Schedule {
	arguments := []string{"meeting", "schedule", meetingID, "--start", time.Now().Add(timeUntilStart).Format(time.RFC3339), "--size", "3", "--zone", "north", "--json"}
	return decodeJSON[[]admin.Schedule](t, c.runCommand(t, append(arguments, flags...)...))[0]
}

func formatUnixMs(t *testing.T, text string) string {
	parsed, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return fmt.Sprint(parsed.UnixMilli())
}

func getLessonPath(schedule admin.Schedule) string {
	return fmt.Sprintf("/v1/schedules/%s/%d", schedule.MeetingID, schedule.LessonID)
}

func (c *testCluster) testEditAndFilterLessons(t *testing.T) {
	expected := c.addLesson(t, "school-1.math", time.Hour, "--title", "Brüche <b>", "--lobby", "--banned-ids", "s1,s2")
	require.Equal(t, signaling.LessonPolicy{Settings: signaling.Settings{Lobby: true}, BannedIDs: []string{"s1", "s2"}}, expected.Policy)
	require.Equal(t, []any{"Brüche <b>", expected.StartTime.UnixMilli()}, []any{expected.Title, expected.LessonID})
	requireResponse := func(method, body string) {
		require.Equal(t, expected, decodeJSON[admin.Schedule](t, c.callAPI(t, http.StatusOK, method, getLessonPath(expected), body)))
	}
	expected.DeclaredSize = 32
	c.runCommand(t, "meeting", "schedule", "school-1.math", "--start", expected.StartTime.Format(time.RFC3339), "--size", "32", "--zone", "north")
	requireResponse(http.MethodGet, "")

	expected.EndTime, expected.Title, expected.Policy.Lobby, expected.Policy.MuteAll = expected.StartTime.Add(time.Hour), "", false, true
	requireResponse(http.MethodPatch, `{"end_time":"`+expected.EndTime.Format(time.RFC3339)+`","Title":null,"policy":{"lobby":false,"mute_all":true}}`)
	expected.StartTime, expected.EndTime = expected.EndTime, expected.EndTime.Add(time.Hour)
	c.runCommand(t, "meeting", "schedule", "school-1.math", "--lesson", fmt.Sprint(expected.LessonID), "--start", expected.StartTime.Format(time.RFC3339))
	for _, body := range []string{`{"start_time":null}`, `{"zone":null}`, `{"lesson_id":1}`, `{"size":3}`, `{"title":"a\nb"}`, `{"end_time":"1970-01-01T00:00:00Z"}`, `null`} {
		c.callAPI(t, http.StatusBadRequest, http.MethodPatch, getLessonPath(expected), body)
	}
	requireResponse(http.MethodPatch, `{"policy":{}}`)
	expected.Policy = signaling.LessonPolicy{}
	requireResponse(http.MethodPatch, `{"policy":null}`)

	later, ofOtherSchool := c.addLesson(t, "school-1.math.b", 3*time.Hour), c.addLesson(t, "school-12.math", 4*time.Hour)
	for suffix, expectedSchedules := range map[string][]admin.Schedule{
		"?meeting_prefix=school-1":                      {expected, later},
		"/school-1.math":                                {expected},
		"?from=" + later.StartTime.Format(time.RFC3339): {later, ofOtherSchool},
		"?to=" + later.StartTime.Format(time.RFC3339):   {expected},
	} {
		page := decodeJSON[map[string][]admin.Schedule](t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules"+suffix, ""))
		require.Equal(t, expectedSchedules, page["schedules"], suffix)
	}
	school := *c
	school.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "school", "--meeting-prefix", "school-1"))
	school.callAPI(t, http.StatusForbidden, http.MethodGet, "/v1/schedules?meeting_prefix=school-12", "")
	require.NotContains(t, school.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules", ""), "school-12")

	c.callAPI(t, http.StatusOK, http.MethodDelete, getLessonPath(expected), "")
	c.callAPI(t, http.StatusNotFound, http.MethodGet, getLessonPath(expected), "")
	c.callAPI(t, http.StatusNotFound, http.MethodPatch, getLessonPath(expected), "{}")
}

func (c *testCluster) testIssueClassTokens(t *testing.T) {
	schedule, classPath := c.addLesson(t, "art", 30*24*time.Hour), filepath.Join(t.TempDir(), "class.csv")
	require.NoError(t, os.WriteFile(classPath, []byte("participant_id,name,role\nt1,,teacher\ns1,Søren,\n"), 0o600))
	body := `{"lesson_id":%d,"participants":[{"participant_id":"t1","role":"teacher"},{"participant_id":%q,"name":"Søren"}]}`
	c.callAPI(t, http.StatusNotFound, http.MethodPost, "/v1/meetings/art/tokens", fmt.Sprintf(body, 1, "s1"))
	require.Contains(t, c.callAPI(t, http.StatusBadRequest, http.MethodPost, "/v1/meetings/art/tokens", fmt.Sprintf(body, schedule.LessonID, "t1")), "participants[1]")
	keyring, err := auth.LoadClusterKeyring(c.Config.ResolvePath(c.Config.SecretsDirectory))
	require.NoError(t, err)
	for _, tokens := range [][]admin.IssuedToken{
		decodeJSON[map[string][]admin.IssuedToken](t, c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/art/tokens", fmt.Sprintf(body, schedule.LessonID, "s1")))["tokens"],
		decodeJSON[[]admin.IssuedToken](t, c.runCommand(t, "meeting", "tokens", "art", classPath, "--lesson", fmt.Sprint(schedule.LessonID), "--json")),
	} {
		var holders []admin.Participant
		for _, issued := range tokens {
			claims, err := keyring.VerifyToken(issued.Token, schedule.StartTime.Add(time.Hour))
			require.NoError(t, err)
			require.Equal(t, []any{"art", schedule.LessonID}, []any{claims.MeetingID, claims.LessonID})
			holders = append(holders, admin.Participant{ID: claims.ParticipantID, Role: claims.Role, Name: claims.Name})
			_, err = keyring.VerifyToken(issued.Token, time.Now())
			require.ErrorIs(t, err, auth.ErrNotYetValid)
		}
		require.Equal(t, []admin.Participant{{ID: "t1", Role: "teacher"}, {ID: "s1", Role: "student", Name: "Søren"}}, holders)
	}
	require.Equal(t, 2, strings.Count(c.runCommand(t, "meeting", "audit", "art"), "issue_teacher_token"))
}

func (c *testCluster) testSelectRunningLesson(t *testing.T) {
	first, second := c.addLesson(t, "music", 0), c.addLesson(t, "music", time.Hour)
	c.addMember(t, 0, `{"meeting_id":"music","participant_id":"t1","role":"teacher"}`)
	c.addMember(t, 0, fmt.Sprintf(`{"meeting_id":"music","participant_id":"t2","role":"teacher","lesson_id":%d}`, second.LessonID))
	var running []admin.MeetingSummary
	require.Eventually(t, func() bool {
		running = decodeJSON[[]admin.MeetingSummary](t, c.runCommand(t, "meeting", "list", "--json"))
		return len(running) == 2
	}, stepTimeout, pollInterval)
	require.Equal(t, []any{"music", first.LessonID, second.LessonID}, []any{running[0].ID, running[0].LessonID, running[1].LessonID})
	pageToken := decodeJSON[map[string]any](t, c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/meetings?limit=1", ""))["next_page_token"]
	require.Equal(t, running[1:], decodeJSON[map[string][]admin.MeetingSummary](t, c.callAPI(t, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/meetings?page_token=", pageToken), ""))["meetings"])
	require.NotContains(t, c.runCommand(t, "status", "--meetings", "--json"), "music/")

	require.Contains(t, c.callAPI(t, http.StatusBadRequest, http.MethodDelete, "/v1/schedules/music?start_time="+first.StartTime.Format(time.RFC3339), ""), getLessonPath(first))
	c.callAPI(t, http.StatusOK, http.MethodPatch, getLessonPath(first), `{"start_time":"`+first.StartTime.Add(20*time.Minute).Format(time.RFC3339)+`"}`)
	c.addMember(t, 0, `{"meeting_id":"music","participant_id":"s1"}`)
	c.runCommand(t, "meeting", "moderate", "music", "lock", "--lesson", fmt.Sprint(second.LessonID))
	require.Contains(t, c.callAPI(t, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/meetings/music?lesson_id=", second.LessonID), ""), `"locked":true`)
	current := c.describeMeeting(t, "music").Roster
	require.Equal(t, []any{2, false}, []any{len(current.Members), current.Settings.Locked})

	c.addMember(t, 0, `{"meeting_id":"unscheduled","participant_id":"s1"}`)
	c.callAPI(t, http.StatusNotFound, http.MethodPost, "/v1/meetings/unscheduled/moderation?lesson_id=1", `{"action":"end"}`)
}
