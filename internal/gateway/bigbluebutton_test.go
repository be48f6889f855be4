package gateway_test

import (
	"crypto/sha1"
	"crypto/sha512"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/recording"
)

var pageTokenPattern = regexp.MustCompile(`name="galemeet-token" content="([^"]+)"`)

// testSchool is the output of galemeet school register.
type testSchool struct {
	cluster  *testCluster
	Name     string `json:"school"`
	SecretID string `json:"secret_id"`
	Secret   string `json:"secret"`
}

type bigBlueButtonResponse struct {
	ReturnCode        string   `xml:"returncode"`
	MessageKey        string   `xml:"messageKey"`
	Message           string   `xml:"message"`
	MeetingID         string   `xml:"meetingID"`
	InternalMeetingID string   `xml:"internalMeetingID"`
	CreateTime        int64    `xml:"createTime"`
	IsRunning         bool     `xml:"running"`
	CanRecord         bool     `xml:"recording"`
	ModeratorCount    int      `xml:"moderatorCount"`
	URL               string   `xml:"url"`
	UserIDs           []string `xml:"attendees>attendee>userID"`
	TotalCount        int      `xml:"totalElements"`
	MeetingIDs        []string `xml:"meetings>meeting>meetingID"`
	Recordings        []struct {
		RecordID         string   `xml:"recordID"`
		MeetingID        string   `xml:"meetingID"`
		State            string   `xml:"state"`
		Title            string   `xml:"name"`
		ParticipantCount *int     `xml:"participants"`
		Name             string   `xml:"metadata>bbb-recording-name"`
		Links            []string `xml:"playback>format>url"`
	} `xml:"recordings>recording"`
}

// runSchoolCommand returns once every gateway accepts the printed secret.
func (c *testCluster) runSchoolCommand(t testing.TB, arguments ...string) testSchool {
	school := testSchool{cluster: c}
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, append([]string{"school", "--json"}, arguments...)...)), &school))
	school.waitForMessageKey(t, "")
	return school
}

func (c *testCluster) registerSchool(t testing.TB, name string, flags ...string) testSchool {
	return c.runSchoolCommand(t, append([]string{"register", name, "--link", c.GetGatewayURLs("")[0], "--zone", "north"}, flags...)...)
}

func (s testSchool) waitForMessageKey(t testing.TB, messageKey string) {
	for gatewayIndex := range s.cluster.GetGatewayURLs("") {
		require.Eventually(t, func() bool {
			return s.callAPI(t, gatewayIndex, "isMeetingRunning", "meetingID=none").MessageKey == messageKey
		}, stepTimeout, pollInterval)
	}
}

func (s testSchool) formatURL(gatewayIndex int, path string) string {
	return s.cluster.GetGatewayURLs("")[gatewayIndex] + "/schools/" + s.Name + path
}

func (s testSchool) signURL(gatewayIndex int, callName, query string) string {
	return s.formatURL(gatewayIndex, fmt.Sprintf("/bigbluebutton/api/%s?%s&checksum=%x", callName, query, sha1.Sum([]byte(callName+query+s.Secret))))
}

