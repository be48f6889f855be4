package gateway_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/recording"
)

func (s testSchool) testRefuseUnenforceableParameters(t *testing.T) {
	for _, query := range []string{
		"disabledFeatures=captions", "breakoutRoomsEnabled=false", "record=true&breakoutRoomsRecord=true", "allowModsToUnmuteUsers=true",
		"record=true&autoStartRecording=true&allowStartStopRecording=false", "meetingExpireIfNoUserJoinedInMinutes=60", "meetingExpireWhenLastUserLeftInMinutes=0",
	} {
		assert.Equal(t, "unsupportedParameter", s.callAPI(t, 0, "create", "meetingID=refused&"+query).MessageKey, query)
	}
	// The cluster has no speech-to-text server.
	s.requireSuccess(t, "create", "meetingID=accepted&disabledFeatures=liveTranscription,sharedNotes&breakoutRoomsEnabled=true&allowModsToUnmuteUsers=false&allowStartStopRecording=false")
}

// joinAsTeacher returns the settings of the lesson of externalID.
func (s testSchool) joinAsTeacher(t *testing.T, externalID string) signaling.Settings {
	require.NoError(t, s.cluster.joinWithToken(t, 0, extractPageToken(t, s.fetchJoinPage(t, "fullName=A&userID=1&role=MODERATOR&meetingID="+externalID))))
	return s.cluster.describeMeeting(t, s.Name+"."+externalID).Roster.Settings
}

func (s testSchool) testApplyExceptionsToRestrictions(t *testing.T) {
	s.requireSuccess(t, "create", "meetingID=unlocked&lockSettingsDisableMic=true&lockSettingsLockOnJoin=false&disabledFeatures=chat,screenshare&disabledFeaturesExclude=chat")
	require.Equal(t, signaling.Settings{ScreensDisabled: true}, s.joinAsTeacher(t, "unlocked"))
}

func (s testSchool) testKeepRecordingWithoutRecordParameter(t *testing.T) {
	s.requireSuccess(t, "create", "meetingID=kept&record=true")
	s.requireSuccess(t, "create", "meetingID=kept")
	require.True(t, s.requireSuccess(t, "getMeetingInfo", "meetingID=kept").CanRecord)
}

func (s testSchool) testAcceptSemicolon(t *testing.T) {
	require.Equal(t, "a;b", s.requireSuccess(t, "create", "meetingID=a;b").MeetingID)
}

func (s testSchool) testRedirectFailedJoin(t *testing.T) {
	httpClient := *s.cluster.httpClient
	httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	fetchLocation := func(address string) string {
		response, err := httpClient.Get(address)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.Header.Get("Location")
	}
	portalURL := s.formatURL(0, "/portal")
	query := "meetingID=none&role=VIEWER&errorRedirectUrl=" + url.QueryEscape(portalURL+"?course=7")
	location, err := url.Parse(fetchLocation(s.signURL(0, "join", query)))
	require.NoError(t, err)
	require.Equal(t, "7", location.Query().Get("course"))
	require.JSONEq(t, `[{"key": "notFound", "message": "the meeting has not been created, or has ended"}]`, location.Query().Get("errors"))
	require.Empty(t, fetchLocation(strings.Replace(s.signURL(0, "join", query), "portal", "unsigned", 1)))
	require.Equal(t, "notFound", s.callAPI(t, 0, "join", query+"&redirect=false").MessageKey)
}

// requireCountsAfterJoin starts a student's join with query, and waits for the counts of the lesson of externalID.
func (s testSchool) requireCountsAfterJoin(t *testing.T, externalID, query string, memberCount, waitingCount int) {
	token := extractPageToken(t, s.fetchJoinPage(t, "meetingID="+externalID+"&role=VIEWER&fullName=B&"+query))
	var joins sync.WaitGroup
	t.Cleanup(joins.Wait)
	// A join in the lobby ends with the test's context.
	joins.Go(func() { _ = s.cluster.joinWithToken(t, 0, token) })
	require.Eventually(t, func() bool {
		description := s.cluster.describeMeeting(t, s.Name+"."+externalID)
		return len(description.Roster.Members) == memberCount && description.Lobby.Count == waitingCount
	}, stepTimeout, pollInterval, query)
}

