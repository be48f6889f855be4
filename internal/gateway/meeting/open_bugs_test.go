package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestAdmitAllOmitsArrivalDuringShortOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "delayed-admit-all-admits-later-arrival", "the later arrival is admitted", func(t *testing.T) {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, _ *participant) {
			c.advance(lobbyInterval)
			lobby := teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
			later := c.addWaitingStudent("later")
			c.advance(time.Second)
			teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: lobby.Version})
			require.NotNil(t, later.findAnswer().Waiting, "the later arrival is admitted")
		})
	})
}

func TestMeetingKeepsItsPreviousTeacherUntilAnImminentStart(t *testing.T) {
	knownbug.ExpectFailure(t, "returning-teacher-closes-next-lesson", "the meeting is deleted", func(t *testing.T) {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			c.advance(40 * time.Minute)
			c.setSchedule(&clusterpb.ScheduledLesson{StartUnixMs: time.Now().Add(10 * time.Minute).UnixMilli()})
			teacher.leave()
			c.advance(time.Minute)
			require.Zero(t, c.endCount, "the meeting is deleted with the previous teacher's session")
		})
	})
}
