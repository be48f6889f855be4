package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/recording"
)

func TestBigBlueButtonRecordingsInEveryState(t *testing.T) {
	// Without a recorder, only a leader in the first seconds of its term accepts start_recording.
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2, RecorderCount: 1}}})
	school := c.registerSchool(t, "school-1")
	cluster, err := config.Load(c.ConfigPath)
	require.NoError(t, err)
	history, err := database.Open(cluster)
	require.NoError(t, err)
	defer history.Close()
	require.Eventually(t, func() bool { return school.callAPI(t, 0, "getRecordings", "").MessageKey == "noRecordings" }, stepTimeout, pollInterval)
	c.waitForRecordingDirectory(t)
	// addLesson returns the recordID of a new lesson that has one part for each of states.
	addLesson := func(t *testing.T, externalID string, states ...string) string {
		created, meetingID := school.requireSuccess(t, "create", "record=true&meetingID="+externalID), "school-1."+externalID
		for index, state := range states {
			startUnixMs := created.CreateTime + int64(index)
			_, err := history.ExecuteStatement(t.Context(), "INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms, state) VALUES ($1, $2, $3, $4, $5)",
				recording.MakeID(meetingID, created.CreateTime, startUnixMs), meetingID, created.CreateTime, startUnixMs, state)
			require.NoError(t, err)
		}
		return created.InternalMeetingID
	}
	countListed := func(t *testing.T, query string) int {
		return len(school.requireSuccess(t, "getRecordings", query).Recordings)
	}

	t.Run("AnyStateListsProcessingRecording", func(t *testing.T) {
		addLesson(t, "math", "pending")
		addLesson(t, "empty", "failed")
		for state, expectedCount := range map[string]int{"": 0, "published,unpublished": 0, "processing": 1, "any": 1} {
			require.Equal(t, expectedCount, countListed(t, "meetingID=math,empty&state="+state), "state=%s", state)
		}
	})
	t.Run("RefusedDeletionDeletesNothing", func(t *testing.T) {
		finishedID, runningID := addLesson(t, "finished", "ready"), addLesson(t, "running")
		school.joinAsTeacher(t, "running")
		c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/school-1.running/moderation", `{"action": "start_recording"}`)
		require.Eventually(t, func() bool { return countListed(t, "meetingID=running&state=processing") == 1 }, stepTimeout, pollInterval)
		for _, recordIDs := range []string{finishedID + "," + runningID, runningID + "," + finishedID} {
			require.Contains(t, school.callAPI(t, 0, "deleteRecordings", "recordID="+recordIDs).Message, "is running or paused")
			require.Equal(t, 1, countListed(t, "recordID="+finishedID))
		}
		c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/meetings/school-1.running/moderation", `{"action": "stop_recording"}`)
		school.requireSuccess(t, "deleteRecordings", "recordID="+finishedID+","+runningID)
		require.Zero(t, countListed(t, "meetingID=finished,running&state=any"))
	})
	t.Run("RefusedUpdateChangesNothing", func(t *testing.T) {
		smallID, largeID := addLesson(t, "small", "ready"), addLesson(t, "large", "ready")
		for index := range 3 {
			school.requireSuccess(t, "updateRecordings", fmt.Sprintf("recordID=%s&meta_note%d=%s", largeID, index, strings.Repeat("x", 5000)))
		}
		for _, recordIDs := range []string{smallID + "," + largeID, largeID + "," + smallID} {
			query := "recordID=" + recordIDs + "&meta_bbb-recording-name=" + strings.Repeat("x", 5000)
			require.Contains(t, school.callAPI(t, 0, "updateRecordings", query).Message, "metadata would have")
			require.Zero(t, len(school.requireSuccess(t, "getRecordings", "recordID="+smallID).Recordings[0].Name))
		}
	})
	t.Run("DeletionCoversPartWithoutMedia", func(t *testing.T) {
		school.requireSuccess(t, "deleteRecordings", "recordID="+addLesson(t, "late", "ready", "failed"))
		// An isolated recorder delivers its segments.
		_, err := history.ExecuteStatement(t.Context(), "UPDATE recordings SET state = 'ready' WHERE state = 'failed'")
		require.NoError(t, err)
		require.Zero(t, countListed(t, "meetingID=late"))
	})
}
