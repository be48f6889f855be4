package gateway_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func TestSummaryAfterImportReachesPostgreSQLBeforeTheGatewaysRestart(t *testing.T) {
	c, issueToken := startPlainCluster(t)
	server := databasetest.StartPostgreSQL(t)
	joinWithSocket(t, c.GetGatewayURLs("")[0], issueToken(auth.Claims{MeetingID: "math", ParticipantID: "teacher", Role: signaling.RoleTeacher}))
	c.runCommand(t, "attendance", "sessions")
	embeddedPath, pathErr := c.Config.GetEmbeddedDatabasePath()
	c.Config.History = server.GetCluster().History
	// A gateway must not read a partly written file.
	require.NoError(t, errors.Join(pathErr, c.Config.Write(c.ConfigPath+".new"), os.Rename(c.ConfigPath+".new", c.ConfigPath)))
	c.runCommand(t, "history", "import", embeddedPath)

	socket, _ := joinWithSocket(t, c.GetGatewayURLs("")[0], issueToken(auth.Claims{MeetingID: "math", ParticipantID: "student", Role: signaling.RoleStudent}))
	require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(`{"quality":{"periods":[{"age_ms":9000,"duration_ms":9000,"downlink_loss_permille":500}]}}`)))
	// A command would insert the student's session itself.
	opened := databasetest.Open(t, c.Config)
	require.Eventually(t, func() bool {
		rowCount, _ := database.QueryValue[int](t.Context(), opened, "SELECT count(*) FROM quality_summaries WHERE participant_id = 'student'")
		return rowCount == 1
	}, stepTimeout, pollInterval)
	var diagnosis admin.LessonQuality
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, "quality", "math", "--json")), &diagnosis))
	require.EqualValues(t, 1, diagnosis.CauseCount)
}