func (s testSchool) testHoldOnlyGuestsInLobby(t *testing.T) {
	t.Run("WithTeacher", func(t *testing.T) {
		s.requireSuccess(t, "create", "meetingID=guests&guestPolicy=ASK_MODERATOR")
		s.joinAsTeacher(t, "guests")
		s.requireCountsAfterJoin(t, "guests", "guest=true", 1, 1)
		s.requireCountsAfterJoin(t, "guests", "userID=2", 1, 2)
		s.requireCountsAfterJoin(t, "guests", "userID=3&guest=false", 2, 2)
		s.cluster.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/school-1.guests/moderation", `{"action": "remove", "participant_id": "school-1.3"}`)
		s.requireCountsAfterJoin(t, "guests", "userID=3&guest=false", 1, 3)
		s.requireCountsAfterJoin(t, "guests", "guest=false", 1, 4)
	})
	t.Run("WithoutTeacherAfterRepeatedCreate", func(t *testing.T) {
		s.requireSuccess(t, "create", "meetingID=restricted")
		require.NoError(t, s.cluster.joinWithToken(t, 0, extractPageToken(t, s.fetchJoinPage(t, "meetingID=restricted&role=VIEWER&fullName=A&userID=2"))))
		s.requireSuccess(t, "create", "meetingID=restricted&guestPolicy=ASK_MODERATOR")
		s.requireCountsAfterJoin(t, "restricted", "userID=3&guest=false", 1, 1)
	})
}

func (s testSchool) testSelectRecordings(t *testing.T) {
	cluster, err := config.Load(s.cluster.ConfigPath)
	require.NoError(t, err)
	history, err := database.Open(cluster)
	require.NoError(t, err)
	defer history.Close()
	created := s.requireSuccess(t, "create", "meetingID=paged")
	digest, _, _ := strings.Cut(created.InternalMeetingID, "-")
	insertPart := func(lessonIndex, partIndex int64, state string) string {
		const meetingID = "school-1.paged"
		lessonID := created.CreateTime - 100 + 10*lessonIndex
		_, err := history.ExecuteStatement(t.Context(), "INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms, state) VALUES ($1, $2, $3, $4, $5)",
			recording.MakeID(meetingID, lessonID, lessonID+partIndex), meetingID, lessonID, lessonID+partIndex, state)
		require.NoError(t, err)
		return fmt.Sprint(digest, "-", lessonID)
	}
	listIDs := func(query string) (recordIDs []string) {
		for _, listed := range s.requireSuccess(t, "getRecordings", query).Recordings {
			recordIDs = append(recordIDs, listed.RecordID)
		}
		return recordIDs
	}
	readyIDs := []string{insertPart(0, 0, "ready"), insertPart(1, 0, "ready"), insertPart(2, 0, "ready")}
	insertPart(0, 1, "pending")
	pendingID := insertPart(3, 0, "pending")
	for query, expectedIDs := range map[string][]string{
		"meetingID=paged&offset=1&limit=1": readyIDs[1:2], "meetingID=paged&offset=2": readyIDs[2:], "meetingID=paged&offset=9": nil,
		"recordID=" + digest + "," + readyIDs[0]: readyIDs, "meetingID=paged&state=processing": {pendingID},
		"meetingID=paged": readyIDs, "meetingID=paged&state=any": append(readyIDs[:3:3], pendingID),
	} {
		assert.Equal(t, expectedIDs, listIDs(query), query)
	}
	assert.Equal(t, len(readyIDs), s.requireSuccess(t, "getRecordings", "meetingID=paged&limit=1").TotalCount)
	assert.Equal(t, "validationError", s.callAPI(t, 0, "getRecordings", "limit=-1").MessageKey)
	assert.Equal(t, "notFound", s.callAPI(t, 0, "deleteRecordings", "recordID="+digest).MessageKey)

	s.requireSuccess(t, "deleteRecordings", "recordID="+readyIDs[0])
	_, err = history.ExecuteStatement(t.Context(), "UPDATE recordings SET state = 'ready' WHERE state = 'pending'")
	require.NoError(t, err)
	require.Empty(t, listIDs("recordID="+readyIDs[0]), "the unfinished part of a deleted recording")
}
