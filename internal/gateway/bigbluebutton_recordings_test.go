package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/recording"
)

func TestAnyStateListsProcessingRecording(t *testing.T) {
	knownbug.ExpectFailure(t, "any-state-omits-processing", "state=any omits the recording", func(t *testing.T) {
		c := startCluster(t, localcluster.Options{
			Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}},
			Configure: func(cluster *config.Cluster) { cluster.Recording.Directory = "recordings" },
		})
		school := c.registerSchool(t, "school-1")
		const meetingID = "school-1.math"
		lessonID := school.requireSuccess(t, "create", "meetingID=math").CreateTime
		require.Empty(t, school.requireSuccess(t, "getRecordings", "meetingID=math").Recordings)
		cluster, err := config.Load(c.ConfigPath)
		require.NoError(t, err)
		history, err := database.Open(cluster)
		require.NoError(t, err)
		defer history.Close()
		_, err = history.ExecuteStatement(t.Context(), "INSERT INTO recordings (recording_id, meeting_id, lesson_id, start_ms, state) VALUES ($1, $2, $3, $3, 'pending')",
			recording.MakeID(meetingID, lessonID, lessonID), meetingID, lessonID)
		require.NoError(t, err)
		require.Len(t, school.requireSuccess(t, "getRecordings", "meetingID=math&state=processing").Recordings, 1)
		require.Len(t, school.requireSuccess(t, "getRecordings", "meetingID=math&state=any").Recordings, 1, "state=any omits the recording")
	})
}