// fetchBody posts form unless it is nil.
func fetchBody(t testing.TB, httpClient *http.Client, address string, form url.Values) string {
	request, err := http.NewRequest(http.MethodGet, address, strings.NewReader(form.Encode()))
	require.NoError(t, err)
	if form != nil {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func (s testSchool) callAPI(t testing.TB, gatewayIndex int, callName, query string) (response bigBlueButtonResponse) {
	body := fetchBody(t, s.cluster.httpClient, s.signURL(gatewayIndex, callName, query), nil)
	require.NoError(t, xml.Unmarshal([]byte(body), &response), body)
	return response
}

func (s testSchool) requireSuccess(t testing.TB, callName, query string) bigBlueButtonResponse {
	response := s.callAPI(t, 0, callName, query)
	require.Equal(t, "SUCCESS", response.ReturnCode, response.Message)
	return response
}

func (s testSchool) fetchJoinPage(t testing.TB, query string) string {
	return fetchBody(t, s.cluster.httpClient, s.signURL(1, "join", query), nil)
}

func extractPageToken(t testing.TB, page string) string {
	require.Regexp(t, pageTokenPattern, page)
	return pageTokenPattern.FindStringSubmatch(page)[1]
}

func TestServeBigBlueButtonAPIOnRealCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}},
		Configure: func(cluster *config.Cluster) { cluster.Recording.Directory = "recordings" },
	})
	school, otherSchool := c.registerSchool(t, "school-1"), c.registerSchool(t, "school-1-b")
	t.Run("RunLesson", school.testRunLesson)
	t.Run("CreateConcurrently", school.testCreateConcurrently)
	t.Run("RefuseInvalidRequests", func(t *testing.T) { school.testRefuseInvalidRequests(t, otherSchool) })
	t.Run("DisableRecordingByRepeatedCreate", school.testDisableRecordingByRepeatedCreate)
	t.Run("ManageRecordings", func(t *testing.T) { school.testManageRecordings(t, otherSchool) })
	t.Run("RefuseUnenforceableParameters", school.testRefuseUnenforceableParameters)
	t.Run("ApplyExceptionsToRestrictions", school.testApplyExceptionsToRestrictions)
	t.Run("KeepRecordingWithoutRecordParameter", school.testKeepRecordingWithoutRecordParameter)
	t.Run("AcceptSemicolon", school.testAcceptSemicolon)
	t.Run("RedirectFailedJoin", school.testRedirectFailedJoin)
	t.Run("HoldOnlyGuestsInLobby", school.testHoldOnlyGuestsInLobby)
	t.Run("SelectRecordings", school.testSelectRecordings)
	t.Run("RefuseInvalidCommands", school.testRefuseInvalidCommands)
	t.Run("RotateAndRevokeSecrets", school.testRotateAndRevokeSecrets)
}

func (s testSchool) testRunLesson(t *testing.T) {
	const selector, meetingID = "meetingID=ab12-2-3%5B0%5D", "school-1.ab12-2-3=5B0=5D"
	const createQuery = selector + "&name=Art&attendeePW=ap&moderatorPW=mp&record=false&lockSettingsDisableCam=true&lockSettingsHideUserList=false"
	require.Contains(t, fetchBody(t, s.cluster.httpClient, s.signURL(0, "", ""), nil), "<version>2.0</version>")
	require.Equal(t, "notFound", s.callAPI(t, 0, "getMeetingInfo", selector).MessageKey)
	created := s.requireSuccess(t, "create", createQuery)
	require.Equal(t, "ab12-2-3[0]", created.MeetingID)
	require.False(t, s.requireSuccess(t, "isMeetingRunning", selector).IsRunning)

	joinQuery := fmt.Sprintf("%s&createTime=%d&fullName=%%3Cb%%3E%%0A%s", selector, created.CreateTime, strings.Repeat("%E2%82%AC", 50))
	require.NoError(t, s.cluster.joinWithToken(t, 0, extractPageToken(t, s.fetchJoinPage(t, joinQuery+"&userID=s%2F1&password=ap"))))
	teacherURL := s.requireSuccess(t, "join", joinQuery+"&userID=2&role=MODERATOR&redirect=false").URL
	require.NoError(t, s.cluster.joinWithToken(t, 0, extractPageToken(t, fetchBody(t, s.cluster.httpClient, teacherURL, nil))))
	info := s.requireSuccess(t, "getMeetingInfo", selector)
	require.True(t, info.IsRunning)
	require.Equal(t, 1, info.ModeratorCount)
	require.ElementsMatch(t, []string{"s/1", "2"}, info.UserIDs)
	require.Equal(t, []string{created.MeetingID}, s.requireSuccess(t, "getMeetings", "").MeetingIDs)
	require.Contains(t, s.cluster.callAPI(t, http.StatusBadRequest, http.MethodPost, "/v1/meetings/"+meetingID+"/moderation", `{"action": "start_recording"}`), "turned off for this lesson")

	require.Equal(t, created.CreateTime, s.requireSuccess(t, "create", selector+"&guestPolicy=ASK_MODERATOR").CreateTime)
	require.Eventually(t, func() bool {
		return s.cluster.describeMeeting(t, meetingID).Roster.Settings == signaling.Settings{CamerasDisabled: true, Lobby: true}
	}, stepTimeout, pollInterval)

	require.Equal(t, "invalidPassword", s.callAPI(t, 1, "end", selector+"&password=ap").MessageKey)
	s.requireSuccess(t, "end", selector+"&password=mp")
	require.Empty(t, s.cluster.describeMeeting(t, meetingID).Roster.Members)
	require.Equal(t, "noMeetings", s.requireSuccess(t, "getMeetings", "").MessageKey)
	require.Contains(t, fetchBody(t, s.cluster.httpClient, teacherURL, nil), "has ended")
	require.NotEqual(t, created.CreateTime, s.requireSuccess(t, "create", selector).CreateTime)
	require.Contains(t, fetchBody(t, s.cluster.httpClient, teacherURL, nil), "belongs to an earlier lesson")
	require.NoError(t, s.cluster.joinWithToken(t, 0, extractPageToken(t, s.fetchJoinPage(t, selector+"&role=viewer"))))
	require.Zero(t, s.cluster.describeMeeting(t, meetingID).Roster.Settings)
}

