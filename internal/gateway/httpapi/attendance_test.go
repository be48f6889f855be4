package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
)

func TestSchoolReadsOnlyItsOwnAttendance(t *testing.T) {
	server, joinTime := startTestServer(t), time.Date(2030, 9, 2, 22, 30, 0, 0, time.UTC)
	for _, meetingID := range []string{"school-1.art", "school-1.math", "school-12.math"} {
		eventstest.CommitEvents(t, server.store, meetingID, eventstest.NewSession(7, "ada+1", joinTime, time.Hour)...)
	}
	token := server.issueAPIToken(t, auth.Caller{ID: "office", Scopes: []auth.Scope{auth.ScopeRead}, MeetingIDPrefix: "school-1"})
	for _, path := range []string{"GET /v1/attendance?", "GET /v1/attendance.csv?", "GET /v1/attendance/lessons?"} {
		for query, expectedCount := range map[string]int{
			"": 2, "participant_id=ada+1": 2, "participant_id=bo": 0, "meeting_prefix=school-1.art": 1, "meeting_id=school-1.math&lesson_id=7": 1,
			"from=2030-09-02&to=2030-09-02": 2, "to=2030-09-02&time_zone=Europe/Berlin": 0, "from=2030-09-03T00:30:00+02:00": 2, "limit=1": 1,
		} {
			response := sendRequest(server, path+query, token, "")
			require.Equal(t, http.StatusOK, response.Code, path+query)
			require.Equal(t, expectedCount, strings.Count(response.Body.String(), "school-1"), path+query)
		}
		for _, query := range []string{"meeting_prefix=school", "meeting_prefix=school-12", "meeting_id=school-12.math"} {
			require.Equal(t, http.StatusForbidden, sendRequest(server, path+query, token, "").Code, path+query)
		}
		for _, query := range []string{"participant_id=", "participant_id=a&participant_id=b", "participant_id=%27", "student=ada", "from=2.9.2030", "from=2030-09-03&to=2030-09-01", "time_zone=Moon", "lesson_id=7", "page_token=1"} {
			require.Equal(t, http.StatusBadRequest, sendRequest(server, path+query, token, "").Code, path+query)
		}
	}
	firstPage := sendRequest(server, "GET /v1/attendance.csv?limit=1", token, "")
	lastPage := sendRequest(server, "GET /v1/attendance.csv?limit=1&page_token="+firstPage.Header().Get(nextPageHeader), token, "")
	require.Equal(t, "\ufeffparticipant_id,name,role,joined_at,left_at,duration_s,end_reason,lesson_id,meeting_id\r\n"+
		"ada+1,Name ada+1,student,2030-09-02T22:30:00Z,2030-09-02T23:30:00Z,3600,left,7,school-1.math\r\n", lastPage.Body.String())
	require.Empty(t, lastPage.Header().Get(nextPageHeader))
}

func (s testServer) registerSchools(t *testing.T, names ...string) {
	client := admin.NewClient(&node.Environment{Config: &config.Cluster{Directory: t.TempDir()}}, s.store)
	defer client.Close()
	for _, name := range names {
		_, err := client.UpdateSchool(t.Context(), &auth.Caller{ID: "operator"}, name, (*admin.School).AddSecret)
		require.NoError(t, err)
	}
}

func TestPrefixCoversIDWhosePeriodFollowsNoSchoolName(t *testing.T) {
	server := startTestServer(t)
	token := server.issueAPIToken(t, auth.Caller{ID: "office", Scopes: []auth.Scope{auth.ScopeRead}, MeetingIDPrefix: "north"})
	longestName := "north-" + strings.Repeat("a", 26)
	server.registerSchools(t, "north", longestName, "north-b")
	for meetingID, isCovered := range map[string]bool{
		"north-2030-09-02T09:00:00.000Z": true, "north-ada@school.example": true, "north_Math.7b": true, longestName + "a.art": true,
		longestName + ".art": false, "north-b.Art.1": false, "north.art": true, "north-c.art": true, "north-b-c.art": true,
	} {
		eventstest.CommitEvents(t, server.store, meetingID, eventstest.NewSession(7, "ada", time.Now(), time.Second)...)
		require.Equal(t, isCovered, strings.Contains(sendRequest(server, "GET /v1/attendance", token, "").Body.String(), meetingID), meetingID)
		require.Equal(t, isCovered, sendRequest(server, "GET /v1/attendance?meeting_id="+meetingID, token, "").Code == http.StatusOK, meetingID)
	}
}

func TestPrefixOmitsSchoolWhoseNameContinuesIt(t *testing.T) {
	server := startTestServer(t)
	server.registerSchools(t, "school-1", "school-1-b", "school-1_b", "school-1-")
	for _, meetingID := range []string{"school-1.art", "school-1-b-art", "school-1:b.art", "school-1-b.secret", "school-1_b.secret", "school-1-.secret"} {
		eventstest.CommitEvents(t, server.store, meetingID, eventstest.NewSession(7, "ada", time.Now(), time.Second)...)
	}
	for _, c := range []struct {
		tokenPrefix, query string
		expectedCount      int
	}{{"school-1", "", 3}, {"school-1", "meeting_prefix=school-1-b", 1}, {"school-1-", "meeting_prefix=school-1-b", 1}} {
		token := server.issueAPIToken(t, auth.Caller{ID: "office", Scopes: []auth.Scope{auth.ScopeRead}, MeetingIDPrefix: c.tokenPrefix})
		for _, path := range []string{"GET /v1/attendance?", "GET /v1/attendance/lessons?"} {
			body := sendRequest(server, path+c.query, token, "").Body.String()
			require.NotContains(t, body, "secret", "%+v", c)
			require.Equal(t, c.expectedCount, strings.Count(body, "school-1"), "%+v", c)
		}
		require.Equal(t, http.StatusForbidden, sendRequest(server, "GET /v1/attendance?meeting_id=school-1-b.secret", token, "").Code)
	}
}
