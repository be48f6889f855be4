package gateway_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
)

func TestRestoreRepeatsEndThatTheHistoryHas(t *testing.T) {
	c, backupPath := startHistoryCluster(t, config.History{}), filepath.Join(t.TempDir(), "backup")
	addTeacher := func(meetingID string) *client.Client {
		return c.addMember(t, 0, fmt.Sprintf(`{"meeting_id":%q,"participant_id":"teacher","role":"teacher"}`, meetingID))
	}
	c.addLesson(t, "restarted", time.Minute)
	ended, running := addTeacher("ended"), addTeacher("running")
	for _, teacher := range []*client.Client{ended, running, addTeacher("followed"), addTeacher("restarted")} {
		require.NoError(t, teacher.Moderate(t.Context(), signaling.Moderate{Action: signaling.ActionMuteAll}))
	}
	c.runCommand(t, "backup", backupPath)
	c.runCommand(t, "meeting", "moderate", "ended", "end")
	laterStudents := map[string]*protocolClient{}
	for _, meetingID := range []string{"followed", "restarted"} {
		c.runCommand(t, "meeting", "moderate", meetingID, "end")
		addTeacher(meetingID)
		token := c.newTokenIssuer(t)(auth.Claims{MeetingID: meetingID, ParticipantID: "student", Role: signaling.RoleStudent})
		student := &protocolClient{t: t, cluster: c.testCluster, join: signaling.Join{Token: token, SessionID: "session"}}
		joined := student.sendJoin(0).Joined
		student.join.LessonID, student.join.RosterVersion, laterStudents[meetingID] = joined.LessonID, joined.RosterVersion, student
	}
	c.callAPI(t, http.StatusOK, http.MethodGet, "/v1/attendance", "")
	c.restoreBackup(t, backupPath, func() {})

	require.Greater(t, addTeacher("ended").GetJoined().LessonID, ended.GetJoined().LessonID, "the teacher's next class has entered the ended lesson")
	require.False(t, c.describeMeeting(t, "ended").Roster.Settings.MuteAll)
	require.Equal(t, running.GetJoined().LessonID, addTeacher("running").GetJoined().LessonID)
	require.True(t, c.describeMeeting(t, "running").Roster.Settings.MuteAll)
	// The students of a scheduled lesson wait for a teacher.
	addTeacher("restarted")
	for meetingID, student := range laterStudents {
		answer := student.sendJoin(0)
		require.Nil(t, answer.Error, "the rejoin of the later lesson of %s", meetingID)
		require.NotNil(t, answer.Joined, meetingID)
		require.False(t, c.describeMeeting(t, meetingID).Roster.Settings.MuteAll, meetingID)
	}
}