func (s testSchool) testDisableRecordingByRepeatedCreate(t *testing.T) {
	s.requireSuccess(t, "create", "meetingID=drama&record=true&autoStartRecording=true")
	s.requireSuccess(t, "create", "meetingID=drama&record=false")
	require.NoError(t, s.cluster.joinWithToken(t, 0, extractPageToken(t, s.fetchJoinPage(t, "meetingID=drama&fullName=A&userID=1&role=MODERATOR"))))
	require.Zero(t, s.cluster.describeMeeting(t, "school-1.drama").Roster.Settings.Recording)
	s.requireSuccess(t, "end", "meetingID=drama")
}

func (s testSchool) testCreateConcurrently(t *testing.T) {
	responses := make([]bigBlueButtonResponse, 30)
	var callers sync.WaitGroup
	for index := range responses {
		callers.Go(func() { responses[index] = s.callAPI(t, index%2, "create", "meetingID=concurrent") })
	}
	callers.Wait()
	createTime := s.requireSuccess(t, "getMeetingInfo", "meetingID=concurrent").CreateTime
	for _, response := range responses {
		require.Equal(t, createTime, response.CreateTime, response.Message)
	}
	require.Equal(t, 1, strings.Count(s.cluster.callAPI(t, http.StatusOK, http.MethodGet, "/v1/schedules/school-1.concurrent", ""), "lesson_id"))
}

func (s testSchool) testRefuseInvalidRequests(t *testing.T, otherSchool testSchool) {
	s.requireSuccess(t, "create", "meetingID=art&moderatorPW=mp")
	for query, expectedKey := range map[string]string{
		"name=art":                                           "missingParamMeetingID",
		"meetingID=" + strings.Repeat("a", 200):              "validationError",
		"meetingID=a&lockSettingsDisableMic=yes":             "validationError",
		"meetingID=a&guestPolicy=NOBODY":                     "validationError",
		"meetingID=a&attendeePW=x&moderatorPW=x":             "validationError",
		"meetingID=a&attendeePW=" + strings.Repeat("a", 200): "validationError",
		"meetingID=a&maxParticipants=5":                      "unsupportedParameter",
		"meetingID=a&webcamsOnlyForModerator=true":           "unsupportedParameter",
		"meetingID=a&disabledFeatures=chat,polls":            "unsupportedParameter",
		"meetingID=art&moderatorPW=other":                    "idNotUnique",
	} {
		require.Equal(t, expectedKey, s.callAPI(t, 0, "create", query).MessageKey, query)
	}
	require.Contains(t, s.fetchJoinPage(t, "meetingID=art"), "password is neither")
	changedURL := strings.Replace(s.signURL(0, "join", "meetingID=art&role=VIEWER"), "VIEWER", "MODERATOR", 1)
	require.Contains(t, fetchBody(t, s.cluster.httpClient, changedURL, nil), "checksum matches no valid secret")
	require.Contains(t, fetchBody(t, s.cluster.httpClient, s.signURL(0, "join", "meetingID=art"), url.Values{"role": {"MODERATOR"}}), "both the URL and the form")
	form := url.Values{"meetingID": {"art"}, "checksum": {fmt.Sprintf("%x", sha512.Sum512([]byte("getMeetingInfomeetingID=art"+s.Secret)))}}
	require.Contains(t, fetchBody(t, s.cluster.httpClient, s.formatURL(0, "/bigbluebutton/api/getMeetingInfo"), form), "SUCCESS")
	require.Contains(t, fetchBody(t, s.cluster.httpClient, otherSchool.formatURL(0, "/bigbluebutton/api/getMeetingInfo"), form), "checksumError")
	require.Equal(t, "notFound", otherSchool.callAPI(t, 0, "end", "meetingID=art").MessageKey)
	require.Empty(t, otherSchool.requireSuccess(t, "getMeetings", "").MeetingIDs)
}

// waitForRecordingDirectory returns once a background job has created the marker file of recording.directory.
// A real recording implies that file, but one that a test inserts into the database does not.
func (c *testCluster) waitForRecordingDirectory(t *testing.T) {
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(c.ConfigPath), "recordings", ".galemeet-recordings"))
		return err == nil
	}, stepTimeout, pollInterval)
}

func (s testSchool) testManageRecordings(t *testing.T, otherSchool testSchool) {
	const meetingID = "school-1.music=5B0=5D"
	created := s.requireSuccess(t, "create", "meetingID=music%5B0%5D&record=true")
	cluster, err := config.Load(s.cluster.ConfigPath)
	require.NoError(t, err)
	history, err := database.Open(cluster)
	require.NoError(t, err)
	defer history.Close()
	require.Eventually(t, func() bool { return s.callAPI(t, 0, "getRecordings", "").MessageKey == "noRecordings" }, stepTimeout, pollInterval)
	s.cluster.waitForRecordingDirectory(t)
	for _, startUnixMs := range []int64{created.CreateTime, created.CreateTime + 1} {
		require.NoError(t, history.RunTransaction(t.Context(), func(transaction *database.Transaction) error {
			_, err := transaction.ExecContext(t.Context(), "INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms, state) VALUES ($1, $2, $3, $4, 'ready')",
				recording.MakeID(meetingID, created.CreateTime, startUnixMs), meetingID, created.CreateTime, startUnixMs)
			return err
		}))
	}
	require.Equal(t, "validationError", s.callAPI(t, 0, "create", "meetingID=art%2C7b").MessageKey)
	require.Equal(t, "unsupportedParameter", s.callAPI(t, 0, "create", "meetingID=late&endWhenNoModerator=true&endWhenNoModeratorDelayInMinutes=5").MessageKey)
	selector := "recordID=" + created.InternalMeetingID
	for _, query := range []string{"", selector + ",other-1&state=any", "meetingID=art,music%5B0%5D," + strings.Repeat("x", 200)} {
		recordings := s.requireSuccess(t, "getRecordings", query).Recordings
		require.Len(t, recordings, 1, query)
		require.Equal(t, []string{created.InternalMeetingID, "music[0]", "published"}, []string{recordings[0].RecordID, recordings[0].MeetingID, recordings[0].State})
		require.Len(t, recordings[0].Links, 2)
		require.Equal(t, new(0), recordings[0].ParticipantCount)
		require.Empty(t, otherSchool.requireSuccess(t, "getRecordings", query).Recordings)
	}
	s.requireSuccess(t, "create", "meetingID=music%5B0%5D&record=true&name=Scales&meta_bbb-recording-name=Scales+1")
	require.Eventually(t, func() bool {
		listed := s.requireSuccess(t, "getRecordings", selector).Recordings[0]
		return listed.Title == "Scales" && listed.Name == "Scales 1"
	}, stepTimeout, pollInterval)
	require.Equal(t, "notFound", otherSchool.callAPI(t, 0, "deleteRecordings", selector).MessageKey)
	require.Equal(t, "missingParamRecordID", s.callAPI(t, 0, "deleteRecordings", "recordID=,").MessageKey)
	require.Equal(t, "unsupportedParameter", s.callAPI(t, 0, "updateRecordings", selector+"&protect=true").MessageKey)
	s.requireSuccess(t, "updateRecordings", selector+"&meta_bbb-recording-name=%3Cb%3E&meta_%3C=x")
	_, err = history.ExecuteStatement(t.Context(), "UPDATE recordings SET state = 'pending' WHERE start_ms = $1", created.CreateTime+1)
	require.NoError(t, err)
	s.requireSuccess(t, "publishRecordings", selector+"&publish=false")
	_, err = history.ExecuteStatement(t.Context(), "UPDATE recordings SET state = 'ready'")
	require.NoError(t, err)
	require.Empty(t, s.requireSuccess(t, "getRecordings", "state=published").Recordings)
	require.Equal(t, "<b>", s.requireSuccess(t, "getRecordings", selector).Recordings[0].Name)
	s.requireSuccess(t, "deleteRecordings", selector)
	require.Empty(t, s.requireSuccess(t, "getRecordings", "").Recordings)
}

func (s testSchool) testRefuseInvalidCommands(t *testing.T) {
	for arguments, expectedMessage := range map[string]string{
		"register school-2": "--link is required",
		"register school-1.b --link https://meet.example": "school name is",
		"register school-1 --zone west":                   "expected a home zone: north",
		"rotate school-2":                                 "no school is registered",
		"revoke school-1":                                 "either SECRET_ID or --all",
		"revoke school-1-b " + s.SecretID:                 "has no secret with this ID",
	} {
		output, err := exec.Command(s.cluster.binary, append(strings.Fields("school "+arguments), "--config", s.cluster.ConfigPath)...).CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), expectedMessage)
	}
}

func (s testSchool) testRotateAndRevokeSecrets(t *testing.T) {
	require.Contains(t, s.cluster.runCommand(t, "school", "register", s.Name), s.Secret)
	rotated := s.cluster.runSchoolCommand(t, "rotate", s.Name)
	s.requireSuccess(t, "create", "meetingID=rotation")
	s.cluster.runCommand(t, "school", "revoke", s.Name, s.SecretID)
	s.waitForMessageKey(t, "checksumError")
	rotated.requireSuccess(t, "getMeetingInfo", "meetingID=rotation")
	list := s.cluster.runCommand(t, "school", "list")
	require.Regexp(t, s.SecretID+`.*true\n.*`+rotated.SecretID+`.*false`, list)
	require.NotContains(t, list, rotated.Secret)
	s.cluster.runCommand(t, "school", "revoke", s.Name, "--all")
	rotated.waitForMessageKey(t, "checksumError")
}

func TestRestoreRevivesNoSchoolSecret(t *testing.T) {
	t.Parallel()
	c, backupPath := startReleaseCluster(t, clustertest.BuildBinary(t), false), filepath.Join(t.TempDir(), "backup")
	school := c.registerSchool(t, "school-1")
	// The cutoff of a restore has a resolution of one second.
	nextSecond := time.After(time.Second)
	c.runCommand(t, "backup", backupPath)
	c.runCommand(t, "school", "revoke", school.Name, school.SecretID)
	<-nextSecond
	c.restoreBackup(t, backupPath)
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(c.ConfigPath), "history")))
	c.startAll(t)
	school.waitForMessageKey(t, "checksumError")
	c.runSchoolCommand(t, "rotate", school.Name)
	require.Equal(t, "checksumError", school.callAPI(t, 0, "getMeetings", "").MessageKey)
}
